package client_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestUploadStreamSendsAnIdempotencyKey(t *testing.T) {
	data := generateBytes(100)
	_, err := startClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		assert.NotEmpty(t, request.Header.Get(api.IdempotencyKeyHeader))
		_, _ = io.Copy(io.Discard, request.Body)
		assert.NoError(t, json.NewEncoder(writer).Encode(describeBytes(data)))
	}).UploadStream(t.Context(), "clip", bytes.NewReader(data), client.UploadOptions{})
	require.NoError(t, err)
}

func TestResumableUploadWithAnUnknownOutcomeIsNotSentAgain(t *testing.T) {
	var chunkCount atomic.Int32
	_, err := startClient(t, client.Config{RetryTimeout: time.Millisecond}, func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set("Location", "/v1/uploads/1"); request.Method == http.MethodPatch {
			chunkCount.Add(1)
			(&api.Problem{Status: http.StatusConflict, Detail: "no receipt", OutcomeUnknown: true}).Write(writer)
		}
	}).UploadResumable(t.Context(), "clip", strings.NewReader("a"), 1, client.ResumableOptions{})
	require.True(t, client.IsOutcomeUnknown(err), "error: %v", err)
	require.EqualValues(t, 1, chunkCount.Load())
}
