package versions

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/download"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// downloadReadTimeout allows for the small share that downloads get of a saturated disk.
const downloadReadTimeout = 2 * time.Minute

// OpenForDownload is OpenPlacement for anything but playback. It does not share its manifest read,
// because a start must not wait for a read of a lower class.
func (t *Table) OpenForDownload(ctx context.Context, placement *video.Placement) (*Version, error) {
	if version, found := t.versions.GetIfPresent(placement.Version); found {
		version.updatePlacement(placement)
		return version, nil
	}
	return t.OpenUnshared(ctx, placement)
}

// OpenUnshared is OpenForDownload for a placement that no viewer's stream may use, such as one from the trash.
func (t *Table) OpenUnshared(ctx context.Context, placement *video.Placement) (*Version, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadReadTimeout)
	defer cancel()
	return t.readVersion(ctx, placement, fetch.Priority{Background: true, Download: true})
}

// NewDownloadSource returns one sequential reader of the version.
func (v *Version) NewDownloadSource() download.Source {
	readerID := rand.Uint32() | 1
	return download.Source{
		Manifest: v.Layout.Manifest, ReadsAhead: func() bool { return v.table.reader.UsesWindows(v.GetPlacement()) },
		Read: func(ctx context.Context, index, end int) (*buffer.Buffer, error) {
			return v.downloadObject(ctx, index, fetch.Sequence{ReaderID: readerID, End: end})
		},
	}
}

// downloadObject bypasses the cache.
func (v *Version) downloadObject(ctx context.Context, index int, sequence fetch.Sequence) (*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadReadTimeout)
	defer cancel()
	object, err := readWithRefresh(ctx, v.table, v, func(placement *video.Placement) (*buffer.Buffer, error) {
		return v.table.reader.ReadObject(ctx, placement, v.Layout, index, fetch.Priority{Background: true, Download: true, Source: v, Sequence: sequence})
	})
	if err != nil {
		return nil, fmt.Errorf("download: %w", err)
	}
	return object, nil
}
