package versions

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// excessReadTimeout applies to a stream's read without a deadline. A gateway that relays the response waits 5 s longer.
const excessReadTimeout = time.Minute + readTimeout

func limitRead(ctx context.Context, priority fetch.Priority) (context.Context, context.CancelFunc) {
	if priority.Deadline.IsZero() {
		return context.WithTimeout(ctx, excessReadTimeout)
	}
	return context.WithDeadline(ctx, priority.Deadline.Add(readTimeout))
}

// ReadObject returns one verified object, which the caller must release.
func (t *Table) ReadObject(ctx context.Context, version *Version, index int, priority fetch.Priority) (*buffer.Buffer, error) {
	ctx, cancel := limitRead(ctx, priority)
	defer cancel()
	priority.Source = version
	object, err := readWithRefresh(ctx, t, version, func(placement *video.Placement) (*buffer.Buffer, error) {
		return t.reader.ReadObject(ctx, placement, version.Layout, index, priority)
	})
	if err != nil {
		return nil, fmt.Errorf("read object %d of video %q: %w", index, version.GetPlacement().ID, err)
	}
	return object, nil
}

// CopyBlock returns one verified block of an object, which the caller must release. After fetch.ErrUnavailable, ReadObject may succeed.
func (t *Table) CopyBlock(ctx context.Context, version *Version, index int, fragment uint8, priority fetch.Priority) (*buffer.Buffer, error) {
	ctx, cancel := limitRead(ctx, priority)
	defer cancel()
	priority.Source = version
	return t.reader.CopyBlock(ctx, version.GetPlacement(), version.Layout, index, fragment, priority)
}

// readWithRefresh repeats a read that found too few fragments for as long as the catalog has a
// newer placement, so no sequence of moves can fail it.
func readWithRefresh[T any](ctx context.Context, table *Table, version *Version, read func(*video.Placement) (T, error)) (T, error) {
	for {
		placement := version.GetPlacement()
		result, err := read(placement)
		if !errors.Is(err, fetch.ErrUnavailable) {
			return result, err
		}
		if refreshErr := table.reloadPlacement(ctx, version); errors.Is(refreshErr, kv.ErrNotFound) {
			return result, refreshErr
		}
		if version.GetPlacement() == placement {
			return result, err
		}
	}
}
