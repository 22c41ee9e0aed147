package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/s3source"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const importProgressInterval = 10 * time.Second

// ImportCommand is `vodstore import`.
type ImportCommand struct {
	Source        string          `arg:"" help:"s3://BUCKET/PREFIX, where PREFIX is a directory."`
	DryRun        bool            `help:"Print the report without storing anything. Of the objects, it reads only playlists and the start of those with an unknown extension."`
	Prefix        string          `xor:"prefix" help:"Prefix of the IDs, which are derived from the keys."`
	KeepExtension bool            `xor:"extension" help:"Keep a key's extension in its ID."`
	Parts         bool            `xor:"parts" help:"Combine the renditions, audio files, subtitles and images of each directory in one title."`
	Mapping       string          `xor:"prefix,extension,parts" type:"existingfile" placeholder:"FILE" help:"Import only what this CSV or TSV file lists in the columns key, id and optionally part."`
	Exclude       []string        `sep:"none" placeholder:"PATTERN" help:"Keys or directories to ignore, relative to the source. Repeatable."`
	Parallel      int             `default:"8" help:"Number of concurrent titles."`
	ShardCount    uint64          `default:"1" help:"Number of processes that divide the import."`
	ShardIndex    uint64          `help:"The part of this process, from 0."`
	Replace       bool            `help:"Replace a video whose source has changed."`
	Reimport      bool            `help:"Disregard earlier imports: store videos again that were deleted since, and with --replace those that were changed."`
	Public        []string        `sep:"none" placeholder:"PATTERN" help:"Unreferenced files of packages that viewers may fetch. Repeatable."`
	WorkDir       string          `type:"path" help:"Holds the titles in transfer and the record of what was imported. Default: in the user's cache directory."`
	S3            s3source.Config `embed:"" group:"S3"`
	Connection    `embed:""`
}

// Help returns the examples of the command's help.
func (c *ImportCommand) Help() string {
	return `Prints the result, the S3 URL and the ID of each title and of each other key, separated by tabs. Run it again to resume.

Examples:

	vodstore import s3://media/library --dry-run
	vodstore import s3://media/library > report.tsv
	vodstore import s3://media --mapping titles.csv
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
	if _, err := c.parseOptions(); err != nil {
		return err
	}
	return video.CheckNewPatterns(slices.Concat(c.Public, c.Exclude), nil)
}

func (c *ImportCommand) parseOptions() (options discovery.Options, err error) {
	options = discovery.Options{
		Prefix: c.Prefix, RootName: path.Base(c.Source), KeepExtension: c.KeepExtension, CombinesParts: c.Parts,
		ShardIndex: c.ShardIndex, ShardCount: c.ShardCount,
	}
	if options.Excluded, err = video.ParsePublicFiles(addLiteralPatterns(c.Exclude)); err != nil {
		return options, fmt.Errorf("--exclude has the syntax of --public: %w", err)
	}
	options.Public, err = video.ParsePublicFiles(addLiteralPatterns(c.Public))
	return options, err
}

// importer is one run of an ImportCommand (journal/s3-import.md).
type importer struct {
	*ImportCommand
	client    *client.Client
	bucket    *s3source.Bucket
	workspace *importWorkspace
	display   *progress
	report    importReport
	claims    *idClaims
}

// Run imports the titles of this shard, and continues after one that fails.
func (c *ImportCommand) Run(ctx context.Context, connection *client.Client) (err error) {
	run := &importer{ImportCommand: c, client: connection, claims: newIDClaims()}
	if run.bucket, err = s3source.Open(c.Source, c.S3); err != nil {
		return err
	}
	options, _ := c.parseOptions() // Validate has checked them.
	if options.Mapping, err = run.loadMapping(); err != nil {
		return fmt.Errorf("--mapping %s: %w", c.Mapping, err)
	}
	clusterID, err := connection.GetClusterID(ctx) // A wrong --gateway fails here, and not after importRetryTimeout.
	if err != nil {
		return err
	}
	if run.workspace, err = openImportWorkspace(c.WorkDir, run.formatWorkspaceName(c.ShardIndex), clusterID); err != nil {
		return err
	}
	defer run.workspace.database.Close()
	run.display = startProgress(ctx, !c.JSON)
	defer run.display.stop()
	run.bucket.OnRetry = run.printRetry
	run.report = importReport{display: run.display, isJSON: c.JSON, isDryRun: c.DryRun, counts: map[importStatus]int{}}
	if err := run.importTitles(ctx, options); err != nil {
		return fmt.Errorf("stopped after %s: %w", run.report.formatSummary(), err)
	} else if run.report.titleCount == 0 && (c.ShardCount == 1 || !run.hasObjects(ctx)) {
		return fmt.Errorf("the directory %s contains no videos", run.bucket.FormatURL(""))
	}
	return printSummary(run.display.stderr, run.report.counts[statusFailed], run.report.formatSummary())
}

func (i *importer) loadMapping() (*discovery.Mapping, error) {
	if i.Mapping == "" {
		return nil, nil
	}
	file, err := os.Open(i.Mapping)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return discovery.ParseMapping(file, i.bucket.ConvertKey)
}

// hasObjects tells a shard without titles from a wrong prefix.
func (i *importer) hasObjects(ctx context.Context) bool {
	for _, err := range i.bucket.ListFiles(ctx, "", false) {
		return err == nil
	}
	return false
}

func (i *importer) importTitles(ctx context.Context, options discovery.Options) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for wait.Sleep(ctx, importProgressInterval) {
			fmt.Fprintln(i.display.stderr, "so far:", i.report.formatSummary())
		}
	}()
	stopOnError := func(err error) {
		if err != nil {
			stop(err)
		}
	}
	var group errgroup.Group
	group.SetLimit(i.Parallel)
	startTitle := func(title *discovery.Title) {
		group.Go(func() error {
			stopOnError(i.processTitle(ctx, title))
			return nil
		})
	}
	options.IsKnown, options.VisitTitle = i.hasReceipt, startTitle
	options.VisitIgnored = func(name, reason string) { stopOnError(i.report.addIgnored(i.bucket.FormatURL(name), reason)) }
	discovery.Walk(ctx, i.bucket, options)
	if err := cmp.Or(group.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	deferred := i.claims.releaseDeferred()
	if len(deferred) > 0 && i.ShardCount > 1 && options.Mapping == nil {
		if i.claimIDsOfAllShards(ctx, options, deferred); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	for _, title := range deferred {
		startTitle(title)
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// claimIDsOfAllShards finds the other keys with the ID of a deferred title. A directory with playlists
// belongs to one shard as a whole, so show/ep1.m3u8 and show-ep1.mp4 can be in different ones.
func (i *importer) claimIDsOfAllShards(ctx context.Context, options discovery.Options, deferred []*discovery.Title) {
	nameByID := map[string]string{}
	for _, title := range deferred {
		nameByID[title.ID] = title.Name
	}
	options.ShardIndex, options.ShardCount, options.VisitIgnored = 0, 1, func(string, string) {}
	options.VisitTitle = func(title *discovery.Title) {
		if name, isDeferred := nameByID[title.ID]; title.ID == "" || isDeferred && name != title.Name {
			i.claims.addFailure(title)
		}
	}
	discovery.Walk(ctx, i.bucket, options)
}

// processTitle imports and reports a title. It returns the errors that end the import.
func (i *importer) processTitle(ctx context.Context, title *discovery.Title) error {
	result, err := i.importTitle(ctx, title)
	switch {
	case errors.Is(err, errDeferred):
		return nil
	case err != nil && (ctx.Err() != nil || isBatchError(err)):
		return err
	case err != nil:
		result = importResult{Status: statusFailed, transferResult: transferResult{Error: err.Error()}}
		i.claims.addFailure(title)
	}
	result.ID, result.Path, result.KeyCount = title.ID, i.bucket.FormatURL(title.Name), len(title.Members)
	for _, name := range title.ListOtherNames() {
		result.Included = append(result.Included, i.bucket.FormatURL(name))
	}
	return i.report.addTitle(result, title.GetSize())
}

func (i *importer) printRetry(err error) {
	fmt.Fprintln(i.display.stderr, EscapeControls("retrying "+err.Error()))
}
