package client_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

func TestRedirectChangesNeitherMethodNorPathOfAWrite(t *testing.T) {
	for _, test := range []struct {
		status     int
		location   string
		isFollowed bool
	}{{301, "/v1/videos/clip", false}, {303, "/v1/videos/clip", false}, {307, "/v1/videos/other", false}, {308, "/v1/videos/clip", true}} {
		var requestCount atomic.Int32
		err := startClient(t, client.Config{HTTPClient: &http.Client{}}, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				http.Redirect(writer, request, test.location, test.status)
			}
		}).DeleteVideo(t.Context(), "clip")
		require.Equal(t, test.isFollowed, requestCount.Load() == 2, test)
		require.Equal(t, test.isFollowed, err == nil, test)
	}
}

func TestNameWithADotSegmentIsNotSent(t *testing.T) {
	connection := startClient(t, client.Config{}, func(_ http.ResponseWriter, request *http.Request) { t.Errorf("received %s", request.URL) })
	for _, name := range []string{"..", ".", "a/../.."} {
		_, err := connection.DeleteTrack(t.Context(), "clip", name, client.Precondition{})
		require.ErrorContains(t, err, "dot segment")
	}
}

func TestAgeCountsOnlyAttemptsThatMayHaveTakenEffect(t *testing.T) {
	headers := make(chan http.Header, 3)
	newHandler := func(status int, outcome string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			headers <- request.Header
			writer.Header().Set(api.IdempotencyOutcomeHeader, outcome)
			writer.WriteHeader(status)
		}
	}
	connection := startClient(t, client.Config{}, newHandler(503, api.OutcomeNotApplied), newHandler(503, ""), newHandler(204, ""))
	require.NoError(t, connection.DeleteVideo(t.Context(), "clip"))
	first, second, third := <-headers, <-headers, <-headers
	require.NotEmpty(t, first.Get(api.IdempotencyKeyHeader))
	require.Equal(t, first.Get(api.IdempotencyKeyHeader), third.Get(api.IdempotencyKeyHeader))
	require.Empty(t, second.Get(api.IdempotencyAgeHeader))
	require.NotEmpty(t, third.Get(api.IdempotencyAgeHeader))
}

func TestClientWithoutRetriesRepeatsAChallengeOnce(t *testing.T) {
	for _, isAccepted := range []bool{true, false} {
		var requestCount atomic.Int32
		err := startClient(t, client.Config{RetryTimeout: -1}, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			if challenge := request.Header.Get(api.IdempotencyChallengeHeader); !isAccepted || challenge != "x" {
				writer.Header().Set(api.IdempotencyChallengeHeader, challenge+"x")
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}).DeleteVideo(t.Context(), "clip")
		require.Equal(t, isAccepted, err == nil, err)
		require.EqualValues(t, 2, requestCount.Load())
	}
}

func TestRetryAfterADelayedChallengeHasAnAge(t *testing.T) {
	t.Parallel()
	headers := make(chan http.Header, 1)
	connection := startClient(t, client.Config{}, func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(2 * time.Second)
		writer.Header().Set(api.IdempotencyOutcomeHeader, api.OutcomeNotApplied)
		writer.Header().Set(api.IdempotencyChallengeHeader, "challenge")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}, func(writer http.ResponseWriter, request *http.Request) {
		headers <- request.Header
		writer.WriteHeader(http.StatusNoContent)
	})
	require.NoError(t, connection.DeleteVideo(t.Context(), "clip"))
	retry := <-headers
	require.Equal(t, "challenge", retry.Get(api.IdempotencyChallengeHeader))
	require.NotEmpty(t, retry.Get(api.IdempotencyAgeHeader))
}

func TestEarlierCommitOnAGatewayWithoutReceiptsIsConfirmed(t *testing.T) {
	data := generateBytes(100)
	var isConfirmed atomic.Bool
	_, err := startClient(t, client.Config{}, failAfterBody, func(writer http.ResponseWriter, request *http.Request) {
		switch request.Method {
		case http.MethodPut:
			writer.WriteHeader(http.StatusPreconditionFailed)
		case http.MethodPost:
			isConfirmed.Store(request.URL.Path == "/v1/videos/clip/versions/v1/rollback" && request.Header.Get("If-Match") == `"v1"`)
		default:
			assert.NoError(t, json.NewEncoder(writer).Encode(describeBytes(data)))
		}
	}).Upload(t.Context(), "clip", bytes.NewReader(data), int64(len(data)), client.UploadOptions{Precondition: client.Precondition{IfAbsent: true}})
	require.NoError(t, err)
	require.True(t, isConfirmed.Load())
}

func TestRefusalOfARetryWithoutReceiptsIsAnUnknownOutcome(t *testing.T) {
	refuse := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusPreconditionFailed) }
	require.True(t, client.IsOutcomeUnknown(startClient(t, client.Config{}, failAfterBody, refuse).DeleteVideo(t.Context(), "clip")))
	require.True(t, client.HasStatus(startClient(t, client.Config{}, refuse).DeleteVideo(t.Context(), "clip"), http.StatusPreconditionFailed))
}
