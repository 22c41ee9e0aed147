package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func TestOutageIsNotTheEndOfAStream(t *testing.T) {
	stream, err := startClient(t, client.Config{RetryTimeout: -1}, func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "v1") {
			panic(http.ErrAbortHandler)
		}
		servePresentation(writer, request)
	}).OpenStream(t.Context(), "/play/clip", client.StreamOptions{})
	require.NoError(t, err)
	defer stream.Close()
	for err == nil {
		_, err = stream.Next(t.Context())
	}
	require.ErrorIs(t, err, client.ErrUnreachable)
	require.NotErrorIs(t, err, io.EOF)
}

func TestSlowRequestLeavesOnlyAGatewayThatIsPaused(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	probes := make(chan struct{}, 100)
	respondAfterProbes := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			probes <- struct{}{}
			return
		}
		for range 4 { // They take longer than IdleTimeout.
			<-probes
		}
		_, _ = io.WriteString(writer, "{}")
	}
	_, err := startClient(t, client.Config{IdleTimeout: time.Second}, hang, respondAfterProbes).ListTracks(ctx, "clip")
	require.NoError(t, err)
}

func TestRepeatedResumableUploadLeavesNoPartialUploads(t *testing.T) {
	data := generateBytes(100)
	var uploadCount atomic.Int32
	var isAvailable atomic.Bool
	newGateway := func() http.HandlerFunc {
		var metadata atomic.Value
		return func(writer http.ResponseWriter, request *http.Request) {
			switch header := writer.Header(); {
			case request.Method == http.MethodPost:
				uploadCount.Add(1)
				metadata.Store(request.Header["Upload-Metadata"])
				header.Set("Location", "/v1/uploads/1")
			case request.Method == http.MethodHead:
				header["Upload-Offset"], header["Upload-Length"], header["Upload-Metadata"] = []string{"99"}, []string{"100"}, metadata.Load().([]string)
			case request.Method == http.MethodDelete:
				uploadCount.Add(-1)
			case isAvailable.Load():
				_ = json.NewEncoder(writer).Encode(describeBytes(data))
			default:
				failAfterBody(writer, request)
			}
		}
	}
	uploader, ctx := startClient(t, client.Config{RetryTimeout: -1}, newGateway(), newGateway()), client.WithIdempotencyKey(t.Context())
	for index, expectedCount := range []int{2, 2, 1} {
		isAvailable.Store(index == 2)
		_, err := uploader.UploadResumable(ctx, "clip", bytes.NewReader(data), 100, client.ResumableOptions{})
		require.Equal(t, isAvailable.Load(), err == nil, err)
		require.EqualValues(t, expectedCount, uploadCount.Load())
	}
}
