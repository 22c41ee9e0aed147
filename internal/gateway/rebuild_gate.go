package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	rebuildPollInterval  = 250 * time.Millisecond
	rebuildCheckInterval = 10 * time.Millisecond
)

// rebuildGate keeps a catalog that lacks acknowledged writes from answering for videos.
type rebuildGate struct {
	isOpen, wasOpen atomic.Bool
}

func (g *rebuildGate) isBlocked(path string) bool {
	switch {
	case g.isOpen.Load():
		return false
	case path == "/play-authorization":
		return !g.wasOpen.Load()
	case strings.HasPrefix(path, playback.PathPrefix):
		// Running streams continue on a gateway that was already serving.
		isStart := strings.Count(path[len(playback.PathPrefix):], "/") == 1
		return isStart || playback.IsDirectLink(path) || !g.wasOpen.Load()
	}
	return strings.HasPrefix(path, "/v1/videos") || strings.HasPrefix(path, tus.BasePath)
}

// waitUntilOpened returns once the catalog has been complete, or when ctx ends.
func (g *rebuildGate) waitUntilOpened(ctx context.Context) {
	for !g.wasOpen.Load() {
		if !wait.Sleep(ctx, rebuildCheckInterval) {
			return
		}
	}
}

// addRebuildGate delays and then refuses the requests that need a catalog whose rebuild is incomplete.
func (g *gateway) addRebuildGate(ctx context.Context, next http.Handler) http.Handler {
	gate := &g.rebuildGate
	go wait.Repeat(ctx, rebuildPollInterval, func() {
		if state, err := g.catalog.GetRebuildState(ctx); err == nil {
			gate.isOpen.Store(!state.IsIncomplete)
			gate.wasOpen.CompareAndSwap(false, !state.IsIncomplete)
		}
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for waited := time.Duration(0); gate.isBlocked(request.URL.Path); waited += rebuildCheckInterval {
			if waited >= registryWaitTimeout || !wait.Sleep(request.Context(), rebuildCheckInterval) {
				writer.Header().Set("Access-Control-Allow-Origin", "*")
				g.writeError(writer, request, api.NewProblem(http.StatusServiceUnavailable,
					"the catalog is being rebuilt from the storage nodes, or the gateway has not reached a majority of the metadata members: see vodstore status"))
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
