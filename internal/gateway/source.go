package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/download"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// downloadReadTimeout allows for the small share that downloads get of a saturated disk.
const downloadReadTimeout = 2 * time.Minute

func (g *gateway) getSource(writer http.ResponseWriter, request *http.Request, id string) error {
	placement, err := g.catalog.GetVideo(request.Context(), id)
	if err != nil {
		return err
	}
	version, err := g.versions.openForDownload(request.Context(), placement)
	if err != nil {
		return err
	}
	header := writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Etag", version.entityTag[0])
	return serveRange(writer, request, placement.Size, func(writer http.ResponseWriter, offset, length int64) error {
		return g.copySource(request.Context(), timeoutWriter{writer}, version, offset, length)
	})
}

// copySource writes a range of the uploaded bytes.
func (g *gateway) copySource(ctx context.Context, destination io.Writer, version *openVersion, offset, length int64) error {
	return g.downloads.Copy(ctx, destination, g.newDownloadSource(version), offset, length)
}

func (g *gateway) newDownloadSource(version *openVersion) download.Source {
	readerID := rand.Uint32() | 1
	return download.Source{
		Manifest: version.layout.Manifest, ReadsAhead: g.reader.UsesWindows(version.placement.Load()),
		Read: func(ctx context.Context, index, end int) (*buffer.Buffer, error) {
			return version.downloadObject(ctx, index, fetch.Sequence{ReaderID: readerID, End: end})
		},
	}
}

// timeoutWriter sends each write at once, with a deadline of its own.
type timeoutWriter struct{ response http.ResponseWriter }

func (w timeoutWriter) Write(data []byte) (int, error) {
	extendWriteDeadline(w.response, len(data))
	count, err := w.response.Write(data)
	return count, cmp.Or(err, http.NewResponseController(w.response).Flush())
}

// openForDownload is openPlacement for anything but playback. It does not share its manifest read,
// because a start must not wait for a read of a lower class.
func (t *versionTable) openForDownload(ctx context.Context, placement *video.Placement) (*openVersion, error) {
	if version, found := t.versions.GetIfPresent(placement.Version); found {
		version.updatePlacement(placement)
		return version, nil
	}
	ctx, cancel := context.WithTimeout(ctx, downloadReadTimeout)
	defer cancel()
	return t.readVersion(ctx, placement, fetch.Priority{Background: true, Download: true})
}

// downloadObject bypasses the cache.
func (v *openVersion) downloadObject(ctx context.Context, index int, sequence fetch.Sequence) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadReadTimeout)
	defer cancel()
	object, err := readWithRefresh(ctx, v.table, v, func(placement *video.Placement) (*buffer.Buffer, error) {
		return v.table.reader.ReadObject(ctx, placement, v.layout, index, fetch.Priority{Background: true, Download: true, Source: v, Sequence: sequence})
	})
	if err != nil {
		return nil, fmt.Errorf("download: %w", err)
	}
	return object, nil
}
