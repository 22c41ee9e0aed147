package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// These limits keep the transaction of an edit within etcd's 1.5 MiB and 128 operations. Of nested
	// transactions, etcd adds up only the longest list of each level.
	versionsPerGroup   = 50
	maxVersionsPerEdit = versionsPerGroup * versionsPerGroup
	maxBytesPerEdit    = 1 << 20
	// maxConcurrentMarkerWrites bounds the versions of one edit whose markers are in flight.
	maxConcurrentMarkerWrites = 8
	// An edit starts again after a conflict until it has made minEditPassCount passes and callTimeout has passed.
	minEditPassCount = 5
)

var errEditConflict = fmt.Errorf("%w: concurrent writes keep changing the video or its public files", ErrUnavailable)

// VersionPatterns is a current or retained version with the patterns of its video.PublicFiles.
type VersionPatterns struct {
	Record   *video.Record
	Patterns []string
	// IsExplicit ends revision 0 even if Patterns are unchanged, so that a repeated upload publishes nothing.
	IsExplicit bool

	stored storedPatterns
}

// GetRevision returns a number that changes with the stored patterns, and is 0 while they are those of the upload.
func (v *VersionPatterns) GetRevision() int64 {
	revision := v.stored.getRevision()
	if revision == 0 && v.Record.Origin != (video.Version{}) {
		return -1 // A conversion copies patterns that may have been edited.
	}
	return revision
}

// GetCurrentPatterns returns the current version of id and its patterns, at one revision.
func (c *Catalog) GetCurrentPatterns(ctx context.Context, id string) (*video.Placement, *VersionPatterns, error) {
	expected, err := c.GetVideo(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	for {
		current, results, err := c.readCurrentVersion(ctx, id, listPatternReads(expected.Reference())...)
		if err != nil {
			return nil, nil, err
		} else if current.Version == expected.Version {
			stored, err := decodePatterns(results)
			return current, &VersionPatterns{Record: &current.Record, Patterns: stored.patterns, stored: stored}, err
		}
		expected = current
	}
}

// EditPublicPatterns calls edit with the versions of id, the current one first, and stores the Patterns that
// it has replaced. After a conflict it calls edit again. The precondition, the current version's patterns and
// as many retained versions as fit are one transaction. Any other retained versions are changed before it.
func (c *Catalog) EditPublicPatterns(ctx context.Context, id string, precondition video.Precondition, edit func(context.Context, []VersionPatterns) error) error {
	return c.HideFiles(ctx, id, precondition, nil, edit)
}

// HideFiles is EditPublicPatterns for an edit that hides the files of the patterns hidden. Those also apply to versions on lost nodes.
func (c *Catalog) HideFiles(ctx context.Context, id string, precondition video.Precondition, hidden []string, edit func(context.Context, []VersionPatterns) error) error {
	return c.editPatterns(ctx, id, precondition, video.Hiding{Patterns: hidden}, edit)
}

// RestrictFiles is EditPublicPatterns for an edit that sets the whole list. Versions on lost nodes keep only the files of the patterns allowed.
func (c *Catalog) RestrictFiles(ctx context.Context, id string, precondition video.Precondition, allowed []string, edit func(context.Context, []VersionPatterns) error) error {
	return c.editPatterns(ctx, id, precondition, video.Hiding{Patterns: video.TruncatePatterns(allowed), IsRestriction: true}, edit)
}

func (c *Catalog) editPatterns(ctx context.Context, id string, precondition video.Precondition, hiding video.Hiding, edit func(context.Context, []VersionPatterns) error) error {
	return c.RunRepeatableWrite(ctx, id, func(ctx context.Context) (err error) {
		editor := &patternEditor{Catalog: c, id: id, precondition: precondition, edit: edit}
		if (len(hiding.Patterns) > 0 || hiding.IsRestriction) && getHistory(ctx).incarnation > 0 {
			if editor.hiding, err = c.newAppliedHiding(ctx, rand.Uint64(), hiding.Patterns); err != nil {
				return err
			}
			editor.hiding.IsRestriction = hiding.IsRestriction && editor.hiding.Order != 0
		}
		for passCount, startedAt := 1, time.Now(); ; passCount++ {
			err := editor.runPass(ctx)
			if editor.isPartlyApplied && errors.Is(err, video.ErrPreconditionFailed) {
				return fmt.Errorf("%w: video %q was replaced after the public files of only some retained versions were changed", ErrUnavailable, id)
			} else if !errors.Is(err, errEditConflict) || passCount >= minEditPassCount && time.Since(startedAt) > callTimeout {
				return err
			}
		}
	})
}

type patternEditor struct {
	*Catalog
	id              string
	precondition    video.Precondition
	edit            func(context.Context, []VersionPatterns) error
	isPartlyApplied bool
	// hiding is stored if it has an Order.
	hiding video.Hiding
	// Each transaction requires that the current record has currentRevision, and that no patterns follow patternRevision.
	currentRevision, patternRevision int64
}

func (e *patternEditor) readVersionPatterns(ctx context.Context) (versions []VersionPatterns, err error) {
	shard := e.getShard(e.id)
	if _, e.patternRevision, err = shard.readCompleteWithRevision(ctx); err != nil {
		return nil, err
	}
	current, retained, err := shard.readVersions(ctx, e.id)
	if e.currentRevision = current.revision; err != nil {
		return nil, err
	} else if current.record == nil {
		return nil, fmt.Errorf("video %q: %w", e.id, ErrNotFound)
	} else if err := e.precondition.Check(current.record); err != nil {
		return nil, err
	}
	err = readForEach(ctx, shard, slices.Insert(retained, 0, *current.record), func(record video.Record) []string { return listPatternKeys(record.Reference()) },
		func(record video.Record, results [][]*mvccpb.KeyValue) error {
			stored, err := decodePatterns(results)
			versions = append(versions, VersionPatterns{Record: &record, Patterns: slices.Clone(stored.patterns), stored: stored})
			return err
		})
	return versions, err
}

// editBatch is the part of an edit that fits one transaction.
type editBatch struct {
	// operations has one for each version.
	operations []clientv3.Op
	byteCount  int
	markers    []MarkerBatch
}

// divideIntoBatches returns at least one batch. The first has the current version.
func (e *patternEditor) divideIntoBatches(versions []VersionPatterns) []editBatch {
	batches := []editBatch{{byteCount: len(encodeValue(e.hiding))}}
	for index, version := range versions {
		isChanged := !slices.Equal(version.Patterns, version.stored.patterns)
		isEdited := isChanged || version.IsExplicit && version.GetRevision() == 0
		// A restriction hides more than an edit that knows the files, so a rebuild must not apply it to this version.
		needsHigherOrder := e.hiding.IsRestriction && len(version.Patterns) > 0 && version.stored.order.Order < e.hiding.Order
		if !isEdited && !needsHigherOrder {
			continue
		}
		operations, recordKey := e.replacePatterns(&version.stored, version.Record, version.Patterns, isEdited && e.needsNotices()).operations, formatRecordKey(version.Record)
		byteCount := len(recordKey)
		for _, operation := range operations {
			byteCount += len(operation.KeyBytes()) + len(operation.ValueBytes())
		}
		if last := batches[len(batches)-1]; len(last.operations) == maxVersionsPerEdit || len(last.operations) > 0 && last.byteCount+byteCount > maxBytesPerEdit {
			batches = append(batches, editBatch{})
		}
		batch, isPresent := &batches[len(batches)-1], clientv3.Compare(clientv3.ModRevision(recordKey), ">", 0)
		batch.operations, batch.byteCount = append(batch.operations, clientv3.OpTxn([]clientv3.Cmp{isPresent}, operations, nil)), batch.byteCount+byteCount
		if isChanged || needsHigherOrder || index == 0 { // RunRepeatableWrite writes the markers of the other versions together.
			batch.markers = append(batch.markers, version.stored.newMarkerBatch(version.Record))
		}
	}
	return batches
}

func (e *patternEditor) runPass(ctx context.Context) error {
	versions, err := e.readVersionPatterns(ctx)
	if err == nil {
		err = e.edit(ctx, versions)
	}
	if err != nil {
		return err
	}
	if e.hiding.Order != 0 && !e.hiding.IsRestriction {
		e.hiding.UnaffectedHashes = hashUnchangedPatterns(versions)
	}
	getHistory(ctx).hasChangedVideo = slices.ContainsFunc(versions, func(version VersionPatterns) bool { return !slices.Equal(version.Patterns, version.stored.patterns) })
	for index, batch := range slices.Backward(e.divideIntoBatches(versions)) {
		if err := e.commitBatch(ctx, batch.operations, index == 0); err != nil {
			return err
		}
		writes, writeContext := errgroup.WithContext(ctx)
		writes.SetLimit(maxConcurrentMarkerWrites)
		for _, markers := range batch.markers {
			writes.Go(func() error { return e.writeMarkers(writeContext, markers) })
		}
		if err := writes.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// hashUnchangedPatterns returns the value of video.Hiding.UnaffectedHashes, with at most maxVersionsPerEdit entries.
func hashUnchangedPatterns(versions []VersionPatterns) (hashes []uint64) {
	for _, version := range versions {
		if len(hashes) < maxVersionsPerEdit && len(version.Patterns) > 0 && slices.Equal(version.Patterns, version.stored.patterns) {
			hashes = append(hashes, video.HashVersionPatterns(version.Record, version.Patterns))
		}
	}
	return hashes
}

// commitBatch stores the receipt if isLast is set.
func (e *patternEditor) commitBatch(ctx context.Context, operations []clientv3.Op, isLast bool) error {
	next := &change{conditions: []clientv3.Cmp{hasRevision(currentPrefix+e.id, e.currentRevision), hasNoWriteAfter(publicPrefix+e.id+"/", e.patternRevision)}}
	for group := range slices.Chunk(operations, versionsPerGroup) {
		next.operations = append(next.operations, clientv3.OpTxn(nil, group, nil))
	}
	wasSent := false
	prepareOnce := func(context.Context) (*change, error) {
		if wasSent {
			return nil, errEditConflict
		}
		wasSent = true
		return next, nil
	}
	if isLast && e.hiding.Order != 0 {
		next.operations = append(next.operations, clientv3.OpPut(formatHidingKey(e.id, &e.hiding), encodeValue(e.hiding)))
		if err := e.updateOnce(ctx, e.id, &Receipt{HidingID: &e.hiding.ID}, prepareOnce); err != nil {
			return err
		}
		return e.writeMarkers(ctx, newHidingBatch(e.id, &e.hiding))
	} else if isLast {
		return e.updateOnce(ctx, e.id, &Receipt{}, prepareOnce)
	}
	e.isPartlyApplied = true
	e.addPartialEffect(next, e.id, GetAttempt(ctx))
	err := e.getShard(e.id).update(ctx, prepareOnce)
	e.patternRevision = next.revision
	return err
}
