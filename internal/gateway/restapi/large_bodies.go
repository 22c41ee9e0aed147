package restapi

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
)

const (
	// minLargeBodyBytes exceeds the JSON of an ordinary takedown, which therefore never waits.
	minLargeBodyBytes = 1 << 20
	// memoryPerBodyByte covers the decoder's buffer, the decoded values and their copies.
	memoryPerBodyByte = 8
	bodyMemoryTimeout = 25 * time.Second
	// largeBodyRouteCount is the number of routes that divide BodyMemoryBytes.
	largeBodyRouteCount = 3
)

// limitBodyMemory reserves memory for a large JSON body of at most maxBytes while handler runs.
// Each route has its own share, so that no other operation delays a takedown. One request at a time may exceed it.
func (s *Server) limitBodyMemory(maxBytes int64, handler httpio.HandlerFunc) httpio.HandlerFunc {
	shareBytes := s.BodyMemoryBytes / largeBodyRouteCount
	memory := semaphore.NewWeighted(shareBytes)
	return func(writer http.ResponseWriter, request *http.Request) error {
		httpio.ExtendReadDeadline(writer)
		head, err := io.ReadAll(io.LimitReader(request.Body, minLargeBodyBytes))
		if err != nil {
			return httpio.DescribeBodyError("invalid JSON body", err)
		}
		var remainder io.Reader = request.Body
		if len(head) == minLargeBodyBytes {
			byteCount := request.ContentLength
			if byteCount < 0 || byteCount > maxBytes {
				byteCount = maxBytes
			}
			reservedBytes := min(memoryPerBodyByte*byteCount, shareBytes)
			if !memory.TryAcquire(reservedBytes) {
				// An unread body would fill the flow control window of its HTTP/2 connection, which the memory's holder may need.
				file, err := s.Videos.SpoolDir.CreateFile()
				if err != nil {
					return s.describeSpoolError(err)
				}
				defer file.Close()
				spooledBytes, err := io.Copy(file, io.LimitReader(request.Body, maxBytes))
				if err != nil {
					return s.describeSpoolError(err)
				}
				httpio.ExtendReadDeadline(writer)
				remainder = io.NewSectionReader(file, 0, spooledBytes)
				ctx, cancel := context.WithTimeout(request.Context(), bodyMemoryTimeout)
				defer cancel()
				if memory.Acquire(ctx, reservedBytes) != nil {
					return api.NewProblem(http.StatusServiceUnavailable, "other requests use the share of --memory-bytes for JSON bodies of %d bytes or more", minLargeBodyBytes)
				}
			}
			defer memory.Release(reservedBytes)
		}
		buffered := *request
		buffered.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), remainder))
		return handler(writer, &buffered)
	}
}
