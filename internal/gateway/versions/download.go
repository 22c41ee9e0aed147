package versions

import (
	"cmp"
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

// OpenForDownload is OpenPlacement for anything but playback. It shares no manifest read with streams,
// because a start must not wait for a read of a lower class.
func (t *Table) OpenForDownload(ctx context.Context, placement *video.Placement) (*Version, error) {
	if version, found := t.versions.GetIfPresent(placement.Version); found {
		version.updatePlacement(placement)
		return version, nil
	}
	return t.OpenUnshared(ctx, placement)
}

// OpenUnshared is OpenForDownload for a placement that no viewer's stream may use, such as one from the trash.
// Its callers share only the manifest.
func (t *Table) OpenUnshared(ctx context.Context, placement *video.Placement) (*Version, error) {
	owner, err := t.loadForDownload(ctx, placement)
	if err != nil {
		return nil, err
	}
	owner.usedAt.Store(time.Now().Unix())
	version := t.newVersion(placement)
	version.owner, version.Layout = owner, &fetch.Layout{Manifest: owner.Layout.Manifest, Offsets: owner.Layout.Offsets}
	return version, nil
}

// loadForDownload shares one read among concurrent callers. If the caller that started it gives up, another one repeats it.
func (t *Table) loadForDownload(ctx context.Context, placement *video.Placement) (*Version, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadReadTimeout)
	defer cancel()
	for {
		if owner, found := t.downloads.GetIfPresent(placement.Version); found {
			return owner, nil
		}
		select {
		case result := <-t.downloadLoads.DoChan(string(placement.Version[:]), func() (any, error) { return t.readForDownload(ctx, placement) }):
			if owner := result.Val.(*Version); owner != nil || result.Err != nil {
				return owner, result.Err
			}
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("read the manifest of video %q: %w", placement.ID, ctx.Err())
		}
	}
}

// readForDownload returns neither a version nor an error if ctx ends first.
func (t *Table) readForDownload(ctx context.Context, placement *video.Placement) (*Version, error) {
	if owner, found := t.downloads.GetIfPresent(placement.Version); found { // Another read has just ended.
		return owner, nil
	}
	owner, err := t.readVersion(ctx, placement, fetch.Priority{Background: true, Download: true})
	if err == nil {
		t.addVersionBytes(owner.memoryBytes, false)
		t.downloads.Set(placement.Version, owner)
	} else if ctx.Err() != nil {
		err = nil
	}
	return owner, err
}

// NewDownloadSource returns one sequential reader of the version.
func (v *Version) NewDownloadSource() download.Source {
	readerID := rand.Uint32() | 1
	return download.Source{
		Manifest: v.Layout.Manifest, HoldCount: &cmp.Or(v.owner, v).holdCount, ReadsAhead: func() bool { return v.table.reader.UsesWindows(v.GetPlacement()) },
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
