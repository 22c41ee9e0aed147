package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/s3source"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// importRetryTimeout is how long an import waits for a cluster that is busy or unreachable.
	importRetryTimeout     = 6 * time.Hour
	importProgressInterval = 10 * time.Second
	importResumableBytes   = 64 << 20
)

// ImportCommand is `vodstore import`.
type ImportCommand struct {
	Source        string          `arg:"" help:"s3://BUCKET/PREFIX, where PREFIX is a directory."`
	Prefix        string          `help:"Prefix of the IDs, which are derived from the keys."`
	KeepExtension bool            `help:"Keep a key's extension in its ID."`
	Parallel      int             `default:"8" help:"Number of concurrent titles."`
	ShardCount    uint64          `default:"1" help:"Number of processes that divide the import."`
	ShardIndex    uint64          `help:"The part of this process, from 0."`
	Replace       bool            `help:"Replace a video whose source was modified after it was stored."`
	Public        []string        `sep:"none" placeholder:"PATTERN" help:"Unreferenced files of packages that viewers may fetch. Repeatable."`
	WorkDir       string          `type:"path" help:"Holds the titles in transfer and the state for resuming. Default: in the user's cache directory."`
	S3            s3source.Config `embed:"" group:"S3"`
	Connection    `embed:""`
}

// Help returns the examples of the command's help.
func (c *ImportCommand) Help() string {
	return `Prints the result, the S3 URL and the ID of each title, separated by tabs. Run it again to resume.

Examples:

	vodstore import s3://media/library > report.tsv
	vodstore import --endpoint http://minio:9000 --shard-count 4 --shard-index 0 s3://media`
}

// Validate checks the flags.
func (c *ImportCommand) Validate() error {
	switch {
	case c.Parallel < 1:
		return fmt.Errorf("--parallel is %d, expected at least 1", c.Parallel)
	case c.ShardIndex >= c.ShardCount:
		return fmt.Errorf("--shard-index is %d, expected less than --shard-count, %d", c.ShardIndex, c.ShardCount)
	}
	_, err := video.ParsePublicFiles(c.Public)
	return err
}

// importer is one run of an ImportCommand (journal/s3-import.md).
type importer struct {
	*ImportCommand
	client  *client.Client
	bucket  *s3source.Bucket
	state   *importState
	display *progress
	totals  transferTotals
}

// Run imports the titles of this shard, and continues after one that fails.
func (c *ImportCommand) Run(ctx context.Context, connection *client.Client) (err error) {
	run := &importer{ImportCommand: c, client: connection}
	if run.bucket, err = s3source.Open(c.Source, c.S3); err != nil {
		return err
	}
	for _, err := range connection.ListVideos(ctx, client.ListOptions{Limit: 1}) {
		if err != nil { // A wrong --gateway fails here, and not after importRetryTimeout.
			return err
		}
	}
	if run.state, err = openImportState(c.WorkDir, fmt.Sprintln(c.S3.Endpoint, run.bucket.FormatURL(""), c.ShardIndex, c.ShardCount)); err != nil {
		return err
	}
	defer run.state.database.Close()
	run.display = startProgress(ctx, !c.JSON)
	defer run.display.stop()
	if err := run.importTitles(ctx); err != nil {
		return fmt.Errorf("stopped after %s: %w", run.totals.formatSummary(), err)
	}
	return printSummary(run.display.stderr, run.totals.failureCount, run.totals.formatSummary())
}

func (i *importer) importTitles(parent context.Context) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(i.Parallel)
	go func() {
		for wait.Sleep(ctx, importProgressInterval) {
			fmt.Fprintln(i.display.stderr, "so far:", i.totals.formatSummary())
		}
	}()
	var isFound atomic.Bool
	i.bucket.Walk(ctx, s3source.Visitor{
		IsPlaylist: hasPlaylistExtension,
		VisitTitle: func(title *s3source.Title) {
			location := i.bucket.FormatURL(title.Name)
			if !title.IsPackage() && !hasVideoExtension(title.Name) {
				printIgnored(i.display, location)
				return
			}
			isFound.Store(true)
			name := cmp.Or(strings.TrimSuffix(title.Name, "/"), path.Base(location))
			if id := video.DeriveID(i.Prefix, name, title.IsPackage() || i.KeepExtension); xxh3.HashString(id)%i.ShardCount == i.ShardIndex {
				group.Go(func() error {
					result, err := i.importTitle(ctx, id, title)
					result.ID, result.Path = id, location
					return i.totals.addResult(ctx, result, err, i.printImport)
				})
			}
		},
		VisitFailure: func(name string, err error) {
			isFound.Store(true)
			group.Go(func() error {
				return i.totals.addResult(ctx, transferResult{Path: i.bucket.FormatURL(name)}, err, i.printImport)
			})
		},
	})
	if err := cmp.Or(group.Wait(), parent.Err()); err != nil || isFound.Load() {
		return err
	}
	return fmt.Errorf("the directory %s contains no videos", i.bucket.FormatURL(""))
}

func (i *importer) importTitle(ctx context.Context, id string, title *s3source.Title) (result transferResult, err error) {
	if err := i.bucket.ListFiles(ctx, title); err != nil {
		return result, err
	}
	stored, err := retryWhileBusy(ctx, i.display, id, func() (*api.Video, error) { return i.client.GetVideo(ctx, id) })
	if err != nil && !client.HasStatus(err, http.StatusNotFound) {
		return result, err
	}
	location := i.bucket.FormatURL(title.Name)
	formatReceipt := func(record *api.Video) string {
		return fmt.Sprintf("%s %s %q", title.ComputeFingerprint(), record.SHA256, i.Public)
	}
	if stored != nil && i.state.hasReceipt(location, formatReceipt(stored)) {
		return transferResult{Video: stored, Skipped: true}, nil
	}
	upload := &UploadCommand{Public: i.Public, ResumableBytes: importResumableBytes}
	// The times and the precondition keep two keys with one ID from replacing each other.
	if i.Replace && stored != nil && !title.ModifiedAt.Before(stored.CreatedAt.Add(time.Second)) {
		upload.IfVersion = &stored.Version
	}
	result, err = i.transferTitle(ctx, id, title, upload)
	switch {
	case errors.Is(err, errAlreadyExists):
		err = fmt.Errorf("video %q already exists with other content and was kept: pass --replace if this source is newer, or --prefix or --keep-extension for another ID", id)
	case err == nil:
		if err := i.state.putReceipt(location, formatReceipt(result.Video)); err != nil {
			fmt.Fprintf(i.display.stderr, "warning: %s: a later run will download it again: %v\n", id, err)
		}
	}
	return result, err
}

// transferTitle stages a title on disk, so that it is verified before any of it is sent, and read from S3 only once.
func (i *importer) transferTitle(ctx context.Context, id string, title *s3source.Title, upload *UploadCommand) (transferResult, error) {
	directory, err := os.MkdirTemp(i.state.stagingDirectory, "")
	if err != nil {
		return transferResult{}, err
	}
	defer os.RemoveAll(directory) // After a kill, the next run removes it.
	job := uploadJob{id: id, path: filepath.Join(directory, "title")}
	var receivedBytes atomic.Int64
	updateBar, removeBar := i.display.addBar(id+" (download)", title.Size)
	err = i.bucket.Download(ctx, title, job.path, func(byteCount int64) { updateBar(receivedBytes.Add(byteCount)) })
	if removeBar(); err != nil {
		return transferResult{}, err
	}
	return retryWhileBusy(ctx, i.display, id, func() (transferResult, error) { return upload.upload(ctx, i.client, i.display, job) })
}

// retryWhileBusy outlasts a peak of viewers, during which gateways refuse uploads with 503.
func retryWhileBusy[T any](ctx context.Context, display *progress, id string, call func() (T, error)) (T, error) {
	return backoff.Retry(ctx, func() (T, error) {
		result, err := call()
		if err != nil && !client.HasStatus(err, http.StatusServiceUnavailable) && !errors.Is(err, client.ErrUnreachable) {
			err = backoff.Permanent(err)
		}
		return result, err
	}, backoff.WithMaxElapsedTime(importRetryTimeout), backoff.WithNotify(func(err error, _ time.Duration) {
		fmt.Fprintln(display.stderr, EscapeControls("retrying "+id+": "+err.Error()))
	}))
}

func (i *importer) printImport(result transferResult) error {
	if i.JSON {
		return json.NewEncoder(i.display.stdout).Encode(result)
	}
	status := "uploaded"
	if result.Error != "" {
		status = "failed"
		printFailure(i.display, result)
	} else if result.Skipped {
		status = "skipped"
	} else {
		printWarnings(i.display, result)
	}
	_, err := fmt.Fprintf(i.display.stdout, "%s\t%s\t%s\n", status, strings.ReplaceAll(EscapeControls(result.Path), "\n", `\n`), result.ID)
	return err
}
