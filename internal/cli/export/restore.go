package export

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
	"github.com/sovira/vodstore/internal/format/media"
)

const resumableBytes = 64 << 20

// Restore stores the videos of an export in a cluster.
type Restore struct {
	Client                 *client.Client
	Bucket                 *s3bucket.Bucket
	Parallel               int
	ShardIndex, ShardCount uint64
	WorkDirectory          string
	IsDryRun, IsJSON       bool
	// Replaces allows replacing other content. IncludesDeleted also stores the videos that the cluster or the export records as deleted.
	Replaces, IncludesDeleted bool
}

// IsExport reports whether `vodstore mirror` writes to bucket.
func IsExport(ctx context.Context, bucket *s3bucket.Bucket) (bool, error) {
	for file, err := range bucket.ListFiles(ctx, discovery.ExportMarkerName, false) {
		return file.Name == discovery.ExportMarkerName, err
	}
	return false, nil
}

// Run continues after a video that fails. It can be repeated.
func (r *Restore) Run(ctx context.Context) error {
	source, results := archive{r.Bucket}, newReport(r.IsJSON)
	foreign, err := source.newForeignRecords(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "restoring the export in %s; objects without a record are ignored\n", source.FormatURL(""))
	restoreAll := func(directory string, read func(context.Context, string) (*record, error)) error {
		return results.processVideos(ctx, source.listIDs(ctx, directory), r.Parallel, func(ctx context.Context, id string) (outcome, error) {
			if !discovery.IsInShard(id, r.ShardIndex, r.ShardCount) {
				return "", nil
			}
			exported, err := read(ctx, id)
			if foreign.addRecord(exported); err != nil {
				return outcomeFailed, err
			} else if exported == nil {
				return "", nil
			}
			return r.restoreVideo(ctx, exported)
		}, nil)
	}
	err = restoreAll(recordsDirectory, source.readRecord)
	if err == nil {
		err = restoreAll(deletionsDirectory, source.readDeletion)
	}
	if err != nil {
		return err
	}
	return errors.Join(results.finish(results.counts[outcomeFailed]), foreign.checkAbsent(), source.checkComplete(ctx))
}

func (r *Restore) uploadSource(ctx context.Context, exported *record, options client.UploadOptions) (stored *api.Video, err error) {
	err = withStagingFile(r.WorkDirectory, func(source *os.File) (err error) {
		if err := (archive{r.Bucket}).assembleSource(ctx, exported, source); err != nil {
			return err
		}
		if options.EntryPath = media.FindEntry(source, exported.Size, exported.Playlists); exported.Size < resumableBytes {
			stored, err = r.Client.Upload(ctx, exported.ID, source, exported.Size, options)
		} else {
			stored, err = r.Client.UploadResumable(ctx, exported.ID, source, exported.Size, client.ResumableOptions{UploadOptions: options})
		}
		return err
	})
	return stored, err
}
