package mpegts

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/media/track"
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

type streamDescription struct {
	kind     track.Kind
	name     string
	isServed bool
}

var streamTypes = map[byte]streamDescription{
	typeH264: {track.Video, "H.264", true}, typeHEVC: {track.Video, "HEVC", true},
	0x01: {track.Video, "MPEG-1 video", false}, 0x02: {track.Video, "MPEG-2 video", false}, 0x10: {track.Video, "MPEG-4 part 2", false},
	0x33: {track.Video, "VVC", false}, 0xea: {track.Video, "VC-1", false}, 0xdb: {track.Video, "encrypted H.264", false},
	typeAAC: {track.Audio, "AAC", true}, typeAC3: {track.Audio, "AC-3", true}, typeEAC3: {track.Audio, "E-AC-3", true},
	typeMPEG1Audio: {track.Audio, "MPEG audio", true}, typeMPEG2Audio: {track.Audio, "MPEG audio", true},
	0x11: {track.Audio, "AAC in LATM", false}, 0x80: {track.Audio, "PCM", false}, 0x82: {track.Audio, "DTS", false},
}

// readTables finds the first PAT and its program's PMT.
func (s *scanner) readTables(p *packet) (isDone bool, err error) {
	if !p.startsUnit || len(p.payload) == 0 || (p.pid != s.tablePID && (p.pid != 0 || s.tablePID >= 0)) {
		return false, nil
	}
	const headerBytes, checksumBytes = 8, 4
	section := p.payload[min(1+int(p.payload[0]), len(p.payload)):]
	if len(section) < headerBytes || readLength(section[1:])+3 > len(section) {
		return false, track.NewUnsupportedError(track.RemuxCommand, "the program table at offset %d does not fit one packet, which players require", p.offset)
	}
	body := section[headerBytes:max(3+readLength(section[1:])-checksumBytes, headerBytes)]
	if s.tablePID >= 0 {
		s.Tables = append(s.Tables, p.data...)
		return true, s.readProgramMap(body)
	}
	programCount := 0
	for ; len(body) >= 4; body = body[4:] {
		if isNetworkTable := binary.BigEndian.Uint16(body) == 0; !isNetworkTable {
			programCount++
			s.tablePID, s.Tables = readPID(body[2:]), bytes.Clone(p.data)
		}
	}
	if programCount > 1 {
		return false, track.NewUnsupportedError(track.RemuxCommand, "the transport stream has %d programs, expected 1", programCount)
	}
	return false, nil
}

func readLength(data []byte) int { return int(binary.BigEndian.Uint16(data) & 0xfff) }

func (s *scanner) readProgramMap(body []byte) error {
	s.streams = map[int]*stream{}
	if len(body) >= 4 {
		body = body[min(4+readLength(body[2:]), len(body)):]
	}
	for ; len(body) >= 5; body = body[min(5+readLength(body[3:]), len(body)):] {
		description, isKnown := streamTypes[body[0]]
		if !isKnown {
			description = streamDescription{kind: track.Data, name: fmt.Sprintf("stream type %#x", body[0])}
		}
		current := &stream{Track: &track.Track{Number: readPID(body[1:]), Kind: description.kind, Codec: description.name}, streamType: body[0]}
		s.Tracks = append(s.Tracks, current.Track)
		switch {
		case !description.isServed:
			current.UnservedReason = "HLS players do not read this codec from a transport stream"
		case current.Kind == track.Video && s.video == nil:
			s.video, s.leading, s.streams[current.Number] = current, current, current
		case current.Kind == track.Audio && s.audio == nil:
			s.audio, s.streams[current.Number] = current, current
		default:
			current.UnservedReason = fmt.Sprintf("HLS players use only the first %s stream of a transport stream", current.Kind)
		}
	}
	if index := slices.IndexFunc(s.Tracks, func(t *track.Track) bool { return t.Kind == track.Video }); s.video == nil && index >= 0 {
		return track.NewUnsupportedError(track.TranscodeCommand, "%s cannot be served: %s", s.Tracks[index], s.Tracks[index].UnservedReason)
	}
	if s.leading == nil {
		if s.leading = s.audio; s.audio == nil {
			return track.NewUnsupportedError(track.TranscodeCommand, "the transport stream has no H.264, HEVC, AAC, MPEG audio or AC-3 stream")
		}
	}
	for _, t := range s.Tracks {
		if !t.IsServed() {
			s.AddWarning("%s is stored but not served: %s; to serve every audio track, convert the file with: %s", t, t.UnservedReason, track.AudioCommand)
		}
	}
	return nil
}
