package importer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
	"github.com/sovira/vodstore/internal/cli/importer/importplan"
	"github.com/sovira/vodstore/internal/cli/upload"
	"github.com/sovira/vodstore/internal/format/video"
)

const completionAdvice = "run the command again later, or, if it is complete, pass --complete with its name or set its action in a plan to import"

// PlanFlags decide the content of a plan.
type PlanFlags struct {
	Source        string   `arg:"" help:"s3://BUCKET/PREFIX, where PREFIX is a directory."`
	Prefix        string   `xor:"prefix" help:"Prefix of the IDs, which are derived from the keys."`
	KeepExtension bool     `xor:"extension" help:"Keep a key's extension in its ID."`
	Parts         bool     `xor:"parts" help:"Combine the renditions, audio files, subtitles and images of each directory in one title."`
	Mapping       string   `xor:"prefix,extension,parts" type:"existingfile" placeholder:"FILE" help:"Import only what this CSV or TSV file lists in the columns key, id and optionally part."`
	Exclude       []string `sep:"none" placeholder:"PATTERN" help:"Keys or directories to ignore, relative to the source. Repeatable."`
	Complete      []string `sep:"none" placeholder:"PATTERN" help:"Keys or directories whose titles are complete, although they look like renditions or segments, or partly overwritten. Repeatable."`
	Public        []string `sep:"none" placeholder:"PATTERN" help:"Unreferenced files of packages that viewers may fetch. Repeatable."`
	Reimport      bool     `help:"Disregard earlier imports: store videos again that were deleted since, and with --replace those that were changed."`
}

func (f *PlanFlags) Validate() error {
	if _, err := f.parseOptions(); err != nil {
		return err
	}
	return video.CheckNewPatterns(slices.Concat(f.Public, f.Exclude, f.Complete), nil)
}

func (f *PlanFlags) parseOptions() (options discovery.Options, err error) {
	options = discovery.Options{Prefix: f.Prefix, RootName: path.Base(f.Source), KeepExtension: f.KeepExtension, CombinesParts: f.Parts, RequiresBothTracks: true}
	if options.Excluded, err = video.ParsePublicFiles(upload.AddLiteralPatterns(f.Exclude)); err != nil {
		return options, fmt.Errorf("--exclude has the syntax of --public: %w", err)
	} else if options.Complete, err = video.ParsePublicFiles(upload.AddLiteralPatterns(f.Complete)); err != nil {
		return options, fmt.Errorf("--complete has the syntax of --public: %w", err)
	}
	options.Public, err = video.ParsePublicFiles(upload.AddLiteralPatterns(f.Public))
	return options, err
}

// planner decides what an import stores. It changes neither the cluster nor the receipts.
type planner struct {
	*importer
	*PlanFlags
	owners            *ownerFinder
	titleCount        atomic.Int64
	hasListingFailure atomic.Bool
}

// derivePlan fills i.plan.
func (i *importer) derivePlan(ctx context.Context, flags *PlanFlags) (err error) {
	p := &planner{importer: i, PlanFlags: flags, owners: newOwnerFinder(i, i.bucket.FormatURL(""), idDeriver{flags.Prefix, path.Base(flags.Source), flags.KeepExtension})}
	options, _ := flags.parseOptions() // Validate has checked them.
	if options.Mapping, err = p.loadMapping(); err != nil {
		return fmt.Errorf("--mapping %s: %w", flags.Mapping, err)
	}
	// A reimport may replace a video of unknown origin, so it must see every key that has the video's ID.
	if i.isPlanWhole = flags.Reimport && options.Mapping == nil; !i.isPlanWhole {
		options.ShardIndex, options.ShardCount = i.ShardIndex, i.ShardCount
	}
	if err := p.addEntries(ctx, options); err != nil {
		return fmt.Errorf("stopped after planning %d titles: %w", p.titleCount.Load(), err)
	} else if p.titleCount.Load() == 0 && (options.ShardCount <= 1 || !p.hasObjects(ctx)) {
		return fmt.Errorf("the directory %s contains no videos", i.bucket.FormatURL(""))
	} else if flags.Reimport && options.Mapping == nil && p.hasListingFailure.Load() {
		fmt.Fprintln(i.display.Stderr, "warning: --reimport is not applied, because the source of a video may be in a directory that could not be listed")
		i.plan.DisableReimports()
	}
	return i.plan.ResolveCollisions(ctx, func(entry *importplan.Entry) bool {
		list, _ := i.workspace.receipts.List(entry.ID) // planTitle has reported the error.
		expected := i.newReceipt(entry)
		return slices.ContainsFunc(list, func(receipt checkpoint.Receipt) bool { return receipt.SHA256 != "" && receipt.HasSameKey(expected) })
	})
}

func (p *planner) loadMapping() (*discovery.Mapping, error) {
	if p.Mapping == "" {
		return nil, nil
	}
	file, err := os.Open(p.Mapping)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return discovery.ParseMapping(file, p.bucket.ConvertKey)
}

// hasObjects tells a shard without titles from a wrong prefix.
func (p *planner) hasObjects(ctx context.Context) bool {
	for _, err := range p.bucket.ListFiles(ctx, "", false) {
		return err == nil
	}
	return false
}

func (p *planner) addEntries(ctx context.Context, options discovery.Options) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go p.printProgress(ctx, func() string { return fmt.Sprintf("%d titles planned", p.titleCount.Load()) })
	stopOnError := func(err error) {
		if err != nil {
			stop(err)
		}
	}
	var group errgroup.Group
	group.SetLimit(p.Parallel)
	options.VisitTitle = func(title *discovery.Title) {
		group.Go(func() error {
			stopOnError(p.addTitle(ctx, title))
			return nil
		})
	}
	options.VisitIgnored = func(name, reason string) {
		entry := p.newEntry(&discovery.Title{Name: name})
		entry.Action, entry.Reason, entry.Prefix, entry.Public = importplan.Ignore, reason, "", nil
		stopOnError(p.plan.Add(entry))
	}
	options.IsKnown = p.hasSameListing
	options.WasImported = func(title *discovery.Title) bool {
		wasImported, err := p.owners.wasImported(ctx, p.newEntry(title))
		stopOnError(err)
		return wasImported
	}
	discovery.Walk(ctx, p.bucket, options)
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

func (p *planner) newEntry(title *discovery.Title) *importplan.Entry {
	entry := importplan.NewEntry(p.bucket.FormatURL(""), title)
	if entry.Prefix = p.Prefix; len(title.Members) > 0 {
		entry.Public = p.Public
	}
	return entry
}

// hasSameListing reports whether a receipt has exactly this title. That of v0.6.0 has no endpoint, and may cover several.
func (p *planner) hasSameListing(title *discovery.Title) bool {
	list, _ := p.owners.listReceipts(title.ID) // planTitle reports the error.
	expected := p.newReceipt(p.newEntry(title))
	return !p.Reimport && slices.ContainsFunc(list, func(receipt checkpoint.Receipt) bool {
		return receipt.Endpoint != "" && receipt.HasSameListing(expected)
	})
}

// addTitle returns the errors that end the import.
func (p *planner) addTitle(ctx context.Context, title *discovery.Title) error {
	entry, err := p.newEntry(title), title.Err
	if p.Reimport {
		entry.Action = importplan.Reimport
	}
	if err == nil && p.Mapping == "" {
		err = p.planTitle(ctx, entry, title)
	}
	if err == nil && entry.Action.IsStoring() && title.CheckOverwrite != nil {
		err = p.planReplacement(ctx, entry, title)
	}
	if err != nil && (ctx.Err() != nil || command.IsBatchError(err)) {
		return err
	} else if err != nil {
		entry.Action, entry.Reason = importplan.Fail, err.Error()
	}
	if p.titleCount.Add(1); title.ID == "" {
		p.hasListingFailure.Store(true)
	}
	return p.plan.Add(entry)
}

// planTitle changes the action of a title that may be incomplete or has files of another video.
func (p *planner) planTitle(ctx context.Context, entry *importplan.Entry, title *discovery.Title) error {
	previous, err := p.owners.findPreviousImport(entry)
	if previous != nil && entry.EntryNames == nil { // The walk has not read its playlists.
		for _, url := range previous.EntryURLs {
			entry.EntryNames = append(entry.EntryNames, strings.TrimPrefix(url, entry.Source))
		}
	}
	if err != nil || previous != nil && (previous.Fingerprint == title.ComputeFingerprint() || previous.Endpoint == "") {
		return err
	}
	var refused *refusal
	if !p.Reimport {
		if refused, err = p.owners.checkTitle(ctx, entry, title, previous); err != nil {
			return err
		}
	}
	if refused == nil && previous == nil && title.CheckComplete != nil {
		if err := title.CheckComplete(ctx); errors.Is(err, discovery.ErrMayBeIncomplete) {
			refused = newReview("%s: %s", err, completionAdvice)
		} else if err != nil {
			return err
		}
	}
	if refused == nil {
		return nil
	} else if previous == nil {
		// Such a title is only compared with its video, or omitted because of that video's delete.
		if state, err := p.owners.getState(ctx, entry.ID); err != nil || !p.Reimport && (state.video != nil || state.wasDeleted) {
			return err
		}
	}
	entry.Action, entry.Reason = refused.action, refused.reason
	return nil
}

// planReplacement asks for a review of a title whose video exists, if a writer may have overwritten only some of its files.
func (p *planner) planReplacement(ctx context.Context, entry *importplan.Entry, title *discovery.Title) error {
	list, err := p.owners.listReceipts(entry.ID)
	previous, _ := findReceipts(list, p.newReceipt(entry))
	if err != nil || previous == nil && !p.Reimport {
		return err
	}
	var earlier discovery.Fingerprint
	var importedKeyCount int
	if previous != nil {
		earlier, importedKeyCount = discovery.ParseFingerprint(previous.Fingerprint), len(previous.MemberHashes)
	}
	if earlier.Digest == discovery.ParseFingerprint(title.ComputeFingerprint()).Digest {
		return nil
	}
	state, err := p.owners.getState(ctx, entry.ID)
	if err != nil || state.video == nil || !p.Reimport && previous.SHA256 != state.video.SHA256 { // Nothing will be replaced.
		return err
	} else if previous == nil {
		earlier.ModifiedAt = state.video.CreatedAt
	}
	err = title.CheckOverwrite(ctx, earlier.ModifiedAt, importedKeyCount, func(key string) bool { return previous == nil || previous.Contains(entry.Source+key) })
	if errors.Is(err, discovery.ErrMayBeMixed) {
		entry.Action, entry.Reason = importplan.Review, fmt.Sprintf("%s: %s", err, completionAdvice)
		return nil
	}
	return err
}

// printPlan fails after its output if the plan lacks a directory, but not for a title that needs a review.
func (i *importer) printPlan(ctx context.Context) error {
	output, counts := bufio.NewWriter(os.Stdout), map[importplan.Action]int{}
	var size int64
	unlistedCount := 0
	err := i.visitOwnEntries(ctx, func(entry *importplan.Entry) error {
		switch counts[entry.Action]++; entry.Action {
		case importplan.Import, importplan.Reimport:
			size += entry.GetTitle().GetSize()
		case importplan.Review, importplan.Fail:
			upload.PrintReason(i.display, string(entry.Action), entry.Source+entry.Name, entry.Reason)
			if entry.ID == "" {
				unlistedCount++
			}
		}
		return importplan.WriteEntry(output, entry)
	})
	if err = cmp.Or(err, output.Flush()); err != nil {
		return err
	}
	return command.PrintSummary(i.display.Stderr, unlistedCount, fmt.Sprintf("plan: %d to import or compare (%s), %d to review, %d failed, %d omitted, %d ignored",
		counts[importplan.Import]+counts[importplan.Reimport], command.FormatBytes(size), counts[importplan.Review], counts[importplan.Fail], counts[importplan.Omit], counts[importplan.Ignore]))
}
