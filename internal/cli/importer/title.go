package importer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
	"github.com/sovira/vodstore/internal/cli/importer/importplan"
	"github.com/sovira/vodstore/internal/cli/upload"
	"github.com/sovira/vodstore/internal/platform/digest"
)

const (
	// importRetryTimeout is how long an import waits for a cluster that is busy or unreachable.
	importRetryTimeout   = 6 * time.Hour
	importResumableBytes = 64 << 20
	changedVideoReason   = "its video was changed after an earlier import; pass --reimport and --replace to store it again"
)

// titleImport applies one entry of a plan. It decides by content, receipts and origins, never by names or clocks.
type titleImport struct {
	*importer
	applyFlags
	entry      *importplan.Entry
	title      *discovery.Title
	isReimport bool
	receipt    checkpoint.Receipt
	// stored is nil if the video does not exist, and previous if this source was never imported as it.
	stored   *api.Video
	previous *checkpoint.Receipt
	// others are the video's receipts for other sources.
	others []checkpoint.Receipt
}

func (i *importer) formatEndpoint() string { return i.S3.Endpoint.Scheme + "://" + i.S3.Endpoint.Host }

// newReceipt describes the import of entry, without the SHA256.
func (i *importer) newReceipt(entry *importplan.Entry) checkpoint.Receipt {
	receipt := checkpoint.Receipt{
		SourceURL: entry.Source + entry.Name, Endpoint: i.formatEndpoint(), EntryPath: entry.EntryPath,
		Fingerprint: entry.GetTitle().ComputeFingerprint(), PublicPatterns: fmt.Sprintf("%q", entry.Public),
	}
	for _, name := range entry.EntryNames {
		receipt.EntryURLs = append(receipt.EntryURLs, entry.Source+name)
	}
	for _, file := range entry.Files {
		if discovery.IsPlaylist(file.Name) {
			receipt.IsPackage = true
			receipt.PlaylistURLs = append(receipt.PlaylistURLs, entry.Source+discovery.TrimExtension(file.Name))
		}
		if key := discovery.FormatImportKey(file.Name); key != "" && (len(entry.Files) > 1 || file.Name != entry.Name) {
			receipt.MemberHashes = append(receipt.MemberHashes, checkpoint.HashURL(entry.Source+key))
		}
	}
	receipt.MemberHashes = slices.Compact(slices.Sorted(slices.Values(receipt.MemberHashes)))
	return receipt
}

func (i *importer) importTitle(ctx context.Context, flags applyFlags, entry *importplan.Entry, title *discovery.Title) (result importResult, err error) {
	t := &titleImport{importer: i, applyFlags: flags, entry: entry, title: title, isReimport: entry.Action == importplan.Reimport, receipt: i.newReceipt(entry)}
	if isRenamed(entry) {
		t.receipt.IsRenamed, t.receipt.Prefix = true, entry.Prefix
	}
	var lookupErr error
	if t.stored, lookupErr = t.getVideo(ctx, title.ID); lookupErr != nil && !client.HasStatus(lookupErr, http.StatusNotFound) {
		return result, lookupErr
	}
	list, err := i.workspace.receipts.List(title.ID)
	if err != nil {
		return result, err
	}
	previous, others := findReceipts(list, t.receipt)
	if previous != nil && t.receipt.EntryURLs == nil {
		t.receipt.EntryURLs = previous.EntryURLs
	}
	if t.stored != nil && previous != nil && previous.SHA256 == "" { // It records only a delete, which no longer applies.
		previous = nil
	}
	if !t.isReimport {
		t.previous, t.others = previous, others
	}
	if t.previous != nil && entry.EntryPath == "" && slices.ContainsFunc(entry.Files, func(file importplan.File) bool { return file.Path == t.previous.EntryPath }) {
		entry.EntryPath, t.receipt.EntryPath = t.previous.EntryPath, t.previous.EntryPath // A later import keeps what a plan has selected.
	}
	switch {
	case t.stored == nil && (t.previous != nil || slices.ContainsFunc(t.others, t.receipt.HasSameKey) || t.isDeletion(lookupErr)):
		return t.keepDeletion(ctx)
	case t.previous != nil && t.previous.Fingerprint == t.receipt.Fingerprint && t.previous.EntryPath == entry.EntryPath:
		if t.receipt.HasOrigin = t.previous.HasOrigin; t.previous.SHA256 != t.stored.SHA256 {
			return t.keepVideo(ctx, t.previous.SHA256)
		} else if defect, err := t.findDefect(ctx, nil); err != nil {
			return result, err
		} else if defect == "" {
			return t.keepVideo(ctx, t.previous.SHA256)
		}
	}
	if reason, err := t.checkOwners(ctx, nil); reason != "" || err != nil {
		return importResult{Status: statusOmitted, Reason: reason}, err
	}
	if t.DryRun {
		return t.predictResult()
	}
	return t.transferTitle(ctx)
}

func (i *importer) getVideo(ctx context.Context, id string) (*api.Video, error) {
	return fetchWhileBusy(ctx, i, id, func() (*api.Video, error) { return i.client.GetVideo(ctx, id) })
}

// isDeletion reports whether a lookup has failed because of a delete that this import must not undo.
func (t *titleImport) isDeletion(lookupErr error) bool {
	return command.WasDeleted(lookupErr) && !t.isReimport
}

// keepDeletion ends the import of a source whose video was deleted. The receipt outlasts the cluster's record of that.
func (t *titleImport) keepDeletion(ctx context.Context) (result importResult, err error) {
	if t.previous == nil && !t.DryRun {
		err = t.putReceipt("")
	} else if !t.DryRun && t.previous.SHA256 != "" && t.previous.Fingerprint == t.receipt.Fingerprint { // v0.7.0 wrote no origin.
		t.receipt.HasOrigin, t.receipt.PublicPatterns = t.previous.HasOrigin, t.previous.PublicPatterns
		if err = t.putOrigin(ctx); err == nil {
			err = t.putReceipt(t.previous.SHA256)
		}
	}
	return importResult{Status: statusOmitted, Reason: "a video with its ID was deleted; pass --reimport, or set its action to reimport in a plan, to store it again"}, err
}

// keepVideo ends the import of a source whose content is stored, or was stored before the video was changed.
func (t *titleImport) keepVideo(ctx context.Context, sourceSHA256 string) (importResult, error) {
	result := importResult{Status: statusSkipped, Result: upload.Result{Video: t.stored, Skipped: true}}
	if sourceSHA256 != t.stored.SHA256 {
		result = importResult{Status: statusOmitted, Reason: changedVideoReason}
		t.receipt.PublicPatterns = t.previous.PublicPatterns
	}
	if t.DryRun {
		return result, nil
	}
	// Without a receipt for this content, its upload may never have been acknowledged.
	if result.Skipped && (t.previous == nil || t.previous.SHA256 != sourceSHA256) {
		if err := t.retryWhileBusy(ctx, t.title.ID, func() error { return t.client.ConfirmVideo(ctx, t.stored) }); err != nil {
			return result, err
		}
	}
	if len(t.entry.Public) > 0 && (t.previous == nil || t.previous.PublicPatterns != t.receipt.PublicPatterns) {
		if err := t.retryWhileBusy(ctx, t.title.ID, func() error { return upload.PublishAfterSkip(ctx, t.client, t.stored, t.entry.Public) }); err != nil {
			return result, err
		}
	}
	if err := t.putOrigin(ctx); err != nil {
		return result, err
	}
	return result, t.putReceipt(sourceSHA256)
}

func (t *titleImport) putReceipt(sha256 string) error {
	if t.receipt.SHA256 = sha256; t.previous != nil && t.previous.ClusterID != "" {
		stored := t.receipt
		if stored.ClusterID, stored.PlaylistURLs = t.previous.ClusterID, nil; reflect.DeepEqual(stored, *t.previous) {
			return nil
		}
	}
	if err := t.indexMembers(); err != nil {
		return err
	}
	return t.workspace.receipts.Put(t.title.ID, t.receipt)
}

// predictResult cannot tell whether a source without a matching receipt has the stored content.
func (t *titleImport) predictResult() (importResult, error) {
	if t.stored == nil {
		return importResult{Status: statusNew}, nil
	}
	err := t.checkOwner()
	if err != nil && t.mayHaveStoredSize() {
		return importResult{Status: statusCompare, Reason: "if the content differs, it fails: " + err.Error()}, nil
	}
	return importResult{Status: statusCompare}, err
}

// mayHaveStoredSize allows for the headers of an archive.
func (t *titleImport) mayHaveStoredSize() bool {
	return t.title.GetSize() == t.stored.Size || t.title.GetSize() < t.stored.Size && t.title.Members[0].Path != ""
}

func (t *titleImport) transferTitle(ctx context.Context) (result importResult, err error) {
	directory, err := os.MkdirTemp(t.workspace.stagingDirectory, "")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(directory) // After a kill, the next run removes it.
	job, err := t.stageTitle(ctx, directory)
	if err != nil {
		return result, err
	}
	input, err := job.OpenSource()
	if err != nil {
		return result, err
	}
	defer input.Close() //nolint:errcheck // The file is only read.
	precondition := client.Precondition{IfAbsent: true, IfNotDeleted: !t.isReimport}
	if t.stored != nil {
		if result, err := t.compareWithStored(ctx, input); result.Status != "" || err != nil {
			return result, err
		}
		precondition = client.Precondition{IfVersion: t.stored.Version}
	}
	// The origin precedes the commit, so no kill leaves a video without it.
	if err := t.putOrigin(ctx); err != nil {
		return result, err
	}
	upload, uploadContext := &upload.Command{Public: t.entry.Public, ResumableBytes: importResumableBytes}, client.WithIdempotencyKey(ctx)
	if reason, err := t.checkSuperseded(ctx); reason != "" || err != nil {
		return importResult{Status: statusOmitted, Reason: reason}, err
	}
	err = t.retryWhileBusy(ctx, job.ID, func() (err error) {
		if result.Video, err = upload.SendSource(uploadContext, t.client, t.display, job, input, precondition); client.HasStatus(err, http.StatusPreconditionFailed) {
			if _, err := t.client.GetVideo(ctx, job.ID); t.isDeletion(err) {
				return err
			}
			// Another import may have stored the same content.
			if result.Video, err = t.client.FindIdentical(ctx, job.ID, input, input.Size); result.Video == nil && err == nil {
				err = fmt.Errorf("another client has written video %q meanwhile, and its change was kept", job.ID)
			} else if err == nil {
				err = t.client.ConfirmVideo(ctx, result.Video)
			}
		}
		return err
	})
	switch {
	case t.isDeletion(err):
		return t.keepDeletion(ctx)
	case err != nil:
		return result, err
	}
	if reason, err := t.undoAfterTakedown(ctx, result.Video); reason != "" || err != nil {
		return importResult{Status: statusOmitted, Reason: reason}, err
	}
	result.Status = statusUploaded
	return result, t.putReceipt(result.SHA256)
}

// compareWithStored ends the import with a status or an error, unless input may replace the stored video.
func (t *titleImport) compareWithStored(ctx context.Context, input *upload.Source) (result importResult, _ error) {
	sum, err := digest.Compute(ctx, input, input.Size)
	if err != nil {
		return result, err
	}
	switch sha256 := fmt.Sprintf("%x", sum); {
	case sha256 == t.stored.SHA256:
		defect, err := t.findDefect(ctx, input)
		if err != nil {
			return result, err
		} else if defect == "" {
			return t.keepVideo(ctx, sha256)
		} else if err := t.checkRepair(defect); err != nil {
			return result, err
		}
	case t.previous != nil && sha256 == t.previous.SHA256:
		return t.keepVideo(ctx, sha256)
	case t.checkOwner() != nil:
		return result, t.checkOwner()
	case t.previous != nil && t.previous.SHA256 != t.stored.SHA256:
		return importResult{Status: statusOmitted, Reason: changedVideoReason}, nil
	default:
		if err := t.checkReplacement(); err != nil {
			return result, err
		}
	}
	if result.Reason, err = t.checkEarlierHides(ctx); result.Reason != "" {
		result.Status = statusOmitted
	}
	return result, err
}

// findDefect takes the source if it is downloaded. Only a plan's entry or a reimport overrides the entry of the stored video.
func (t *titleImport) findDefect(ctx context.Context, input *upload.Source) (upload.Defect, error) {
	isDownloaded := input != nil
	if t.entry.EntryPath == "" && !t.isReimport {
		input = nil
	}
	return fetchWhileBusy(ctx, t.importer, t.title.ID, func() (upload.Defect, error) {
		return upload.FindDefect(ctx, t.client, t.stored, input, t.entry.EntryPath, isDownloaded)
	})
}

// checkRepair fails unless the flags allow storing the video's bytes again.
func (t *titleImport) checkRepair(defect upload.Defect) error {
	switch {
	case defect == upload.Unreadable && len(t.entry.Public) > 0 && !t.isReimport: // checkEarlierHides must read it.
		return fmt.Errorf("video %q has the same bytes, but %s: pass --reimport and --replace to store it again with --public", t.title.ID, defect)
	case !t.Replace:
		return fmt.Errorf("video %q has the same bytes, but %s: pass --replace to store it again", t.title.ID, defect)
	}
	return nil
}

// checkOwner fails if the stored video came from another source, even if it was edited since.
func (t *titleImport) checkOwner() error {
	for _, other := range t.others {
		if t.previous == nil || other.SHA256 == t.stored.SHA256 {
			return fmt.Errorf("the ID %q belongs to %s, whose video was kept: pass --keep-extension or edit a plan for another ID, or --reimport and --replace once that key is gone", t.title.ID, other.DescribeSource())
		}
	}
	return nil
}

func (t *titleImport) checkReplacement() error {
	switch {
	case !t.Replace && !t.completesRendition():
		return fmt.Errorf("video %q already exists with other content and was kept: pass --replace to replace it, or --prefix, --keep-extension or --mapping for another ID", t.title.ID)
	case !t.isReimport && (t.previous == nil || t.previous.Endpoint == ""): // A receipt of v0.6.0 does not identify its source.
		return fmt.Errorf("video %q was kept, because --work-dir has no record of its source: pass the --work-dir of its import, or --reimport and --replace to replace it", t.title.ID)
	}
	return nil
}

// completesRendition reports whether the title is the previous import, unchanged, below a multivariant playlist that was written later.
func (t *titleImport) completesRendition() bool {
	isRendition := func(url string) bool {
		return slices.Contains(t.receipt.PlaylistURLs, url) && !slices.Contains(t.receipt.EntryURLs, url)
	}
	if t.previous == nil || !slices.ContainsFunc(t.previous.EntryURLs, isRendition) {
		return false
	}
	earlier, listedAt := *t.title, discovery.ParseFingerprint(t.previous.Fingerprint).ModifiedAt
	earlier.Members = slices.DeleteFunc(slices.Clone(earlier.Members), func(member discovery.Member) bool {
		return member.IsLaterThan(listedAt) || canBecomeTitle(member.Name) && !t.previous.Contains(t.entry.Source+member.Name)
	})
	return earlier.ComputeFingerprint() == t.previous.Fingerprint
}

func (t *titleImport) checkEarlierHides(ctx context.Context) (reason string, _ error) {
	if t.isReimport {
		return "", nil
	}
	return fetchWhileBusy(ctx, t.importer, t.title.ID, func() (string, error) { return upload.CheckEarlierHides(ctx, t.client, t.title.ID, t.entry.Public) })
}

// fetchWhileBusy outlasts a peak of viewers, during which gateways refuse uploads with 503, and an outage.
func fetchWhileBusy[T any](ctx context.Context, i *importer, subject string, call func() (T, error)) (T, error) {
	return backoff.Retry(ctx, func() (T, error) {
		result, err := call()
		if err != nil && !client.IsTransient(err) && !errors.Is(err, client.ErrUnreachable) {
			err = backoff.Permanent(err)
		}
		return result, err
	}, backoff.WithMaxElapsedTime(importRetryTimeout), backoff.WithNotify(func(err error, _ time.Duration) {
		i.printRetry(fmt.Errorf("%s: %w", subject, err))
	}))
}

func (i *importer) retryWhileBusy(ctx context.Context, subject string, call func() error) error {
	_, err := fetchWhileBusy(ctx, i, subject, func() (any, error) { return nil, call() })
	return err
}
