package cli

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// connectWithoutRetries returns a client whose only gateway is handler.
func connectWithoutRetries(t *testing.T, handler http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	connection, err := client.New(client.Config{Gateways: []string{server.URL}, RetryTimeout: -1})
	require.NoError(t, err)
	return connection
}

func TestDeleteReportsAnUnknownIDAfterAFailedLookup(t *testing.T) {
	for name, failLookup := range map[string]http.HandlerFunc{
		"timeout": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"503":     func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
	} {
		var hasFailed atomic.Bool
		err := deleteVideo(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
			if !hasFailed.Swap(true) {
				failLookup(writer, request)
			} else if request.Method == http.MethodGet {
				writer.WriteHeader(http.StatusNotFound)
			}
		}), "pliot")
		require.True(t, client.HasStatus(err, http.StatusNotFound), "%s: %v", name, err)
	}
}

func TestUploadIsNotSkippedUnlessTheStoredVideoIsConfirmed(t *testing.T) {
	content, path := []byte("content"), filepath.Join(t.TempDir(), "pilot.mp4")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	err := (&upload.Command{IDOrPath: path}).Run(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet {
			api.NewProblem(http.StatusServiceUnavailable, "too few markers").Write(writer)
			return
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(api.Video{ID: "pilot", Version: "v1", Size: int64(len(content)), SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}))
	}))
	require.ErrorContains(t, err, "too few markers")
}

func TestRollbackSkipsTheEarlierLayoutOfTheCurrentVersion(t *testing.T) {
	current, previous := strings.Repeat("c", 32), strings.Repeat("a", 32)
	require.NoError(t, (&RollbackCommand{ID: "pilot"}).Run(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			assert.Contains(t, request.URL.Path, previous)
		}
		list := api.VersionList{Versions: []api.Version{{Version: current, Current: true}, {Version: current}, {Version: previous}}}
		list.RetainedCount = 2
		assert.NoError(t, json.NewEncoder(writer).Encode(list))
	})))
}

func TestRollbackToANamedVersionIsConditional(t *testing.T) {
	require.NoError(t, (&RollbackCommand{ID: "pilot", Version: strings.Repeat("a", 32)}).Run(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			assert.Equal(t, `"current"`, request.Header.Get("If-Match"))
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(api.VersionList{Versions: []api.Version{{Version: "current", Current: true}}}))
	})))
}

func TestPurgeContinuesAfterAVersionThatIsGone(t *testing.T) {
	gone, retained := strings.Repeat("a", 32), strings.Repeat("b", 32)
	var isPurged atomic.Bool
	err := (&PurgeCommand{ID: "pilot", Versions: []string{gone, retained}}).Run(t.Context(), connectWithoutRetries(t, func(writer http.ResponseWriter, request *http.Request) {
		var purge api.Purge
		if strings.Contains(request.URL.Path, retained) {
			purge.PurgedCount = 1
			isPurged.Store(true)
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(purge))
	}))
	require.ErrorContains(t, err, gone)
	require.True(t, isPurged.Load())
}
