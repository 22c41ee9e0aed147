package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
	"github.com/sovira/vodstore/internal/cli/standby"
)

// Command is `vodstore mirror`.
type Command struct {
	Copy   runCommand    `cmd:"" name:"run" default:"withargs" help:"Copy until the target has caught up. This is the default: vodstore mirror --to URL"`
	Status statusCommand `cmd:"" help:"Show how far the target is behind, and the videos that have failed."`
	Verify verifyCommand `cmd:"" help:"Read every exported video, and check its SHA-256."`
}

// Help returns the examples of the command's help.
func (c *Command) Help() string {
	return `'vodstore mirror run --help' lists the flags.

Examples:

	vodstore mirror --to https://site-b --to-token TOKEN --follow
	vodstore mirror --to s3://archive/library --follow
	vodstore mirror status --to s3://archive/library
	vodstore import s3://archive/library`
}

type targetFlags struct {
	To      string          `required:"" placeholder:"URL" help:"The gateways of another cluster, separated by commas, or s3://BUCKET or s3://BUCKET/PREFIX."`
	ToToken string          `placeholder:"TOKEN" help:"API token of the target cluster."`
	S3      s3bucket.Config `embed:"" group:"S3"`
}

func (f *targetFlags) openArchive() (archive, error) {
	bucket, err := s3bucket.Open(f.To, f.S3)
	if err == nil {
		bucket.OnRetry = func(err error) { fmt.Fprintln(os.Stderr, command.EscapeControls("retrying "+err.Error())) }
	}
	return archive{bucket}, err
}

// openExisting refuses a directory that is no export.
func (f *targetFlags) openExisting(ctx context.Context) (archive, error) {
	target, err := f.openArchive()
	if err != nil {
		return target, err
	}
	stored, err := target.readMarker(ctx)
	if err == nil && stored == nil {
		err = fmt.Errorf("%s is no export: it has no %s", f.To, discovery.ExportMarkerName)
	}
	return target, err
}

type workerFlags struct {
	Parallel   int    `default:"8" help:"Number of concurrent videos. A cluster gets up to 32 times as many small ones."`
	ShardCount uint64 `default:"1" help:"Number of processes that divide the videos."`
	ShardIndex uint64 `help:"The part of this process, from 0."`
	WorkDir    string `type:"path" help:"Holds the videos in transfer. Default: the temporary directory."`
}

func (f *workerFlags) Validate() error {
	return command.CheckWorkerFlags(f.Parallel, f.ShardIndex, f.ShardCount)
}

type runCommand struct {
	targetFlags `embed:""`
	workerFlags `embed:""`

	Follow             bool          `help:"Keep copying each change."`
	Retention          time.Duration `default:"168h" help:"How long the files of a deleted or replaced video stay in the bucket."`
	Compare            bool          `help:"Compare all videos again, instead of continuing from the last run."`
	TakeOver           bool          `help:"Continue the export of another cluster, which this one replaces, export to a directory that has objects, or make a cluster that has videos a standby."`
	Lease              time.Duration `placeholder:"DURATION" help:"How long the standby serves viewers while it gets no news of takedowns. Default: unchanged, at first 1h."`
	command.Connection `embed:""`
}

func (c *runCommand) Run(ctx context.Context, connection *client.Client) error {
	if c.Retention < 0 {
		return fmt.Errorf("--retention is %s, expected at least 0", c.Retention)
	} else if c.isCluster() {
		return c.mirrorToCluster(ctx, connection)
	}
	target, err := c.openArchive()
	if err != nil {
		return err
	}
	e := &exporter{runCommand: c, client: connection, archive: target, report: newReport(c.JSON)}
	if err := e.open(ctx); err != nil {
		return err
	} else if err := e.run(ctx); err != nil {
		return err
	}
	return e.report.finish(len(e.progress.Failures))
}

type statusCommand struct {
	targetFlags `embed:""`
	MaxLag      time.Duration `placeholder:"DURATION" help:"Fail if a shard has not caught up within this time."`
	JSON        bool          `help:"Print JSON."`
}

// Run fails if a video has failed.
func (c *statusCommand) Run(ctx context.Context) error {
	if c.isCluster() {
		connection, err := c.connectTarget()
		if err != nil {
			return err
		}
		return standby.PrintStatus(ctx, connection, &command.Connection{JSON: c.JSON}, c.MaxLag)
	}
	target, err := c.openExisting(ctx)
	if err != nil {
		return err
	}
	shards, err := target.readLatestShards(ctx)
	if err != nil {
		return err
	}
	failures := target.listFailures(ctx, shards)
	byShard := map[string]*progress{}
	var rows [][]any
	for index, stored := range shards {
		name := fmt.Sprintf(shardNameFormat, index, len(shards))
		if stored == nil {
			failures = errors.Join(failures, fmt.Errorf("shard %s has no checkpoint: run vodstore mirror with --shard-index %d", name, index))
			continue
		}
		byShard[name], rows = stored, append(rows, []any{name, stored.describe()})
		if c.MaxLag > 0 && time.Since(stored.CaughtUpAt) > c.MaxLag {
			failures = errors.Join(failures, fmt.Errorf("shard %s has not caught up within %s", name, c.MaxLag))
		}
	}
	if len(shards) == 0 {
		return errors.New("the export has no checkpoint yet")
	}
	return errors.Join(failures, (&command.Connection{JSON: c.JSON}).PrintResult(byShard, func(output command.Table) {
		output.AddRow("SHARD", "PROGRESS")
		for _, row := range rows {
			output.AddRow(row...)
		}
	}))
}

type verifyCommand struct {
	targetFlags `embed:""`
	workerFlags `embed:""`
	JSON        bool `help:"Print JSON."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if c.isCluster() {
		return errors.New("only an export can be verified this way: run vodstore mirror --compare, and vodstore verify on the standby")
	}
	target, err := c.openExisting(ctx)
	if err != nil {
		return err
	}
	foreign, err := target.newForeignRecords(ctx)
	if err != nil {
		return err
	}
	results := newReport(c.JSON)
	err = results.processVideos(ctx, target.listIDs(ctx, recordsDirectory), c.Parallel, func(ctx context.Context, id string) (outcome, error) {
		if !discovery.IsInShard(id, c.ShardIndex, c.ShardCount) {
			return "", nil
		}
		exported, err := target.readRecord(ctx, id)
		if foreign.addRecord(exported); err != nil {
			return outcomeFailed, err
		} else if exported == nil || !exported.DeletedAt.IsZero() {
			return "", nil
		}
		err = withStagingFile(c.WorkDir, func(source *os.File) error { return target.assembleSource(ctx, exported, source) })
		if errors.Is(err, errInvalidObject) || errors.Is(err, s3bucket.ErrNoSuchKey) {
			err = fmt.Errorf("%w; to copy it again, delete %s and run vodstore mirror --compare", err, target.FormatURL(formatRecordName(id)))
		}
		return outcomeVerified, err
	}, nil)
	if err == nil {
		err = c.readDeletions(ctx, target, results, foreign)
	}
	if err != nil {
		return err
	}
	return errors.Join(results.finish(results.counts[outcomeFailed]), foreign.checkAbsent(), target.checkComplete(ctx))
}

// readDeletions finds the deletions that a former owner has put in the place of a record.
func (c *verifyCommand) readDeletions(ctx context.Context, target archive, results *report, foreign *foreignRecords) error {
	return results.processVideos(ctx, target.listIDs(ctx, deletionsDirectory), c.Parallel, func(ctx context.Context, id string) (outcome, error) {
		if !discovery.IsInShard(id, c.ShardIndex, c.ShardCount) {
			return "", nil
		}
		exported, err := target.readDeletion(ctx, id)
		if err != nil {
			return outcomeFailed, err
		}
		foreign.addRecord(exported)
		return "", nil
	}, nil)
}
