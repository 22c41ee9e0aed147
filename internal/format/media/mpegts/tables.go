package mpegts

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// The stream types that HLS players demultiplex.
const (
	typeMPEG1Audio = 0x03
	typeMPEG2Audio = 0x04
	typeAAC        = 0x0f
	typeH264       = 0x1b
	typeHEVC       = 0x24
	typeAC3        = 0x81
	typeEAC3       = 0x87
)

const typeEncryptedH264 = 0xdb

type streamDescription struct {
	kind     track.Kind
	name     string
	isServed bool
}

var streamTypes = map[byte]streamDescription{
	typeH264: {track.Video, "H.264", true}, typeHEVC: {track.Video, "HEVC", true},
	0x01: {track.Video, "MPEG-1 video", false}, 0x02: {track.Video, "MPEG-2 video", false}, 0x10: {track.Video, "MPEG-4 part 2", false},
	0x33: {track.Video, "VVC", false}, 0xea: {track.Video, "VC-1", false}, typeEncryptedH264: {track.Video, "encrypted H.264", false},
	typeAAC: {track.Audio, "AAC", true}, typeAC3: {track.Audio, "AC-3", true}, typeEAC3: {track.Audio, "E-AC-3", true},
	typeMPEG1Audio: {track.Audio, "MPEG audio", true}, typeMPEG2Audio: {track.Audio, "MPEG audio", true},
	0x11: {track.Audio, "AAC in LATM", false}, 0x80: {track.Audio, "PCM", false}, 0x82: {track.Audio, "DTS", false},
	0x83: {track.Audio, "TrueHD", false}, 0x90: {track.Subtitle, "PGS", false},
}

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
	isRetyped := s.audio != nil && s.audio.streamType != s.audio.declared.streamType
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

func (s *scanner) selectStreams() error {
	entries := s.programMap.listStreams()
	if len(entries) > track.MaxTrackCount {
		return track.NewTooLargeError(track.RemuxCommand, "the program has %d streams, expected at most %d", len(entries), track.MaxTrackCount)
	}
	probedTypes, err := s.probePrivateStreams(entries)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		streamType := cmp.Or(probedTypes[entry.pid], entry.streamType)
		description, isKnown := streamTypes[streamType]
		if !isKnown {
			description = streamDescription{kind: track.Data, name: fmt.Sprintf("stream type %#x", streamType)}
		}
		current := &stream{Track: &track.Track{Number: entry.pid, Kind: description.kind, Codec: description.name}, streamType: streamType, declared: entry}
		s.Tracks = append(s.Tracks, current.Track)
		switch {
		case streamType == typeEncryptedH264:
			current.UnservedReason = track.EncryptedReason
		case !description.isServed:
			current.UnservedReason = "HLS players do not read this codec from a transport stream"
		case current.Kind == track.Video && s.video == nil:
			s.video, s.streams = current, append(s.streams, current)
			current.ExtraBoxes = s.programMap.listDolbyVisionBoxes(entry.pid)
		case current.Kind == track.Audio && s.audio == nil:
			s.audio, s.streams = current, append(s.streams, current)
			current.frames.parse = audioParsers[streamType]
		default:
			current.UnservedReason = fmt.Sprintf("HLS players use only the first %s stream of a transport stream", current.Kind)
		}
	}
	if index := slices.IndexFunc(s.Tracks, func(t *track.Track) bool { return t.Kind == track.Video }); s.video == nil && index >= 0 {
		return track.NewUnservedError(track.TranscodeCommand, s.Tracks[index])
	}
	if s.leading = cmp.Or(s.video, s.audio); s.leading == nil {
		return track.NewUnsupportedError(track.TranscodeCommand, "the transport stream has no H.264, HEVC, AAC, MPEG audio or AC-3 stream")
	}
	for _, t := range s.Tracks {
		s.WarnIfUnserved(t)
	}
	return nil
}

// probePrivateStreams returns the standard stream types of private audio streams, by PID. DVB
// declares AC-3 as private data, and ffmpeg does so with AAC and MPEG audio in M2TS.
func (s *scanner) probePrivateStreams(entries []streamEntry) (map[int]byte, error) {
	const privateData, bluRayEAC3, maxProbeBytes = 0x06, 0x84, 16 << 20
	probedTypes, pendingPIDs := map[int]byte{}, map[int]bool{}
	for _, entry := range entries {
		if description := streamTypes[entry.streamType]; description.kind == track.Audio && description.isServed {
			return nil, nil
		} else if entry.streamType == privateData || entry.streamType == bluRayEAC3 {
			pendingPIDs[entry.pid] = true
		}
	}
	return probedTypes, s.reader.visitPackets(s.reader.firstOffset, min(s.size, maxProbeBytes), func(p *packet) (isDone bool, err error) {
		if timestamps, payload := p.splitPESHeader(); len(timestamps) > 0 && pendingPIDs[p.pid] {
			probedTypes[p.pid] = detectAudioType(payload)
			delete(pendingPIDs, p.pid)
		}
		return len(pendingPIDs) == 0, nil
	})
}

// selectAddedAudio serves the first audio stream of a later PMT. Players would ignore it, so it needs a remux.
func (s *scanner) selectAddedAudio(programMap section) {
	for _, entry := range programMap.listStreams() {
		description := streamTypes[entry.streamType]
		if description.kind != track.Audio || !description.isServed || computeChecksum(programMap) != 0 {
			continue
		}
		s.audio = &stream{Track: &track.Track{Number: entry.pid, Kind: track.Audio, Codec: description.name}, streamType: entry.streamType, declared: entry, isAdded: true}
		s.audio.frames.parse, s.streams, s.isIrregular = audioParsers[entry.streamType], append(s.streams, s.audio), true
		if s.leading.collector != nil {
			s.addCollector(s.audio)
		}
		return
	}
}

// checkTables finds a second program, and a later PAT or PMT that adds audio or ends a served stream.
func (s *scanner) checkTables(p *packet) error {
	var hasEnded func(*stream) bool
	var table section
	switch {
	case p.pid == 0:
		table = s.associationSections.readPacket(p, associationTableID)
		hasEnded = func(*stream) bool { return !slices.Contains(table.listProgramPIDs(), s.tablePID) }
	case p.pid == s.tablePID:
		if table = s.programMapSections.readPacket(p, programMapTableID); table != nil && s.audio == nil {
			s.selectAddedAudio(table)
		}
		hasEnded = func(served *stream) bool { return !slices.Contains(table.listStreams(), served.declared) }
	case p.startsUnit && slices.Contains(s.programPIDs, p.pid):
		return track.NewUnsupportedError(track.RemuxCommand, "the transport stream has %d programs, expected 1", len(s.programPIDs))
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
