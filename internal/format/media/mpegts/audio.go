package mpegts

import (
	"math"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// toleratedDriftSeconds is how far the decoded audio may be from its timestamps.
const toleratedDriftSeconds = 0.1

var audioParsers = map[byte]track.AudioParser{
	typeAAC: track.ParseADTSFrame, typeAC3: track.ParseDolbyFrame, typeEAC3: track.ParseDolbyFrame,
	typeMPEG1Audio: track.ParseMPEGAudioFrame, typeMPEG2Audio: track.ParseMPEGAudioFrame,
}

// frameSplitter is the state of the search for audio frames, which need not be aligned with PES packets.
type frameSplitter struct {
	parse track.AudioParser
	// pending is the payload from offset on. frame is its header, once that is complete.
	pending []byte
	offset  int64
	frame   track.AudioFrame
	// stampedOffset is the payload offset of the last PES packet, whose timestamp applies to the next frame that starts.
	stampedOffset int64
	hasTimestamp  bool
	// time is that of the next frame by the timestamps, and decodedTime by the durations of all earlier frames.
	time, decodedTime float64
	previousTime      float64
	hasFormatChange   bool
	// isSkipping is set from a loss within a PES packet to the next timestamp.
	isSkipping bool
}

// discardFrame drops the incomplete frame and the payload up to the next timestamp, which may hold false sync words.
func (f *frameSplitter) discardFrame() {
	f.offset, f.pending, f.frame, f.isSkipping = f.offset+int64(len(f.pending)), f.pending[:0], track.AudioFrame{}, true
}

// readAudio consumes more payload of the audio stream, and skips bytes that start no frame.
func (s *scanner) readAudio(payload []byte, hasTimestamp bool) error {
	f := &s.audio.frames
	if f.isSkipping = f.isSkipping && !hasTimestamp; f.isSkipping {
		f.offset += int64(len(payload))
		return nil
	} else if hasTimestamp {
		f.stampedOffset, f.hasTimestamp = f.offset+int64(len(f.pending)), true
	}
	f.pending = append(f.pending, payload...)
	data := f.pending
	for len(data) >= max(track.AudioHeaderBytes, f.frame.Size) {
		if f.frame.Size > 0 {
			if err := s.handleAudioFrame(); err != nil {
				return err
			}
			s.audio.ConfigureChannelLayout(data[f.frame.HeaderBytes:f.frame.Size])
			data, f.offset, f.frame.Size = data[f.frame.Size:], f.offset+int64(f.frame.Size), 0
		} else if f.frame = f.parse(data[:track.AudioHeaderBytes]); f.frame.Size == 0 {
			data, f.offset = data[1:], f.offset+1
		} else if f.hasTimestamp && f.offset >= f.stampedOffset && !f.frame.IsContinuation {
			// Shaka Player fails if a frame starts before the previous one.
			s.isIrregular = s.isIrregular || (s.audio.CodecString != "" && float64(s.audio.time) < f.previousTime)
			f.time, f.hasTimestamp = float64(s.audio.time), false
		}
	}
	if len(data) < len(f.pending) {
		f.pending = append(f.pending[:0], data...)
	}
	return nil
}

// handleAudioFrame is called when the current frame is complete.
func (s *scanner) handleAudioFrame() (err error) {
	audio, f := s.audio, &s.audio.frames
	if audio.CodecString == "" {
		if f.frame.IsContinuation {
			return nil
		}
		audio.ConfigureFromAudioFrame(f.frame)
		f.decodedTime = f.time
	}
	if audio.collector != nil {
		err = audio.collector.addAudioFrame(f.frame, f.offset, int64(math.Round(f.time)))
	}
	if !f.frame.IsContinuation {
		f.hasFormatChange = f.hasFormatChange || !audio.HasFormatOf(f.frame)
		s.isIrregular = s.isIrregular || math.Abs(f.time-f.decodedTime) > toleratedDriftSeconds*timescale
		duration := float64(f.frame.SampleCount) * timescale / float64(f.frame.SampleRate)
		f.previousTime, f.time, f.decodedTime = f.time, f.time+duration, f.decodedTime+duration
	}
	return err
}
