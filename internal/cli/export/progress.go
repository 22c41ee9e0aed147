package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
)

const (
	shardNameFormat    = "%d-of-%d"
	progressNameFormat = stateDirectory + shardNameFormat + ".json"
	// maxShardCount bounds the memory for a damaged name.
	maxShardCount = 1 << 16
)

// progress is the checkpoint of one shard. It follows the work that it covers, which can be repeated.
type progress struct {
	// ClusterID is empty if the exporter or the gateway ran v0.8.0.
	ClusterID string `json:"cluster_id,omitempty"`
	// Cursor is the position in the change log.
	Cursor string `json:"cursor"`
	// IsComparing means that the videos after ComparedID, and then all records, have yet to be compared.
	IsComparing bool   `json:"comparing,omitempty"`
	ComparedID  string `json:"compared_id,omitempty"`
	// Failures has the last error of each video that is not up to date.
	Failures map[string]string `json:"failures,omitempty"`
	// CaughtUpAt is a time before which every change, except those of Failures, was exported.
	CaughtUpAt time.Time `json:"caught_up_at,omitzero"`
}

func (p *progress) describe() string {
	if p.IsComparing {
		return fmt.Sprintf("comparing the videos after %q, %d failed", p.ComparedID, len(p.Failures))
	} else if p.CaughtUpAt.IsZero() {
		return fmt.Sprintf("copying the changes since its comparison, %d failed", len(p.Failures))
	}
	return fmt.Sprintf("has all changes until %s, %d failed", command.FormatTime(p.CaughtUpAt), len(p.Failures))
}

// progressFile is the object of a progress.
type progressFile struct {
	discovery.File
	shardIndex, shardCount int
}

// listProgressFiles omits the objects of other programs.
func (a archive) listProgressFiles(ctx context.Context) (files []progressFile, _ error) {
	for file, err := range a.ListFiles(ctx, stateDirectory, false) {
		if err != nil {
			return nil, err
		}
		parsed := progressFile{File: file}
		_, _ = fmt.Sscanf(file.Name, progressNameFormat, &parsed.shardIndex, &parsed.shardCount) // The comparison fails too.
		if file.Name == fmt.Sprintf(progressNameFormat, parsed.shardIndex, parsed.shardCount) && 0 <= parsed.shardIndex && parsed.shardIndex < parsed.shardCount && parsed.shardCount <= maxShardCount {
			files = append(files, parsed)
		}
	}
	return files, nil
}

// readShards returns the progress of each shard of one shard count, which is nil for a shard without a checkpoint.
func (a archive) readShards(ctx context.Context, files []progressFile, shardCount int) (shards []*progress, err error) {
	shards = make([]*progress, shardCount)
	for _, file := range files {
		if file.shardCount == shardCount && err == nil {
			shards[file.shardIndex], err = readJSON[progress](ctx, a, file.Name)
		}
	}
	return shards, err
}

// readLatestShards is readShards for the shard count of the newest checkpoint. Of equally new ones, that with more shards counts.
func (a archive) readLatestShards(ctx context.Context) ([]*progress, error) {
	files, err := a.listProgressFiles(ctx)
	if len(files) == 0 {
		return nil, err
	}
	latest := slices.MaxFunc(files, func(x, y progressFile) int {
		return cmp.Or(x.ModifiedAt.Compare(y.ModifiedAt), x.shardCount-y.shardCount)
	})
	return a.readShards(ctx, files, latest.shardCount)
}

// checkComplete fails unless all shards of the latest shard count have caught up once, and no video is known to be outdated.
func (a archive) checkComplete(ctx context.Context) error {
	shards, err := a.readLatestShards(ctx)
	if err != nil {
		return err
	} else if len(shards) == 0 || slices.ContainsFunc(shards, func(shard *progress) bool { return shard == nil || shard.CaughtUpAt.IsZero() }) {
		err = fmt.Errorf("the export %s may lack videos, because a shard has never caught up: vodstore mirror status names it", a.FormatURL(""))
	}
	return errors.Join(err, a.listFailures(ctx, shards))
}

// listFailures returns an error for each video that the export is known to lack, or to have in an outdated state.
func (a archive) listFailures(ctx context.Context, shards []*progress) error {
	conflicts, err := a.listConflicts(ctx)
	failures := []error{err}
	for _, id := range conflicts {
		failures = append(failures, fmt.Errorf("%s: a former owner of the export may have overwritten it; vodstore mirror copies it again", id))
	}
	for _, shard := range shards {
		if shard == nil {
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(shard.Failures)) {
			failures = append(failures, fmt.Errorf("%s: %s; it is missing or outdated in the export", id, shard.Failures[id]))
		}
	}
	return errors.Join(failures...)
}
