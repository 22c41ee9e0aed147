package cli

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
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/receipts"
	"github.com/sovira/vodstore/internal/platform/digest"
)

const (
	// importRetryTimeout is how long an import waits for a cluster that is busy or unreachable.
	importRetryTimeout   = 6 * time.Hour
	importResumableBytes = 64 << 20
	changedVideoReason   = "its video was changed after an earlier import; pass --reimport and --replace to store it again"
)

// titleImport decides by content and receipts, never by clocks, what becomes of one title.
type titleImport struct {
	*importer
	title *discovery.Title
	// receipt describes this import, without the SHA256.
	receipt receipts.Receipt
	// stored is nil if the video does not exist, and previous if this source was never imported as it.
	stored   *api.Video
	previous *receipts.Receipt
	// others are the video's receipts for other sources.
	others []receipts.Receipt
	// publicRevision is that of the stored video's public files, or empty unless checkHiddenFiles has read them.
	publicRevision string
}

func (i *importer) newReceipt(title *discovery.Title) receipts.Receipt {
	receipt := receipts.Receipt{
		SourceURL: i.bucket.FormatURL(title.Name), Endpoint: i.S3.Endpoint.Scheme + "://" + i.S3.Endpoint.Host,
		Fingerprint: title.ComputeFingerprint(), PublicPatterns: fmt.Sprintf("%q", i.Public),
	}
	for _, name := range title.EntryNames {
		receipt.EntryURLs = append(receipt.EntryURLs, i.bucket.FormatURL(name))
	}
	if len(title.Members) != 1 || title.Members[0].Name != title.Name {
		receipt.MemberHashes = i.hashMembers(title.Members, canBecomeTitle)
	}
	return receipt
}

// hasReceipt disregards the receipts of v0.6.0 and earlier, which lack the playlists' names and may cover several titles.
// New patterns need the aliases, which also come from the playlists.
func (i *importer) hasReceipt(title *discovery.Title) bool {
	if i.Reimport {
		return false
	}
	list, _ := i.workspace.receipts.List(title.ID) // importTitle reports the error.
	expected := i.newReceipt(title)
	return slices.ContainsFunc(list, func(receipt receipts.Receipt) bool {
		return receipt.Endpoint != "" && receipt.HasSameListing(expected) && (len(i.Public) == 0 || receipt.PublicPatterns == expected.PublicPatterns)
	})
}

func (i *importer) importTitle(ctx context.Context, title *discovery.Title) (result importResult, err error) {
	if title.Err != nil {
		return result, title.Err
	}
	defer i.claims.lockID(title.ID)()
	t := &titleImport{importer: i, title: title, receipt: i.newReceipt(title)}
	var lookupErr error
	if t.stored, lookupErr = t.getVideo(ctx, title.ID); lookupErr != nil && !client.HasStatus(lookupErr, http.StatusNotFound) {
		return result, lookupErr
	}
	if !i.Reimport {
		if t.previous, t.others, err = i.workspace.findReceipts(title.ID, t.receipt); err != nil {
			return result, err
		} else if t.previous != nil && t.receipt.EntryURLs == nil {
			t.receipt.EntryURLs = t.previous.EntryURLs
		}
	}
	switch {
	case t.stored == nil && (t.previous != nil || slices.ContainsFunc(t.others, t.receipt.HasSameKey) || t.isDeletion(lookupErr)):
		return t.keepDeletion()
	case t.previous != nil && t.previous.Fingerprint == t.receipt.Fingerprint:
		return t.keepVideo(ctx, t.previous.SHA256)
	case t.stored == nil && !i.Reimport:
		if reason, err := t.checkOtherIDs(ctx); reason != "" || err != nil {
			return importResult{Status: statusOmitted, Reason: reason}, err
		}
	}
	if i.DryRun {
		return t.predictResult()
	}
	return t.transferTitle(ctx)
}

func (t *titleImport) getVideo(ctx context.Context, id string) (record *api.Video, err error) {
	err = t.retryWhileBusy(ctx, func() (err error) {
		record, err = t.client.GetVideo(ctx, id)
		return err
	})
	return record, err
}

// checkOtherIDs returns why the title is omitted, if storing it would undo a takedown or a change of another video.
func (t *titleImport) checkOtherIDs(ctx context.Context) (reason string, err error) {
	if reason, err = t.checkFormerPackages(ctx); reason != "" || err != nil || t.stored != nil || t.Reimport {
		return reason, err
	}
	return t.checkAliases(ctx)
}

// checkAliases returns why a new title is omitted, if it may have been imported under another ID and then deleted or changed.
func (t *titleImport) checkAliases(ctx context.Context) (reason string, _ error) {
	for name, id := range t.title.AliasIDs {
		list, err := t.workspace.receipts.List(id)
		if err != nil {
			return "", err
		}
		alias := t.receipt
		if alias.EntryURLs == nil { // A file matches only a receipt of v0.6.0, which has no entries.
			alias.EntryURLs = []string{alias.SourceURL}
		}
		alias.SourceURL = t.bucket.FormatURL(name)
		wasImported := slices.ContainsFunc(list, alias.HasSameKey)
		if !wasImported && slices.ContainsFunc(list, func(other receipts.Receipt) bool { return other.SHA256 != "" }) {
			continue // The video came from another key.
		}
		switch stored, err := t.getVideo(ctx, id); {
		case err != nil && !client.HasStatus(err, http.StatusNotFound):
			return "", err
		case err != nil && (wasImported || wasDeleted(err)):
			return fmt.Sprintf("video %q, in which an earlier import may have stored it, was deleted; pass --reimport or --mapping to store it", id), nil
		case wasImported && !slices.ContainsFunc(list, func(other receipts.Receipt) bool { return other.SHA256 == stored.SHA256 }):
			return fmt.Sprintf("it was imported as video %q, which was changed since; pass --reimport or --mapping to store it", id), nil
		case err == nil && len(t.title.Members) > 1:
			if reason, err := t.checkHiddenFiles(ctx, id); reason != "" || err != nil {
				return reason, err
			}
		}
	}
	return "", nil
}

// isDeletion reports whether a lookup has failed because of a delete that this import must not undo.
func (i *importer) isDeletion(lookupErr error) bool { return wasDeleted(lookupErr) && !i.Reimport }

// keepDeletion ends the import of a source whose video was deleted. The receipt outlasts the cluster's record of that.
func (t *titleImport) keepDeletion() (result importResult, err error) {
	if t.previous == nil && !t.DryRun {
		err = t.putReceipt("")
	} else if !t.DryRun && t.previous.Fingerprint == t.receipt.Fingerprint { // This completes a receipt of v0.6.0.
		t.receipt.PublicPatterns = t.previous.PublicPatterns
		err = t.putReceipt(t.previous.SHA256)
	}
	return importResult{Status: statusOmitted, Reason: "a video with its ID was deleted; pass --reimport to store it again"}, err
}

// keepVideo ends the import of a source whose content is stored, or was stored before the video was changed.
func (t *titleImport) keepVideo(ctx context.Context, sourceSHA256 string) (importResult, error) {
	result := importResult{Status: statusSkipped, transferResult: transferResult{Video: t.stored, Skipped: true}}
	if sourceSHA256 != t.stored.SHA256 {
		result = importResult{Status: statusOmitted, Reason: changedVideoReason}
		t.receipt.PublicPatterns = t.previous.PublicPatterns
	} else if t.Replace {
		t.claims.addClaim(t.title.ID)
	}
	if t.DryRun {
		return result, nil
	}
	// Without a receipt for this content, its upload may never have been acknowledged.
	if result.Skipped && (t.previous == nil || t.previous.SHA256 != sourceSHA256) {
		if err := t.retryWhileBusy(ctx, func() error { return t.client.ConfirmVideo(ctx, t.stored) }); err != nil {
			return result, err
		}
	}
	if len(t.Public) > 0 && (t.previous == nil || t.previous.PublicPatterns != t.receipt.PublicPatterns) {
		if err := t.publishSkippedTitle(ctx); err != nil {
			return result, err
		}
	}
	return result, t.putReceipt(sourceSHA256)
}

func (t *titleImport) putReceipt(sha256 string) error {
	if t.receipt.SHA256 = sha256; t.previous != nil && t.previous.ClusterID != "" {
		if t.receipt.ClusterID = t.previous.ClusterID; reflect.DeepEqual(t.receipt, *t.previous) {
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
	switch {
	case t.stored != nil:
		err := t.checkOwner()
		if err != nil && t.mayHaveStoredSize() {
			return importResult{Status: statusCompare, Reason: "if the content differs, it fails: " + err.Error()}, nil
		}
		return importResult{Status: statusCompare}, err
	case !t.claims.addClaim(t.title.ID):
		return importResult{}, newCollisionError(t.title.ID, "another key of this import")
	}
	return importResult{Status: statusNew}, nil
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
	job, err := t.stageTitle(ctx, t.title, directory)
	if err != nil {
		return result, err
	}
	input, err := job.openSource()
	if err != nil {
		return result, err
	}
	defer input.close() //nolint:errcheck // The file is only read.
	precondition := client.Precondition{IfAbsent: true, IfNotDeleted: !t.Reimport}
	if t.stored != nil {
		sum, err := digest.Compute(ctx, input, input.size)
		if err != nil {
			return result, err
		} else if sha256 := fmt.Sprintf("%x", sum); sha256 == t.stored.SHA256 || t.previous != nil && sha256 == t.previous.SHA256 {
			return t.keepVideo(ctx, sha256)
		} else if err := t.checkOwner(); err != nil {
			return result, err
		} else if t.previous != nil && t.previous.SHA256 != t.stored.SHA256 {
			return importResult{Status: statusOmitted, Reason: changedVideoReason}, nil
		} else if err := t.checkReplacement(); err != nil {
			return result, err
		} else if err := t.checkOldReceipt(ctx); err != nil {
			return result, err
		} else if reason, err := t.checkFormerPackages(ctx); reason != "" || err != nil {
			return importResult{Status: statusOmitted, Reason: reason}, err
		} else if reason, err := t.checkHiddenFiles(ctx, job.id); reason != "" || err != nil {
			return importResult{Status: statusOmitted, Reason: reason}, err
		}
		precondition = client.Precondition{IfVersion: t.stored.Version, IfPublicRevision: t.publicRevision}
	}
	upload := &UploadCommand{Public: t.Public, ResumableBytes: importResumableBytes}
	uploadContext, attemptCount, omissionReason := client.WithIdempotencyKey(ctx), 0, ""
	err = t.retryWhileBusy(ctx, func() (err error) {
		attemptCount++
		// Another run or a failed attempt may have stored the video, and a gateway of v0.6.0 ignores IfNotDeleted.
		current, err := t.client.GetVideo(ctx, job.id)
		if t.isDeletion(err) || err != nil && !client.HasStatus(err, http.StatusNotFound) {
			return err
		}
		// Hours may have passed since checkOtherIDs. If the video has changed, the upload resolves an earlier attempt or is refused.
		if isUnchanged := err != nil || t.stored != nil && current.Version == t.stored.Version; isUnchanged && attemptCount > 1 {
			if omissionReason, err = t.checkOtherIDs(ctx); omissionReason != "" || err != nil {
				return err
			}
		}
		if result.Video, err = upload.sendSource(uploadContext, t.client, t.display, job, input, precondition); client.HasStatus(err, http.StatusPreconditionFailed) {
			if _, err := t.client.GetVideo(ctx, job.id); t.isDeletion(err) {
				return err
			}
			// Another import may have stored the same content.
			if result.Video, err = t.client.FindIdentical(ctx, job.id, input, input.size); result.Video == nil && err == nil {
				err = fmt.Errorf("another client has written video %q meanwhile, and its change was kept", job.id)
			} else if err == nil {
				err = t.client.ConfirmVideo(ctx, result.Video)
			}
		}
		return err
	})
	switch {
	case t.isDeletion(err):
		return t.keepDeletion()
	case err != nil:
		return result, err
	case omissionReason != "":
		return importResult{Status: statusOmitted, Reason: omissionReason}, nil
	case t.Replace:
		t.claims.addClaim(job.id)
	}
	result.Status = statusUploaded
	return result, t.putReceipt(result.SHA256)
}

// checkOwner fails if the stored video came from another source, even if it was edited since.
func (t *titleImport) checkOwner() error {
	for _, other := range t.others {
		if t.previous == nil || other.SHA256 == t.stored.SHA256 {
			return newCollisionError(t.title.ID, other.DescribeSource())
		}
	}
	return nil
}

func (t *titleImport) checkReplacement() error {
	switch {
	case !t.Replace:
		return fmt.Errorf("video %q already exists with other content and was kept: pass --replace to replace it, or --prefix, --keep-extension or --mapping for another ID", t.title.ID)
	case t.previous == nil:
		if err := t.claims.requestExclusiveID(t.title); err != nil || t.Reimport {
			return err
		}
		return fmt.Errorf("video %q was kept, because --work-dir has no record of its source: pass the --work-dir of its import, or --reimport and --replace to replace it", t.title.ID)
	}
	return nil
}

// retryWhileBusy outlasts a peak of viewers, during which gateways refuse uploads with 503, and an outage.
func (t *titleImport) retryWhileBusy(ctx context.Context, call func() error) error {
	_, err := backoff.Retry(ctx, func() (any, error) {
		err := call()
		if err != nil && !client.IsTransient(err) && !errors.Is(err, client.ErrUnreachable) {
			err = backoff.Permanent(err)
		}
		return nil, err
	}, backoff.WithMaxElapsedTime(importRetryTimeout), backoff.WithNotify(func(err error, _ time.Duration) {
		t.printRetry(fmt.Errorf("%s: %w", t.title.ID, err))
	}))
	return err
}
