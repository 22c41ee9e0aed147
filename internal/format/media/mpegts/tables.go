package mpegts

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// readProgram selects the streams of the first PMT that follows a PAT.
func (s *scanner) readProgram() error {
	sections := map[int]*sectionReader{0: {}}
	isSplit := false
	err := s.reader.visitPackets(s.reader.firstOffset, s.size, func(p *packet) (isDone bool, err error) {
		if reader := sections[p.pid]; p.pid == 0 && len(s.programPIDs) == 0 {
			if table := reader.readPacket(p, associationTableID); table != nil {
				s.programPIDs, s.Tables, isSplit = table.listProgramPIDs(), bytes.Clone(p.data), !p.startsUnit
			}
			for _, pid := range s.programPIDs {
				sections[pid] = &sectionReader{}
			}
		} else if reader != nil && p.pid != 0 {
			if s.programMap = reader.readPacket(p, programMapTableID); s.programMap != nil {
				s.tablePID, s.Tables, isSplit = p.pid, append(s.Tables, p.data...), isSplit || !p.startsUnit
			}
		}
		return s.programMap != nil, nil
	})
	if err != nil {
		return err
	}
	if s.programMap == nil {
		return track.NewInvalidError("the transport stream has no program map table")
	}
	if err := s.selectStreams(); err != nil {
		return err
	}
	// Players read the first program of tables that fit one packet each, and only standard stream
	// types. Any other source is served as its selected streams, with new tables.
	isRetyped := s.audio != nil && s.audio.streamType != s.audio.entry.streamType
	if isSplit || isRetyped || len(s.programPIDs) > 1 || s.reader.stride != PacketBytes {
		clockPID := readPID(s.programMap.getBody())
		var entries []streamEntry
		s.filter = pidFilter{clockPID}
		for _, served := range s.streams {
			s.filter, entries = append(s.filter, served.Number), append(entries, streamEntry{served.streamType, served.Number})
		}
		s.Tables = buildTables(s.tablePID, clockPID, entries)
	}
	return nil
}

// checkTables finds a second program, and a later PAT or PMT that adds a stream or ends a served one.
func (s *scanner) checkTables(p *packet) error {
	var hasEnded func(*stream) bool
	var table section
	switch {
	case p.pid == 0:
		table = s.associationSections.readPacket(p, associationTableID)
		hasEnded = func(*stream) bool { return !slices.Contains(table.listProgramPIDs(), s.tablePID) }
	case p.pid == s.tablePID:
		if table = s.programMapSections.readPacket(p, programMapTableID); table != nil {
			s.declareAddedStreams(table, p.offset)
		}
		hasEnded = func(served *stream) bool { return !slices.Contains(table.listStreams(), served.entry) }
	case p.startsUnit && slices.Contains(s.programPIDs, p.pid):
		return track.NewUnsupportedError(track.RemuxCommand, "the transport stream has %d programs, expected 1", len(s.programPIDs))
	case p.startsUnit && s.audio == nil:
		s.probeLateAudio(p)
	}
	for _, served := range s.streams {
		if table == nil || served.hasEnded || !hasEnded(served) || computeChecksum(table) != 0 {
			continue
		}
		if served == s.leading {
			return fmt.Errorf("%w: %s changes its PID or codec at offset %d; upload the parts separately", track.ErrUnsupported, served.Track, p.offset)
		}
		served.hasEnded = true
		s.AddWarning("%s changes its PID or codec at offset %d, and playback may fail there; upload the parts separately", served.Track, p.offset)
	}
	return nil
}
