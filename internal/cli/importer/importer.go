package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/importer/importplan"
	"github.com/sovira/vodstore/internal/cli/importer/lookupcache"
	"github.com/sovira/vodstore/internal/cli/s3bucket"
	"github.com/sovira/vodstore/internal/cli/upload"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const importProgressInterval = 10 * time.Second

// importer is one run of an import command.
type importer struct {
	*importFlags
	client *client.Client
	// bucket is the source of a derived plan. A saved plan uses only its connection.
	bucket    *s3bucket.Bucket
	workspace *importWorkspace
	display   *command.Progress
	plan      *importplan.Plan
	origins   lookupcache.Cache[originIndex]
	// isPlanWhole means that the plan has the entries of the other shards too.
	isPlanWhole bool
	// isPlanSaved means that another run has derived the plan.
	isPlanSaved bool
}

// startImporter takes an empty source for a saved plan. Runs with different purposes may share a source.
func startImporter(ctx context.Context, connection *client.Client, flags *importFlags, source, purpose string) (i *importer, err error) {
	i = &importer{importFlags: flags, client: connection, origins: lookupcache.New[originIndex]()}
	if i.bucket, err = s3bucket.Open(cmp.Or(source, "s3://plan"), flags.S3); err != nil {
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
	i.display, i.bucket.OnRetry = command.StartProgress(ctx, !flags.JSON), i.printRetry
	return i, nil
}

func (i *importer) close() {
	i.display.Stop()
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
	return command.PrintSummary(i.display.Stderr, report.counts[statusFailed], report.formatSummary())
}

// applyEntry reports the result of entry. It returns the errors that end the import.
func (i *importer) applyEntry(ctx context.Context, flags applyFlags, entry *importplan.Entry, report *importReport) (err error) {
	title, result := entry.GetTitle(), importResult{}
	switch entry.Action {
	case importplan.Import, importplan.Reimport:
		if result, err = i.importTitle(ctx, flags, entry, title); err != nil && (ctx.Err() != nil || command.IsBatchError(err)) {
			return err
		} else if err != nil {
			result = importResult{Status: statusFailed, Result: upload.Result{Error: err.Error()}}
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
		fmt.Fprintln(i.display.Stderr, "so far:", formatSummary())
	}
}

func (i *importer) printRetry(err error) {
	fmt.Fprintln(i.display.Stderr, command.EscapeControls("retrying "+err.Error()))
}
