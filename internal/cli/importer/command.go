// Package importer implements `vodstore import`, which derives a plan from an S3 bucket and applies it.
package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/export"
	"github.com/sovira/vodstore/internal/cli/importer/importplan"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
	"github.com/sovira/vodstore/internal/cli/upload"
	"github.com/sovira/vodstore/internal/format/video"
)

// Command is `vodstore import` (journal/import-plan.md).
type Command struct {
	Plain importRunCommand   `cmd:"" name:"run" default:"withargs" help:"Derive a plan and apply it. This is the default: vodstore import s3://BUCKET/PREFIX"`
	Plan  importPlanCommand  `cmd:"" help:"Print the titles, IDs and files that an import would store, as JSON Lines."`
	Apply importApplyCommand `cmd:"" help:"Store the titles of a saved plan."`
}

// Help returns the examples of the command's help.
func (c *Command) Help() string {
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
	Parallel           int             `default:"8" help:"Number of concurrent titles."`
	ShardCount         uint64          `default:"1" help:"Number of processes that divide the import."`
	ShardIndex         uint64          `help:"The part of this process, from 0."`
	WorkDir            string          `type:"path" help:"Holds the plan, the titles in transfer and the record of what was imported. Default: in the user's cache directory."`
	S3                 s3bucket.Config `embed:"" group:"S3"`
	command.Connection `embed:""`
}

func (f *importFlags) Validate() error {
	return command.CheckWorkerFlags(f.Parallel, f.ShardIndex, f.ShardCount)
}

type applyFlags struct {
	DryRun  bool `help:"Print the report without storing anything. Of the objects, it reads only playlists and the start of ambiguous files."`
	Replace bool `help:"Replace a video whose source has changed."`
}

type importRunCommand struct {
	Planning PlanFlags   `embed:""`
	Applying applyFlags  `embed:""`
	Common   importFlags `embed:""`
}

func (c *importRunCommand) Run(ctx context.Context, connection *client.Client) error {
	run, err := startImporter(ctx, connection, &c.Common, c.Planning.Source, "")
	if err != nil {
		return err
	}
	defer run.close()
	if isExport, err := export.IsExport(ctx, run.bucket); err != nil && !errors.Is(err, s3bucket.ErrNoListing) { // A plan stores nothing of an export.
		return err
	} else if isExport {
		return c.restoreExport(ctx, run)
	} else if err := run.derivePlan(ctx, &c.Planning); err != nil {
		return err
	}
	return run.applyPlan(ctx, c.Applying)
}

func (c *importRunCommand) restoreExport(ctx context.Context, run *importer) error {
	if !reflect.DeepEqual(c.Planning, PlanFlags{Source: c.Planning.Source, Reimport: c.Planning.Reimport}) {
		return fmt.Errorf("%s is an export, whose records have the IDs and settings: pass no flag that selects or names titles", c.Planning.Source)
	}
	return (&export.Restore{
		Client: run.client, Bucket: run.bucket, Parallel: run.Parallel, ShardIndex: run.ShardIndex, ShardCount: run.ShardCount, WorkDirectory: run.workspace.stagingDirectory,
		IsDryRun: c.Applying.DryRun, IsJSON: run.JSON, Replaces: c.Applying.Replace, IncludesDeleted: c.Planning.Reimport,
	}).Run(ctx)
}

type importPlanCommand struct {
	Planning PlanFlags   `embed:""`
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
		_, err := video.ParsePublicFiles(upload.AddLiteralPatterns(entry.Public))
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
