package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/importplan"
	"github.com/sovira/vodstore/internal/cli/lookupcache"
	"github.com/sovira/vodstore/internal/cli/s3source"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const importProgressInterval = 10 * time.Second

// ImportCommand is `vodstore import` (journal/import-plan.md).
type ImportCommand struct {
	Plain importRunCommand   `cmd:"" name:"run" default:"withargs" help:"Derive a plan and apply it. This is the default: vodstore import s3://BUCKET/PREFIX"`
	Plan  importPlanCommand  `cmd:"" help:"Print the titles, IDs and files that an import would store, as JSON Lines."`
	Apply importApplyCommand `cmd:"" help:"Store the titles of a saved plan."`
}

// Help returns the examples of the command's help.
func (c *ImportCommand) Help() string {
	return `Prints the result, the S3 URL and the ID of each title and of each other key, separated by tabs. Run it again to resume.
'vodstore import run --help' lists the flags.

Examples:

	vodstore import s3://media/library --dry-run
	vodstore import s3://media/library > report.tsv
	vodstore import s3://media --mapping titles.csv
	vodstore import plan s3://media/library > plan.jsonl
	vodstore import apply plan.jsonl --shard-count 4 --shard-index 0`
}

// importFlags are the flags of both steps.
type importFlags struct {
	Parallel   int             `default:"8" help:"Number of concurrent titles."`
	ShardCount uint64          `default:"1" help:"Number of processes that divide the import."`
	ShardIndex uint64          `help:"The part of this process, from 0."`
	WorkDir    string          `type:"path" help:"Holds the plan, the titles in transfer and the record of what was imported. Default: in the user's cache directory."`
	S3         s3source.Config `embed:"" group:"S3"`
	Connection `embed:""`
}

func (f *importFlags) Validate() error {
	switch {
	case f.Parallel < 1:
		return fmt.Errorf("--parallel is %d, expected at least 1", f.Parallel)
	case f.ShardIndex >= f.ShardCount:
		return fmt.Errorf("--shard-index is %d, expected less than --shard-count, %d", f.ShardIndex, f.ShardCount)
	}
	return nil
}

type applyFlags struct {
	DryRun  bool `help:"Print the report without storing anything. Of the objects, it reads only playlists and the start of ambiguous files."`
	Replace bool `help:"Replace a video whose source has changed."`
}

type importRunCommand struct {
	Planning planFlags   `embed:""`
	Applying applyFlags  `embed:""`
	Common   importFlags `embed:""`
}

func (c *importRunCommand) Run(ctx context.Context, connection *client.Client) error {
	run, err := startImporter(ctx, connection, &c.Common, c.Planning.Source, "")
	if err != nil {
		return err
	}
	defer run.close()
	if err := run.derivePlan(ctx, &c.Planning); err != nil {
		return err
	}
	return run.applyPlan(ctx, c.Applying)
}

type importPlanCommand struct {
	Planning planFlags   `embed:""`
	Common   importFlags `embed:""`
}

func (c *importPlanCommand) Run(ctx context.Context, connection *client.Client) error {
	run, err := startImporter(ctx, connection, &c.Common, c.Planning.Source, "plan")
	if err != nil {
		return err
	}
	defer run.close()
	if err := run.derivePlan(ctx, &c.Planning); err != nil {
		return err
	}
	return run.printPlan(ctx)
}

type importApplyCommand struct {
	Path     string      `arg:"" name:"plan" type:"existingfile" help:"The output of 'vodstore import plan', or - for standard input."`
	Applying applyFlags  `embed:""`
	Common   importFlags `embed:""`
}

func (c *importApplyCommand) Run(ctx context.Context, connection *client.Client) (err error) {
	input := os.Stdin
	if c.Path != "-" {
		if input, err = os.Open(c.Path); err != nil {
			return err
		}
		defer input.Close()
	}
	run, err := startImporter(ctx, connection, &c.Common, "", "apply "+c.Path)
	if err != nil {
		return err
	}
	defer run.close()
	entryCount := 0
	err = run.plan.Load(ctx, input, func(entry *importplan.Entry) error {
		entryCount++
		_, err := video.ParsePublicFiles(addLiteralPatterns(entry.Public))
		return err
	})
	if err != nil {
		return fmt.Errorf("nothing was stored, because the plan %s is invalid: %w", filepath.Base(c.Path), err)
	} else if entryCount == 0 {
		return fmt.Errorf("the plan %s is empty", filepath.Base(c.Path))
	}
	run.isPlanWhole, run.isPlanSaved = true, true
	return run.applyPlan(ctx, c.Applying)
}

// importer is one run of an import command.
type importer struct {
	*importFlags
	client *client.Client
	// bucket is the source of a derived plan. A saved plan uses only its connection.
	bucket    *s3source.Bucket
	workspace *importWorkspace
	display   *progress
	plan      *importplan.Plan
	origins   lookupcache.Cache[originIndex]
	// isPlanWhole means that the plan has the entries of the other shards too.
	isPlanWhole bool
	// isPlanSaved means that other imports of its source may have run since it was derived.
	isPlanSaved bool
}

// startImporter takes an empty source for a saved plan. Runs with different purposes may share a source.
func startImporter(ctx context.Context, connection *client.Client, flags *importFlags, source, purpose string) (i *importer, err error) {
	i = &importer{importFlags: flags, client: connection, origins: lookupcache.New[originIndex]()}
	if i.bucket, err = s3source.Open(cmp.Or(source, "s3://plan"), flags.S3); err != nil {
		return nil, err
	}
	clusterID, err := connection.GetClusterID(ctx) // A wrong --gateway fails here, and not after importRetryTimeout.
	if err != nil {
		return nil, err
	}
	if i.workspace, err = openImportWorkspace(flags.WorkDir, i.formatWorkspaceName(purpose), clusterID); err != nil {
		return nil, err
	}
	if i.plan, err = importplan.Create(i.workspace.stagingDirectory); err != nil {
		i.workspace.close()
		return nil, err
	}
	i.display, i.bucket.OnRetry = startProgress(ctx, !flags.JSON), i.printRetry
	return i, nil
}

func (i *importer) close() {
	i.display.stop()
	_ = i.plan.Close() // Its file is removed with the staging directory.
	i.workspace.close()
}

// visitOwnEntries omits the entries of other shards.
func (i *importer) visitOwnEntries(ctx context.Context, visit func(*importplan.Entry) error) error {
	return i.plan.Visit(ctx, func(entry *importplan.Entry) error {
		if i.isPlanWhole && !entry.IsInShard(i.ShardIndex, i.ShardCount) {
			return nil
		}
		return visit(entry)
	})
}

// applyPlan continues after a title that fails.
func (i *importer) applyPlan(ctx context.Context, flags applyFlags) error {
	report := &importReport{display: i.display, isJSON: i.JSON, isDryRun: flags.DryRun, counts: map[importStatus]int{}}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(i.Parallel)
	go i.printProgress(groupContext, report.formatSummary)
	visitErr := i.visitOwnEntries(groupContext, func(entry *importplan.Entry) error {
		group.Go(func() error { return i.applyEntry(groupContext, flags, entry, report) })
		return nil
	})
	if err := cmp.Or(group.Wait(), visitErr); err != nil {
		return fmt.Errorf("stopped after %s: %w", report.formatSummary(), err)
	}
	return printSummary(i.display.stderr, report.counts[statusFailed], report.formatSummary())
}

// applyEntry reports the result of entry. It returns the errors that end the import.
func (i *importer) applyEntry(ctx context.Context, flags applyFlags, entry *importplan.Entry, report *importReport) (err error) {
	title, result := entry.GetTitle(), importResult{}
	switch entry.Action {
	case importplan.Import, importplan.Reimport:
		if result, err = i.importTitle(ctx, flags, entry, title); err != nil && (ctx.Err() != nil || isBatchError(err)) {
			return err
		} else if err != nil {
			result = importResult{Status: statusFailed, transferResult: transferResult{Error: err.Error()}}
		} else if result.Status != statusOmitted && result.Status != statusSkipped {
			result.Superseded = slices.Sorted(maps.Keys(entry.Supersedes))
		}
	case importplan.Omit:
		result.Status, result.Reason = statusOmitted, entry.Reason
	case importplan.Ignore:
		result.Status, result.Reason = statusIgnored, entry.Reason
	default:
		result.Status, result.Error = statusFailed, cmp.Or(entry.Reason, "its action is "+string(entry.Action))
	}
	result.ID, result.Path, result.KeyCount = entry.ID, entry.Source+entry.Name, len(title.Members)
	for _, name := range title.ListOtherNames() {
		result.Included = append(result.Included, entry.Source+name)
	}
	return report.addResult(result, title.GetSize())
}

func (i *importer) printProgress(ctx context.Context, formatSummary func() string) {
	for wait.Sleep(ctx, importProgressInterval) {
		fmt.Fprintln(i.display.stderr, "so far:", formatSummary())
	}
}

func (i *importer) printRetry(err error) {
	fmt.Fprintln(i.display.stderr, EscapeControls("retrying "+err.Error()))
}
