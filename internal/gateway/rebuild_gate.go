package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/adminapi"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	rebuildPollInterval = 250 * time.Millisecond
)

// checkCatalog also refuses a catalog without storage nodes. With too few of them the gateway is
// ready for the operator's requests, and the catalog itself refuses those for videos.
func (g *gateway) checkCatalog(ctx context.Context) error {
	if err := g.registry.WaitUntilLoaded(ctx); err != nil {
		return err
	}
	switch err := g.catalog.CheckComplete(ctx); {
	case errors.Is(err, catalog.ErrCatalogReplaced), errors.Is(err, catalog.ErrShardLost):
		return err
	case len(g.registry.Load().StorageNames) == 0:
		return api.NewProblem(http.StatusServiceUnavailable, "no storage node has registered yet")
	case errors.Is(err, registry.ErrTooFewNodes):
		return nil
	default:
		return err
	}
}

// waitForCompleteCatalog returns once the catalog has been complete, or when ctx ends.
func (g *gateway) waitForCompleteCatalog(ctx context.Context) {
	if g.loadStaleRegistry(ctx) {
		return
	}
	for g.checkCatalog(ctx) != nil {
		if !wait.Sleep(ctx, rebuildPollInterval) {
			return
		}
	}
	g.wasCatalogComplete.Store(true)
}

// addRebuildGate refuses requests for videos until the gateway has seen a complete catalog, and resumable
// uploads during any rebuild. A takedown passes during a rebuild, and the catalog itself refuses the rest.
func (g *gateway) addRebuildGate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		path := request.URL.Path
		isOfVideo := playback.IsAuthorization(path) || strings.HasPrefix(path, playback.PathPrefix) || strings.HasPrefix(path, "/v1/videos")
		isEarly := isOfVideo && !g.wasCatalogComplete.Load()
		if isEarly || strings.HasPrefix(path, tus.BasePath) {
			ctx, cancel := context.WithTimeout(request.Context(), adminapi.RebuildCheckTimeout)
			err := g.registry.WaitUntilLoaded(ctx)
			// A gateway that has meanwhile started from one member's registry could not check the catalog.
			if err == nil && (!isEarly || !g.wasCatalogComplete.Load()) {
				err = g.checkCatalog(ctx)
			}
			cancel()
			isRebuilding := errors.Is(err, registry.ErrRebuilding)
			isTakedown := request.Method == http.MethodDelete || request.Method == http.MethodPost && strings.HasSuffix(path, "/hidden-files")
			if isRebuilding && !isTakedown || isEarly && !isRebuilding && err != nil {
				writer.Header().Set("Access-Control-Allow-Origin", "*")
				g.responder.WriteError(writer, request, err)
				return
			}
		}
		// Reads check periods and expiries, and sign links.
		if isOfVideo && !g.clock.IsSynchronized() && !g.waitForClock(request.Context()) {
			writer.Header().Set("Access-Control-Allow-Origin", "*")
			g.responder.WriteError(writer, request, api.NewProblem(http.StatusServiceUnavailable, "the gateway is starting and has reached too few nodes to check its clock"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}
