package playback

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
	"github.com/sovira/vodstore/internal/format/trickplay"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/references"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// dashSuffix replaces playbackSuffix in the playback path of a DASH player.
	dashSuffix       = ".mpd"
	maxMPDCacheBytes = 16 << 20
)

type mpdKey struct {
	version                       video.Version
	hasTrickMode, hasFinalPicture bool
}

func newMPDCache() *otter.Cache[mpdKey, dash.SplitMPD] {
	return otter.Must(&otter.Options[mpdKey, dash.SplitMPD]{
		MaximumWeight: maxMPDCacheBytes,
		Weigher: func(_ mpdKey, mpd dash.SplitMPD) (byteCount uint32) {
			for _, piece := range mpd {
				byteCount += uint32(cap(piece))
			}
			return byteCount
		},
	})
}

func formatDASHPath(playbackPath string) string {
	return strings.TrimSuffix(playbackPath, playbackSuffix) + dashSuffix
}

func isDASHStart(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, dashSuffix) }

// AddManifestFields completes a record with what only the manifest tells.
func AddManifestFields(record *api.Video, m *manifest.Manifest) {
	if record.Warnings = m.Warnings; dash.HasMPD(m) {
		record.DASHPath = formatDASHPath(record.PlaybackPath)
	}
}

// renderStart returns the pieces of a stream's first document. A package without playlists starts with its MPD in any case.
func (s *Server) renderStart(request *http.Request, version *versions.Version, uriPrefix string) (contentType string, pieces [][]byte, err error) {
	m, key := version.Layout.Manifest, mpdKey{version.GetPlacement().Version, s.announcesTrickPlay(request), s.Catalog.GetFormatLevel() >= finalPictureFormatLevel}
	if !isDASHStart(request) && (m.Package == nil || m.Package.Multivariant != "") {
		if pieces = [][]byte{hls.RenderMultivariant(m, uriPrefix)}; key.hasTrickMode {
			pieces = append(pieces, trickplay.RenderTags(m, uriPrefix))
		}
		return hls.PlaylistContentType, pieces, nil
	}
	var uploadedPath string
	if m.Package != nil {
		uploadedPath = m.Package.MPDPath
	}
	mpd, err := s.files.mpds.Get(request.Context(), key, otter.LoaderFunc[mpdKey, dash.SplitMPD](func(ctx context.Context, _ mpdKey) (dash.SplitMPD, error) {
		text, err := loadMPD(m, uploadedPath, key, s.mpdMemory.LimitReader(context.WithoutCancel(ctx), m.Objects, s.files.newSharedReader(ctx, version)))
		if err != nil {
			return nil, err
		}
		return dash.Split(text)
	}))
	if directory, _ := path.Split(uploadedPath); err == nil {
		pieces = mpd.AddPrefix(uriPrefix + hls.EscapePath(directory))
	}
	return hls.MPDContentType, pieces, err
}

func loadMPD(m *manifest.Manifest, uploadedPath string, key mpdKey, read dash.ResourceReader) ([]byte, error) {
	if uploaded, found := hls.Resolve(m, uploadedPath); found {
		text, err := read(uploaded)
		return []byte(text), err
	} else if key.hasTrickMode {
		return dash.RenderWithTrickMode(m, read, key.hasFinalPicture)
	}
	return dash.Render(m, read)
}

// checkMPD keeps a link from being issued that no viewer could play.
func (s *Server) checkMPD(ctx context.Context, placement *video.Placement) error {
	version, err := s.Versions.OpenForDownload(ctx, placement)
	if err == nil && !dash.HasMPD(version.Layout.Manifest) {
		err = api.NewProblem(http.StatusConflict, "video %q has no DASH link, because its segments are not plain fragmented MP4 and it was not uploaded with an MPD", placement.ID)
	}
	return err
}

// newSharedReader returns a reader for a result that concurrent callers share, so it outlives ctx.
func (a *fileAccess) newSharedReader(ctx context.Context, version *versions.Version) func(hls.Resource) (string, error) {
	return references.NewResourceReader(func(index int) (*buffer.Buffer, error) {
		return a.versions.ReadObject(context.WithoutCancel(ctx), version, index, fetch.Priority{Deadline: time.Now().Add(deadline.StartSlack)})
	})
}
