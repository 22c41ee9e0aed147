package gateway

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// convertVideo stores a package of an earlier release again, by rendition and with a compact manifest. It is idempotent.
func (g *gateway) convertVideo(writer http.ResponseWriter, request *http.Request, id string) error {
	version, err := g.openCurrentVersion(request.Context(), id)
	if err != nil {
		return err
	}
	stored := version.Layout.Manifest.Package
	result := api.Conversion{VideoID: id, Converted: stored != nil && !stored.IsCompact}
	if result.Converted {
		setStoredBody(request.Context(), result)
		if err := g.storeAgain(request.Context(), version); err != nil {
			return err
		}
	}
	return writeJSON(writer, http.StatusOK, result)
}

// storeAgain is a download to the spool and an upload from it, so playback outranks both.
func (g *gateway) storeAgain(ctx context.Context, version *versions.Version) error {
	nodes, err := g.catalog.ListNodes(ctx)
	if err != nil {
		return err
	}
	if err := checkFormatLevels(nodes, cluster.ConversionFormatLevel); err != nil {
		return err
	}
	if !g.uploadSlots.TryAcquire(1) {
		return newUploadLimitProblem()
	}
	defer g.uploadSlots.Release(1)
	origin := version.GetPlacement()
	files, err := g.readPackageFiles(ctx, origin)
	if err != nil {
		return err
	}
	upload := ingest.Request{ID: origin.ID, Origin: origin.Version, UnreferencedPaths: map[string]bool{}}
	for _, file := range files.unreferenced {
		upload.UnreferencedPaths[file.Path] = true
	}
	_, err = g.spoolVersion(ctx, version, func(source *spool.Transfer) (*api.Video, error) {
		return g.ingest(ctx, upload, source, origin.Size)
	})
	return err
}

// checkFormatLevels returns a problem unless all nodes read the formats of level.
func checkFormatLevels(nodes []cluster.Node, level uint8) error {
	for index := range nodes {
		if registered := &nodes[index]; registered.FormatLevel < level {
			return api.NewProblem(http.StatusConflict, "%s %q is registered by a release that cannot read converted videos; upgrade and restart it, or remove it", registered.Role, registered.Name)
		}
	}
	return nil
}
