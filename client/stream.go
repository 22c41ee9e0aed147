package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

const maxSegmentBytes = 256 << 20

// StreamOptions are the optional parameters of OpenStream.
type StreamOptions struct {
	Start time.Duration
	// StartupBuffer is the media that OpenStream and SeekTo load before they return; default 4 s.
	StartupBuffer time.Duration
	// MaxBuffer is the media that is loaded ahead of Next; default 30 s.
	MaxBuffer time.Duration
	// AdmissionTimeout limits the retries of a refused start, which obey Retry-After; default 1 min.
	AdmissionTimeout time.Duration
	// IdleTimeout is the time without a byte after which the next gateway is tried; default 5 s.
	IdleTimeout time.Duration
}

// Chunk is one segment or initialization section of one track.
type Chunk struct {
	Segment
	Track int // index in Presentation.Tracks
	Index int // index in Track.Segments; -1 for the initialization section
	Data  []byte
}

// Stream delivers a presentation's chunks in playback order. It is not safe for concurrent use.
type Stream struct {
	Presentation
	client    *Client
	options   StreamOptions
	sessionID string
	// position is the start of the last chunk that Next returned, which the caller is playing.
	position atomic.Int64
	loader   *loader
}

// loader fetches the chunks from one position on.
type loader struct {
	chunks chan Chunk
	err    error // valid once chunks is closed
	cancel context.CancelFunc
}

// OpenStream starts a stream of api.Video.PlaybackPath and fills its startup buffer. ctx limits
// this call only; the caller must close the stream.
func (c *Client) OpenStream(ctx context.Context, playbackPath string, options StreamOptions) (*Stream, error) {
	options.StartupBuffer = cmp.Or(options.StartupBuffer, 4*time.Second)
	options.MaxBuffer = max(cmp.Or(options.MaxBuffer, 30*time.Second), options.StartupBuffer)
	options.AdmissionTimeout = cmp.Or(options.AdmissionTimeout, time.Minute)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, 5*time.Second)
	stream := &Stream{client: c, options: options, sessionID: rand.Text()}
	presentation, err := LoadPresentation(ctx, playbackPath, func(ctx context.Context, path string) ([]byte, string, error) {
		timeout := c.config.RetryTimeout
		if path == playbackPath {
			timeout = options.AdmissionTimeout
		}
		return stream.fetch(ctx, Segment{Path: path}, timeout, "ot=m", func() string { return "su" })
	})
	if err != nil {
		return nil, fmt.Errorf("start stream: %w", err)
	}
	stream.Presentation = *presentation
	if err := stream.SeekTo(ctx, options.Start); err != nil {
		return nil, err
	}
	return stream, nil
}

// Next returns the next chunk, or io.EOF after the last.
func (s *Stream) Next(ctx context.Context) (Chunk, error) {
	select {
	case chunk, open := <-s.loader.chunks:
		if !open {
			return Chunk{}, s.loader.err
		}
		if chunk.Index >= 0 {
			s.position.Store(int64(chunk.Start))
		}
		return chunk, nil
	case <-ctx.Done():
		return Chunk{}, context.Cause(ctx)
	}
}

// SeekTo discards the buffer and refills it with the initialization sections and the segments from
// the ones that contain position.
func (s *Stream) SeekTo(ctx context.Context, position time.Duration) error {
	s.Close()
	s.position.Store(int64(position))
	chunks := s.listChunks(position)
	countUntil := func(duration time.Duration) int {
		if index := slices.IndexFunc(chunks, func(chunk Chunk) bool { return chunk.Start >= position+duration }); index >= 0 {
			return index
		}
		return len(chunks)
	}
	loadContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	current := &loader{chunks: make(chan Chunk, countUntil(s.options.MaxBuffer)), cancel: cancel}
	s.loader = current
	startupCount := countUntil(s.options.StartupBuffer)
	if err := s.loadChunks(ctx, chunks[:startupCount], true, current.chunks); err != nil {
		current.err = err
		close(current.chunks)
		cancel()
		return err
	}
	go func() {
		current.err = cmp.Or(s.loadChunks(loadContext, chunks[startupCount:], false, current.chunks), io.EOF)
		close(current.chunks)
	}()
	return nil
}

// Close stops the loading.
func (s *Stream) Close() {
	if s.loader != nil {
		s.loader.cancel()
	}
}

func (s *Stream) listChunks(position time.Duration) []Chunk {
	var sections, segments []Chunk
	for trackIndex, track := range s.Tracks {
		if track.Init != nil {
			sections = append(sections, Chunk{Segment: *track.Init, Track: trackIndex, Index: -1})
		}
		for index := track.FindSegment(position); index < len(track.Segments); index++ {
			segments = append(segments, Chunk{Segment: track.Segments[index], Track: trackIndex, Index: index})
		}
	}
	slices.SortStableFunc(segments, func(a, b Chunk) int { return cmp.Compare(a.Start, b.Start) })
	return append(sections, segments...)
}

func (s *Stream) loadChunks(ctx context.Context, chunks []Chunk, isStartup bool, output chan<- Chunk) error {
	for _, chunk := range chunks {
		objectType := "av"
		switch {
		case chunk.Index < 0:
			objectType = "i"
		case s.Tracks[chunk.Track].IsAudio:
			objectType = "a"
		case len(s.Tracks) > 1:
			objectType = "v"
		}
		describeRequest := func() string {
			if isStartup {
				return "su"
			}
			buffered := max(chunk.Start-time.Duration(s.position.Load()), 0).Round(100 * time.Millisecond)
			milliseconds := strconv.FormatInt(buffered.Milliseconds(), 10)
			return "bl=" + milliseconds + ",dl=" + milliseconds
		}
		var err error
		object := fmt.Sprintf("d=%d,ot=%s", chunk.Duration.Milliseconds(), objectType)
		if chunk.Data, _, err = s.fetch(ctx, chunk.Segment, s.client.config.RetryTimeout, object, describeRequest); err != nil {
			return fmt.Errorf("load segment %d of track %d: %w", chunk.Index, chunk.Track, err)
		}
		select {
		case output <- chunk:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// fetch loads one resource with CMCD (CTA-5004) headers.
func (s *Stream) fetch(ctx context.Context, segment Segment, retryTimeout time.Duration, object string, describeRequest func() string) (body []byte, finalPath string, err error) {
	err = s.client.retry(ctx, retryTimeout, func(gateway string) error {
		header := http.Header{"Cmcd-Object": {object}, "Cmcd-Request": {describeRequest()}, "Cmcd-Session": {`sf=h,sid="` + s.sessionID + `",st=v`}}
		if segment.Range != "" {
			header.Set("Range", segment.Range)
		}
		response, err := s.client.send(ctx, gateway, request{method: http.MethodGet, path: segment.Path, header: header, idleTimeout: s.options.IdleTimeout})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxSegmentBytes)+bytes.MinRead))
		if _, err := buffer.ReadFrom(io.LimitReader(response.Body, maxSegmentBytes+1)); err != nil {
			return err
		}
		if buffer.Len() > maxSegmentBytes {
			return fmt.Errorf("the response exceeds %d bytes", maxSegmentBytes)
		}
		body, finalPath = buffer.Bytes(), response.Request.URL.EscapedPath()
		return nil
	})
	return body, finalPath, err
}
