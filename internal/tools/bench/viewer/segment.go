package viewer

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/tools/bench/adaptation"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

var errWrongBytes = errors.New("a segment has incorrect bytes")

type segmentKey struct {
	rendition *workload.Rendition
	index     int
}

// newSharedCache returns the set of segments in the scenario's shared cache, or nil without one.
func newSharedCache(s *scenario.Scenario) *otter.Cache[segmentKey, struct{}] {
	if s.SharedCache.Bytes == 0 {
		return nil
	}
	return otter.Must(&otter.Options[segmentKey, struct{}]{
		MaximumWeight: uint64(s.ScaleBytes(s.SharedCache.Bytes)),
		Weigher:       func(key segmentKey, _ struct{}) uint32 { return uint32(key.rendition.GetSize(key.index)) },
	})
}

func (v *viewer) selectRung(buffered time.Duration) int {
	if v.adaptation == nil {
		return v.intendedRung
	}
	return v.adaptation.SelectRung(v.intendedRung, v.rung, buffered)
}

// fetchSegment fetches the video and the audio of a segment, and returns false only if ctx ends
// first. buffered is the media that the player has left.
func (v *viewer) fetchSegment(ctx context.Context, index int, buffered time.Duration) bool {
	bufferEnd := v.Clock.Now() + buffered
	if v.session.Video.IsLadder() {
		v.intendedRung = v.session.SelectRung(v.Scenario, v.random, v.intendedRung, v.requestCount, v.Clock.Now())
		v.rung = v.selectRung(buffered)
		v.requestCount++
	} else if !v.session.Player.SeparateAudio {
		return v.fetchTrack(ctx, &v.tracks[0], index, bufferEnd, "av")
	}
	audioFetched := make(chan bool)
	go func() {
		audioFetched <- v.Clock.SleepUntil(ctx, v.Clock.Now()+v.session.Player.AudioDelay) && v.fetchTrack(ctx, &v.tracks[len(v.tracks)-1], index, bufferEnd, "a")
	}()
	videoFetched := v.fetchTrack(ctx, &v.tracks[v.rung], index, bufferEnd, "v")
	return <-audioFetched && videoFetched
}

// fetchTrack precedes the first segment of a ladder's track with its playlist and its init segment.
func (v *viewer) fetchTrack(ctx context.Context, track *track, index int, bufferEnd time.Duration, objectType string) bool {
	if track.uris == nil {
		if err := v.loadMediaPlaylist(ctx, track); err != nil {
			v.recordError(ctx, err)
			<-ctx.Done() // The player stalls.
			return false
		}
		if !v.fetchFile(ctx, track, workload.InitSegment, bufferEnd, "i") {
			return false
		}
	}
	return v.fetchFile(ctx, track, index, bufferEnd, objectType)
}

// formatCMCD returns the query that hls.js sends, reduced to the keys that describe urgency.
func formatCMCD(buffered time.Duration, objectType string) string {
	milliseconds := strconv.FormatInt(max(0, buffered).Round(100*time.Millisecond).Milliseconds(), 10)
	query := "?CMCD=bl%3D" + milliseconds + "%2Cd%3D4000%2Cdl%3D" + milliseconds + "%2Cot%3D" + objectType + "%2Csf%3Dh%2Cst%3Dv"
	if buffered <= 0 {
		query += "%2Csu"
	}
	return query
}

// fetchFile gets one segment of one track from the shared cache or from a gateway.
func (v *viewer) fetchFile(ctx context.Context, track *track, index int, bufferEnd time.Duration, objectType string) bool {
	var head responseHead
	key, requestedAt := segmentKey{track.rendition, index}, v.Clock.Now()
	err := v.retry(ctx, false, func(gateway string) (err error) {
		path := track.getSegmentPath(index)
		if !v.session.Player.NoCMCD {
			path += formatCMCD(bufferEnd-v.Clock.Now(), objectType)
		}
		if v.sharedCache == nil {
			head, err = v.fetchAndVerify(ctx, gateway, path, key)
			return err
		}
		if v.Scenario.SharedCache.Authorize {
			if _, err := v.fetchPath(ctx, v.client, gateway, "/play-authorization", http.Header{"X-Original-Uri": {path}}, maxPlaylistBytes, 0, new(bytes.Buffer)); err != nil {
				return err
			}
		}
		if _, isHit := v.sharedCache.GetIfPresent(key); isHit {
			head = responseHead{receivedAt: v.Clock.Now()}
			return nil
		}
		if head, err = v.fetchAndVerify(ctx, gateway, path, key); err == nil {
			v.sharedCache.Set(key, struct{}{})
		}
		return err
	})
	if err == nil && v.adaptation != nil && objectType == "v" {
		v.linkDelay = v.adaptation.AddDownload(adaptation.Download{
			Rung: v.rung, RequestedAt: requestedAt, HeaderAt: head.receivedAt, CompletedAt: v.Clock.Now(), MaxBitrate: head.parseMaxBitrate(),
		})
	}
	return err == nil
}

type segmentBuffers struct {
	received bytes.Buffer
	expected []byte
}

func (v *viewer) fetchAndVerify(ctx context.Context, gateway, path string, key segmentKey) (responseHead, error) {
	buffers, _ := v.buffers.Get().(*segmentBuffers)
	if buffers == nil {
		buffers = &segmentBuffers{}
	}
	defer v.buffers.Put(buffers)
	var bodyTimeout time.Duration
	if v.adaptation != nil {
		bodyTimeout = adaptiveBodyTimeout
	}
	var header http.Header
	if v.sharedCache != nil {
		header = http.Header{"Via": {"1.1 shared-cache"}}
	}
	head, err := v.fetchPath(ctx, v.client, gateway, path, header, key.rendition.GetSize(key.index), bodyTimeout, &buffers.received)
	if err != nil {
		return head, err
	}
	if buffers.expected = key.rendition.GenerateSegment(buffers.expected, key.index); !bytes.Equal(buffers.received.Bytes(), buffers.expected) {
		v.Recorder.RecordWrongSegment()
		return head, errWrongBytes
	}
	v.Recorder.RecordBytes(v.Clock.Now(), len(buffers.expected))
	return head, nil
}
