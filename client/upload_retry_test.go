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

func TestGatewayWithoutReceiptsRepeatsOnlyAnUploadThatLeftNoVersion(t *testing.T) {
	data := generateBytes(100)
	current, own := api.Version{Version: "v0", Current: true}, api.Version{Version: "v1", SHA256: describeBytes(data).SHA256}
	loseResponse := func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusBadGateway)
	}
	for name, test := range map[string]struct {
		precondition          client.Precondition
		versions              []api.Version
		isDeleted, isRepeated bool
	}{
		"new ID":      {isRepeated: true},
		"deleted":     {precondition: client.Precondition{IfAbsent: true}, isDeleted: true},
		"unchanged":   {precondition: client.Precondition{IfVersion: "v0"}, versions: []api.Version{current}, isRepeated: true},
		"rolled back": {precondition: client.Precondition{IfVersion: "v0"}, versions: []api.Version{current, own}},
		"overwrite":   {versions: []api.Version{current}},
	} {
		t.Run(name, func(t *testing.T) {
			var putCount atomic.Int32
			_, err := startClient(t, client.Config{RetryTimeout: time.Millisecond}, loseResponse, func(writer http.ResponseWriter, request *http.Request) {
				var response any = api.Video{Version: current.Version}
				switch {
				case request.Header.Get("If-Unmodified-Since") != "":
					api.NewProblem(http.StatusBadRequest, "PUT does not support the header If-Unmodified-Since").Write(writer)
					return
				case request.Method == http.MethodPut:
					putCount.Add(1)
					response = describeBytes(data)
				case test.versions == nil:
					(&api.Problem{Status: http.StatusNotFound, Detail: "not found", Deleted: test.isDeleted}).Write(writer)
					return
				case strings.HasSuffix(request.URL.Path, "/versions"):
					response = api.VersionList{Versions: test.versions}
				}
				assert.NoError(t, json.NewEncoder(writer).Encode(response))
			}).Upload(t.Context(), "clip", bytes.NewReader(data), int64(len(data)), client.UploadOptions{Precondition: test.precondition})
			require.Equal(t, test.isRepeated, putCount.Load() == 1)
			require.Equal(t, test.isRepeated, err == nil, "error: %v", err)
			require.Equal(t, !test.isRepeated, client.IsOutcomeUnknown(err))
			require.False(t, client.IsTransient(err))
		})
	}
}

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
