package gateway

import (
	"context"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// dashSuffix replaces playbackSuffix in the playback path of a DASH player.
	dashSuffix       = ".mpd"
	maxMPDCacheBytes = 16 << 20
)

func newMPDCache() *otter.Cache[video.Version, []byte] {
	return otter.Must(&otter.Options[video.Version, []byte]{
		MaximumWeight: maxMPDCacheBytes,
		Weigher:       func(_ video.Version, mpd []byte) uint32 { return uint32(cap(mpd)) },
	})
}

func formatDASHPath(playbackPath string) string {
	return strings.TrimSuffix(playbackPath, playbackSuffix) + dashSuffix
}

func isDASHStart(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, dashSuffix) }

// addManifestFields completes a record with what only the manifest tells.
func addManifestFields(record *api.Video, m *manifest.Manifest) {
	if record.Warnings = m.Warnings; dash.HasMPD(m) {
		record.DASHPath = formatDASHPath(record.PlaybackPath)
	}
}

// renderStart returns the pieces of a stream's first document. A package without playlists starts with its MPD in any case.
func (a *fileAccess) renderStart(request *http.Request, version *openVersion, uriPrefix string) (contentType string, pieces [][]byte, err error) {
	m := version.layout.Manifest
	if !isDASHStart(request) && (m.Package == nil || m.Package.Multivariant != "") {
		return hls.PlaylistContentType, [][]byte{hls.RenderMultivariant(m, uriPrefix)}, nil
	}
	var uploadedPath string
	if m.Package != nil {
		uploadedPath = m.Package.MPDPath
	}
	mpd, err := a.mpds.Get(request.Context(), version.placement.Load().Version, otter.LoaderFunc[video.Version, []byte](func(ctx context.Context, _ video.Version) ([]byte, error) {
		read := a.newSharedReader(ctx, version)
		if uploaded, found := hls.Resolve(m, uploadedPath); found {
			text, err := read(uploaded)
			return []byte(text), err
		}
		return dash.Render(m, read)
	}))
	if directory, _ := path.Split(uploadedPath); err == nil {
		pieces, err = dash.PrefixURLs(mpd, uriPrefix+hls.EscapePath(directory))
	}
	return hls.MPDContentType, pieces, err
}

// newSharedReader returns a reader for a result that concurrent callers share, so it outlives ctx.
func (a *fileAccess) newSharedReader(ctx context.Context, version *openVersion) func(hls.Resource) (string, error) {
	return newResourceReader(func(index int) (*buffer.Buffer, error) {
		return a.versions.readObject(context.WithoutCancel(ctx), version, index, fetch.Priority{Deadline: time.Now().Add(deadline.StartSlack)})
	})
}
