package mpegts

import (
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

func (e streamEntry) isPrivate() bool {
	const privateData, bluRayEAC3 = 0x06, 0x84
	return e.streamType == privateData || e.streamType == bluRayEAC3
}

// selectStreams declares the streams of the first PMT.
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
		if current := s.declareStream(s.programMap, entry, cmp.Or(probedTypes[entry.pid], entry.streamType)); current.IsServed() {
			s.serveStream(current)
		}
	}
	if index := slices.IndexFunc(s.declared, func(other *stream) bool { return other.Kind == track.Video }); s.video == nil && index >= 0 {
		return track.NewUnservedError(track.TranscodeCommand, s.declared[index].Track)
	}
	if s.leading = cmp.Or(s.video, s.audio); s.leading == nil {
		return track.NewUnsupportedError(track.TranscodeCommand, "the transport stream has no H.264, HEVC, AAC, MPEG audio or AC-3 stream")
	}
	return nil
}

// declareStream records entry, whose content has streamType, and decides whether it can be served.
func (s *scanner) declareStream(programMap section, entry streamEntry, streamType byte) *stream {
	description, isKnown := streamTypes[streamType]
	if !isKnown {
		description = streamDescription{kind: track.Data, name: fmt.Sprintf("stream type %#x", streamType)}
	}
	current := &stream{Track: &track.Track{Number: entry.pid, Kind: description.kind, Codec: description.name}, streamType: streamType, entry: entry}
	switch {
	case streamType == typeEncryptedH264:
		current.UnservedReason = track.EncryptedReason
	case !description.isServed:
		current.UnservedReason = "HLS players do not read this codec from a transport stream"
	case current.Kind == track.Video && s.video == nil:
		current.ExtraBoxes = programMap.listDolbyVisionBoxes(entry.pid)
	case current.Kind == track.Audio && s.audio == nil:
		current.frames.parse = audioParsers[streamType]
	default:
		current.UnservedReason = fmt.Sprintf("HLS players use only the first %s stream of a transport stream", current.Kind)
	}
	s.declared = append(s.declared, current)
	return current
}

func (s *scanner) serveStream(current *stream) {
	if s.streams = append(s.streams, current); current.Kind == track.Video {
		s.video = current
	} else {
		s.audio = current
	}
}

// probePrivateStreams returns the standard stream types of the private audio streams that begin early, by PID.
// DVB declares AC-3 as private data, and ffmpeg does so with AAC and MPEG audio in M2TS. probeLateAudio finds the others.
func (s *scanner) probePrivateStreams(entries []streamEntry) (map[int]byte, error) {
	const maxProbeBytes = 16 << 20
	probedTypes, pendingPIDs := map[int]byte{}, map[int]bool{}
	for _, entry := range entries {
		if description := streamTypes[entry.streamType]; description.kind == track.Audio && description.isServed {
			return nil, nil
		} else if entry.isPrivate() {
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

// probeLateAudio declares a private stream as audio if its first PES packet starts with an audio frame,
// or if several in a row do. Other data may resemble a frame by chance.
func (s *scanner) probeLateAudio(p *packet) {
	const requiredMatchCount = 3
	timestamps, payload := p.splitPESHeader()
	index := slices.IndexFunc(s.declared, func(other *stream) bool {
		return other.Number == p.pid && other.Kind == track.Data && other.entry.isPrivate()
	})
	if len(timestamps) == 0 || index < 0 {
		return
	}
	private, streamType := s.declared[index], detectAudioType(payload)
	if private.packetCount++; streamType == 0 {
		private.audioMatchCount = 0
	} else if private.audioMatchCount++; private.audioMatchCount == min(private.packetCount, requiredMatchCount) {
		s.declared = slices.Delete(s.declared, index, index+1)
		s.serveLateStream(s.declareStream(nil, private.entry, streamType), p.offset)
	}
}

// declareAddedStreams declares the streams of a PMT at offset that no earlier one lists.
func (s *scanner) declareAddedStreams(programMap section, offset int64) {
	for entry := range programMap.listDescribedStreams() {
		isKnown := slices.ContainsFunc(s.declared, func(other *stream) bool {
			return other.entry == entry || other.Number == entry.pid && other.IsServed()
		})
		if !isKnown && len(s.declared) < track.MaxTrackCount && computeChecksum(programMap) == 0 {
			s.serveLateStream(s.declareStream(programMap, entry, entry.streamType), offset)
		}
	}
}

// serveLateStream serves current, if possible, from offset on. Players would ignore it in a transport stream, so only Demux can.
func (s *scanner) serveLateStream(current *stream, offset int64) {
	switch {
	case !current.IsServed():
	case s.leading.collector == nil:
		current.UnservedReason, s.hasLateStream = fmt.Sprintf("it begins only at offset %d, where HLS players ignore it", offset), true
	default:
		current.isAdded = true
		s.serveStream(current)
		s.addCollector(current)
	}
}

// warnAboutUnservedStreams puts their warnings first.
func (s *scanner) warnAboutUnservedStreams() {
	var unserved track.Movie
	for _, current := range s.declared {
		unserved.WarnIfUnserved(current.Track)
	}
	s.Warnings = append(unserved.Warnings, s.Warnings...)
}
