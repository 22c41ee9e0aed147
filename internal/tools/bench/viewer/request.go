package viewer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// The timeout and the retry delay are those of hls.js.
const (
	requestTimeout   = 10 * time.Second
	retryDelay       = time.Second
	maxPlaylistBytes = 16 << 20
)

var errWrongBytes = errors.New("a segment has incorrect bytes")

type refusalError struct{ retryAfter time.Duration }

func (*refusalError) Error() string { return "HTTP 503" }

// recordError counts err by its innermost cause, which has no address or path in it.
func (v *viewer) recordError(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	v.Recorder.RecordError(v.Clock.Now(), err.Error())
}

// get reads at most maxBytes+1 bytes of path into body, and returns the path after redirects.
func (v *viewer) get(ctx context.Context, gateway, path string, maxBytes int, body *bytes.Buffer) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway+path, nil)
	if err != nil {
		return "", err
	}
	response, err := v.httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body.Reset()
	if _, err := body.ReadFrom(io.LimitReader(response.Body, int64(maxBytes)+1)); err != nil {
		return "", err
	}
	switch response.StatusCode {
	case http.StatusOK:
		return response.Request.URL.Path, nil
	case http.StatusServiceUnavailable:
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		return "", &refusalError{max(retryDelay, time.Duration(seconds)*time.Second)}
	default:
		return "", fmt.Errorf("HTTP %d", response.StatusCode)
	}
}

// retry calls attempt until it succeeds or ctx ends. A failure moves the viewer to the next
// gateway, and after a round of all gateways it waits. A start is not retried after a refusal or
// after one round.
func (v *viewer) retry(ctx context.Context, isStart bool, attempt func(gateway string) error) error {
	for attemptCount := 1; ; attemptCount++ {
		gatewayIndex := v.gatewayIndex.Load()
		err := attempt(v.Gateways[gatewayIndex])
		if err == nil || ctx.Err() != nil {
			return err
		}
		_, isUnavailable := errors.AsType[*refusalError](err)
		isRoundOver := attemptCount%len(v.Gateways) == 0
		if isStart && (isUnavailable || isRoundOver) {
			return err
		}
		v.recordError(ctx, err)
		v.gatewayIndex.Store((gatewayIndex + 1) % uint32(len(v.Gateways)))
		if (isUnavailable || isRoundOver) && !v.Clock.SleepUntil(ctx, v.Clock.Now()+retryDelay) {
			return ctx.Err()
		}
	}
}

func (v *viewer) fetchPlaylist(ctx context.Context, path string, isStart bool) (body []byte, finalPath string, err error) {
	var buffer bytes.Buffer
	err = v.retry(ctx, isStart, func(gateway string) (err error) {
		finalPath, err = v.get(ctx, gateway, path, maxPlaylistBytes, &buffer)
		return err
	})
	return buffer.Bytes(), finalPath, err
}

// fetchSegment fetches every rendition of a segment, and returns false only if ctx ends first.
// buffered is the media that the player has left.
func (v *viewer) fetchSegment(ctx context.Context, index int, buffered time.Duration) bool {
	bufferEnd := v.Clock.Now() + buffered
	if !v.session.Player.SeparateAudio {
		return v.fetchRendition(ctx, index, bufferEnd, "av")
	}
	audioFetched := make(chan bool)
	go func() {
		audioFetched <- v.Clock.SleepUntil(ctx, v.Clock.Now()+v.session.Player.AudioDelay) && v.fetchRendition(ctx, index, bufferEnd, "a")
	}()
	videoFetched := v.fetchRendition(ctx, index, bufferEnd, "v")
	return <-audioFetched && videoFetched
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

type segmentBuffers struct {
	received bytes.Buffer
	expected []byte
}

func (v *viewer) fetchRendition(ctx context.Context, index int, bufferEnd time.Duration, objectType string) bool {
	video := v.session.Video
	buffers, _ := v.buffers.Get().(*segmentBuffers)
	if buffers == nil {
		buffers = &segmentBuffers{expected: make([]byte, video.SegmentBytes)}
	}
	defer v.buffers.Put(buffers)
	return v.retry(ctx, false, func(gateway string) error {
		path := v.segments[index].Path
		if !v.session.Player.NoCMCD {
			path += formatCMCD(bufferEnd-v.Clock.Now(), objectType)
		}
		if _, err := v.get(ctx, gateway, path, video.SegmentBytes, &buffers.received); err != nil {
			return err
		}
		if !video.VerifySegment(buffers.received.Bytes(), index, buffers.expected) {
			v.Recorder.RecordWrongSegment()
			return errWrongBytes
		}
		return nil
	}) == nil
}
