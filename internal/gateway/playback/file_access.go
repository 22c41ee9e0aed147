package playback

import (
	"context"
	"errors"
	"net/http"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/trickplay"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/references"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	maxFileAccessBytes = 16 << 20 // for each of the two caches
	// setEntryBytes approximates the memory of one path in a set.
	setEntryBytes = 96
)

// fileAccess decides which files of a package viewers may fetch (journal/unreferenced-files.md).
type fileAccess struct {
	catalog      *catalog.Catalog
	versions     *versions.Table
	mpds         *otter.Cache[mpdKey, dash.SplitMPD]
	unreferenced *otter.Cache[video.Version, map[string]bool]
}

func newFileAccess(store *catalog.Catalog, table *versions.Table) *fileAccess {
	return &fileAccess{
		catalog: store, versions: table, mpds: newMPDCache(),
		unreferenced: otter.Must(&otter.Options[video.Version, map[string]bool]{
			MaximumWeight: maxFileAccessBytes,
			Weigher:       func(_ video.Version, paths map[string]bool) uint32 { return uint32(setEntryBytes * (2 + len(paths))) },
		}),
	}
}

// resolve is hls.Locate for a viewer, to whom a hidden file does not exist. For trick play it returns the source.
func (a *fileAccess) resolve(ctx context.Context, version *versions.Version, resourcePath string) (resource hls.Resource, err error) {
	resource, found := hls.Locate(version.Layout.Manifest, resourcePath)
	if !found && trickplay.IsDerivedPath(version.Layout.Manifest, resourcePath) {
		resource, found = trickplay.ResolveSource(version.Layout.Manifest, resourcePath)
	} else if found && resource.Kind == hls.KindOther {
		found, err = a.isServed(ctx, version, resourcePath)
	}
	if !found && err == nil {
		err = api.NewProblem(http.StatusForbidden, "the path's signature covers no resource %.200q of video %q", resourcePath, version.GetPlacement().ID)
	}
	return resource, err
}

// mayBeHidden reports whether resolve needs the catalog or the disks for a path.
func (a *fileAccess) mayBeHidden(version *versions.Version, resourcePath string) bool {
	if version.Layout.Manifest.Package == nil {
		return false
	}
	if unreferenced, isKnown := a.unreferenced.GetIfPresent(version.GetPlacement().Version); isKnown {
		return unreferenced[resourcePath]
	}
	resource, found := hls.Resolve(version.Layout.Manifest, resourcePath)
	return found && resource.Kind == hls.KindOther
}

func (a *fileAccess) isServed(ctx context.Context, version *versions.Version, filePath string) (bool, error) {
	reference := version.GetPlacement().Reference()
	unreferenced, err := a.loadUnreferenced(ctx, version)
	if err != nil || !unreferenced[filePath] {
		return err == nil, err
	}
	public, err := a.loadPublicFiles(ctx, reference)
	return err == nil && public.Contains(filePath), err
}

// loadPublicFiles reads the catalog every time, so that a change applies on every gateway at once.
func (a *fileAccess) loadPublicFiles(ctx context.Context, reference video.Reference) (*video.PublicFiles, error) {
	public, err := a.catalog.GetServedFiles(ctx, reference)
	if errors.Is(err, kv.ErrNotFound) {
		return &video.PublicFiles{}, nil
	}
	return public, err
}

func (a *fileAccess) loadUnreferenced(ctx context.Context, version *versions.Version) (map[string]bool, error) {
	return a.unreferenced.Get(ctx, version.GetPlacement().Version, otter.LoaderFunc[video.Version, map[string]bool](func(ctx context.Context, _ video.Version) (map[string]bool, error) {
		return references.FindUnreferenced(version.Layout.Manifest, a.newSharedReader(ctx, version))
	}))
}
