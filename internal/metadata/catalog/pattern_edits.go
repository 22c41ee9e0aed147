package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// These limits keep the transaction of an edit within etcd's 1.5 MiB and 128 operations. Of nested
	// transactions, etcd adds up only the longest list of each level.
	versionsPerGroup   = 50
	maxVersionsPerEdit = versionsPerGroup * versionsPerGroup
	maxBytesPerEdit    = 1400 << 10
	// noticeBytes is the size of a purge event in the change log.
	noticeBytes = 56
	// maxConcurrentMarkerWrites bounds the versions of one edit whose markers are in flight.
	maxConcurrentMarkerWrites = 8
	// An edit starts again after a conflict until it has made minEditPassCount passes and CallTimeout has passed.
	minEditPassCount = 5
)

// ErrEditTooLarge means that an edit, which has had no effect, does not fit one transaction.
var ErrEditTooLarge = errors.New("the change of public files is too large for one transaction")

var errEditConflict = fmt.Errorf("%w: concurrent writes keep changing the video or its public files", kv.ErrUnavailable)

// VersionPatterns is a current or retained version with the patterns of its video.PublicFiles.
type VersionPatterns struct {
	Record   *video.Record
	Patterns []string
	// IsExplicit ends revision 0 even if Patterns are unchanged, so that a repeated upload publishes nothing.
	IsExplicit bool

	stored storedPatterns
}

// IsEdited reports whether the stored patterns may differ from those of the upload.
func (v *VersionPatterns) IsEdited() bool {
	return v.stored.getRevision() != 0 || v.Record.Origin != (video.Version{}) // A conversion copied patterns that may have been edited.
}

// MayRecordHides is IsEdited without the copies of other versions, of which most were never edited.
func (v *VersionPatterns) MayRecordHides() bool {
	return v.stored.getRevision() != 0 && v.Record.Origin == (video.Version{})
}

// GetRevision returns a number that changes with the stored patterns and the deny list. It is 0 only if neither was ever edited.
func (v *VersionPatterns) GetRevision() int64 {
	revision := v.stored.getRevision() + v.stored.denyList.Sequence
	if revision == 0 && v.IsEdited() {
		return -1
	}
	return revision
}

// GetDenyList returns the stored list of the video. Its Sequence is 0 if there is none.
func (v *VersionPatterns) GetDenyList() *video.DenyList { return &v.stored.denyList }

// FileEdit is all that decides which files of a video are public. An edit replaces Patterns of Versions and changes DenyList.
type FileEdit struct {
	// Versions starts with the current version.
	Versions []VersionPatterns
	DenyList video.DenyList
	// CanExtendDenyList means that all nodes read the list. Otherwise a hide must change the patterns of each version.
	CanExtendDenyList bool

	rewritesDenyList bool
	// mayLackVersions means that the commit has only denyListConditions, so that an upload may precede it.
	mayLackVersions    bool
	denyListConditions []clientv3.Cmp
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

// EditPublicPatterns is EditFiles without the deny list.
func (c *Catalog) EditPublicPatterns(ctx context.Context, id string, precondition video.Precondition, edit func(context.Context, []VersionPatterns) error) error {
	return c.EditFiles(ctx, id, precondition, func(ctx context.Context, files *FileEdit) error {
		files.CanExtendDenyList = false
		return edit(ctx, files.Versions)
	})
}

// EditFiles calls edit, and stores its changes in one transaction or returns ErrEditTooLarge. After a conflict it calls edit again.
func (c *Catalog) EditFiles(ctx context.Context, id string, precondition video.Precondition, edit func(context.Context, *FileEdit) error) error {
	return c.runFileEdit(ctx, id, edit, func(ctx context.Context, _ bool) (*FileEdit, []clientv3.Cmp, error) {
		return c.readFileEdit(ctx, id, precondition)
	})
}

// HideFiles is EditFiles for an edit that only extends the deny list. Without a precondition, it also applies to a video
// in the trash, and no upload can make it fail.
func (c *Catalog) HideFiles(ctx context.Context, id string, precondition video.Precondition, edit func(context.Context, *FileEdit) error) error {
	if precondition != (video.Precondition{}) {
		return c.EditFiles(ctx, id, precondition, edit)
	}
	return c.runFileEdit(ctx, id, edit, func(ctx context.Context, followsConflict bool) (*FileEdit, []clientv3.Cmp, error) {
		files, conditions, err := c.ReadFiles(ctx, id)
		if err == nil && followsConflict && files.CanExtendDenyList {
			conditions, files.mayLackVersions = files.denyListConditions, true
		}
		return files, conditions, err
	})
}

func (c *Catalog) runFileEdit(ctx context.Context, id string, edit func(context.Context, *FileEdit) error, read func(ctx context.Context, followsConflict bool) (*FileEdit, []clientv3.Cmp, error)) error {
	return c.RunRepeatableWrite(ctx, id, func(ctx context.Context) error {
		getHistory(ctx).requiresHideRange = true
		for passCount, startedAt := 1, time.Now(); ; passCount++ {
			files, conditions, err := read(ctx, passCount > 1)
			if err == nil {
				err = edit(ctx, files)
			}
			if err == nil {
				err = c.commitFileEdit(ctx, id, files, conditions)
			}
			if !errors.Is(err, errEditConflict) || passCount >= minEditPassCount && time.Since(startedAt) > kv.CallTimeout {
				return err
			}
		}
	})
}

// readFileEdit is ReadFiles for a video with a current version.
func (c *Catalog) readFileEdit(ctx context.Context, id string, precondition video.Precondition) (*FileEdit, []clientv3.Cmp, error) {
	files, conditions, err := c.ReadFiles(ctx, id)
	if err != nil {
		return nil, nil, err
	} else if !files.Versions[0].Record.ExpiresAt.IsZero() {
		return nil, nil, fmt.Errorf("video %q: %w", id, kv.ErrNotFound)
	}
	return files, conditions, precondition.Check(files.Versions[0].Record)
}

// ReadFiles also returns the conditions that the current version, all patterns and the deny list are unchanged.
// The last entry of the trash takes the place of an absent current version.
func (c *Catalog) ReadFiles(ctx context.Context, id string) (files *FileEdit, conditions []clientv3.Cmp, err error) {
	shard, files := c.getShard(id), &FileEdit{}
	results, revision, err := shard.readCompleteWithRevision(ctx, clientv3.OpGet(formatDenyListKey(id)))
	if err != nil {
		return nil, nil, err
	}
	listRevision, err := schema.DecodeOptionalValue(results[0], &files.DenyList)
	if err != nil {
		return nil, nil, err
	}
	state, err := shard.readAllVersions(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	first := state.Current
	if entries := state.ListTrashEntries(c.Now()); first == nil && len(entries) > 0 {
		first = entries[0]
	}
	if first == nil {
		return nil, nil, fmt.Errorf("video %q: %w", id, kv.ErrNotFound)
	} else if files.CanExtendDenyList, err = c.isUpgradeComplete(ctx); err != nil {
		return nil, nil, err
	}
	records := slices.Insert(state.selectRetained(func(record *video.Record) bool { return record != first }), 0, first)
	err = readForEach(ctx, shard, records, func(record *video.Record) []string { return listPatternKeys(record.Reference()) },
		func(record *video.Record, results [][]*mvccpb.KeyValue) error {
			stored, err := decodePatterns(results)
			stored.denyList = files.DenyList
			files.Versions = append(files.Versions, VersionPatterns{Record: record, Patterns: slices.Clone(stored.patterns), stored: stored})
			return err
		})
	if files.DenyList.Sequence == 0 {
		files.DenyList.IsIncomplete = slices.ContainsFunc(files.Versions, func(version VersionPatterns) bool { return version.IsEdited() })
	}
	files.denyListConditions = []clientv3.Cmp{kv.HasRevision(formatDenyListKey(id), listRevision), kv.HasRevision(schema.DeletionPrefix+id, state.deletionRevision)}
	return files, append(state.areUnchanged(), kv.HasNoWriteAfter(schema.PublicPrefix+id+"/", revision)), err
}

// changesDenyList creates a list with the first edit, even an empty one, so that later hides are known to be on it.
func (e *FileEdit) changesDenyList(changesPatterns bool) bool {
	if stored := e.Versions[0].GetDenyList(); stored.Sequence > 0 {
		return e.rewritesDenyList || !e.DenyList.HasSameContent(stored)
	}
	return e.CanExtendDenyList && (changesPatterns || len(e.DenyList.Entries) > 0)
}

// prepareFileEdit returns the change, and the markers that the change does not send in full to the homes of their version.
func (c *Catalog) prepareFileEdit(ctx context.Context, id string, files *FileEdit) (next *change, laterBatches []MarkerBatch, err error) {
	current := files.Versions[0].Record
	next = &change{markers: MarkerBatch{VideoID: id, Homes: current.Homes[:]}}
	var operations []clientv3.Op // one for each version
	var batches []MarkerBatch
	hasPatterns, byteCount := false, 0
	for _, version := range files.Versions {
		if hasPatterns = hasPatterns || len(version.stored.patterns) > 0; slices.Equal(version.Patterns, version.stored.patterns) && (!version.IsExplicit || version.IsEdited()) {
			continue
		}
		writes, recordKey := c.replacePatterns(&version.stored, version.Record, version.Patterns, c.needsNotices()).operations, schema.FormatRecordKey(version.Record)
		operations = append(operations, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(recordKey), ">", 0)}, writes, nil))
		batch := version.stored.newMarkerBatch(version.Record)
		if batches, byteCount = append(batches, batch), byteCount+len(recordKey)+countOperationBytes(writes)+noticeBytes; version.Record != current {
			laterBatches = append(laterBatches, batch)
		}
		next.markers.Markers = append(next.markers.Markers, newPatternMarkers(version.Record.Reference(), version.stored.patterns, version.stored.order)...)
	}
	// The list's marker follows theirs: a publish has copied the entries that it removes into the patterns of the retained versions.
	if files.changesDenyList(len(operations) > 0) {
		list := c.replaceDenyList(id, &files.DenyList, getHistory(ctx).incarnation, current, c.needsNotices() && (hasPatterns || files.mayLackVersions) && len(operations) == 0)
		next.operations, next.markers.Markers = list.operations, append(next.markers.Markers, list.markers.Markers...)
	}
	if byteCount += countOperationBytes(next.operations); len(next.markers.Markers) > 0 { // v0.7.0 may have committed the record without its marker.
		next.markers.Markers = append(next.markers.Markers, NewRecordMarker(current))
	}
	if byteCount+len(schema.EncodeValue(next.markers)) > maxBytesPerEdit { // A marker without its long patterns hides all files of its version.
		laterBatches, next.markers.Markers = batches, slices.DeleteFunc(next.markers.Markers, hasLongPatterns)
	}
	if byteCount += len(schema.EncodeValue(next.markers)); byteCount > maxBytesPerEdit || len(operations) > maxVersionsPerEdit {
		return nil, nil, fmt.Errorf("%w: it has %d bytes in %d versions of video %q, expected at most %d in %d: purge its retained versions first",
			ErrEditTooLarge, byteCount, len(operations), id, maxBytesPerEdit, maxVersionsPerEdit)
	}
	for group := range slices.Chunk(operations, versionsPerGroup) {
		next.operations = append(next.operations, clientv3.OpTxn(nil, group, nil))
	}
	return next, laterBatches, nil
}

func countOperationBytes(operations []clientv3.Op) (byteCount int) {
	for _, operation := range operations {
		byteCount += len(operation.KeyBytes()) + len(operation.ValueBytes())
	}
	return byteCount
}

// prepareFileChange is prepareFileEdit with conditions and the entry of the change log.
func (c *Catalog) prepareFileChange(ctx context.Context, id string, files *FileEdit, conditions []clientv3.Cmp) (next *change, laterBatches []MarkerBatch, err error) {
	if next, laterBatches, err = c.prepareFileEdit(ctx, id, files); err != nil {
		return nil, nil, err
	}
	if next.conditions = conditions; len(next.operations) > 0 {
		next.changes = []videostate.Change{videostate.NewChange(id, videostate.OperationPublicFiles, files.Versions[0].Record, getActor(ctx), c.Now())}
		next.changes[0].AddNotices(next.markers.Markers)
	}
	return next, laterBatches, nil
}

func (c *Catalog) commitFileEdit(ctx context.Context, id string, files *FileEdit, conditions []clientv3.Cmp) (err error) {
	if stored := files.Versions[0].GetDenyList(); len(stored.Entries) > 0 && files.DenyList.HasSameContent(stored) {
		if files.rewritesDenyList, err = c.getShard(id).isMirrored(ctx); err != nil {
			return err
		}
	}
	next, laterBatches, err := c.prepareFileChange(ctx, id, files, conditions)
	if err != nil {
		return err
	}
	wasSent := false
	err = c.updateOnce(ctx, id, &Receipt{IsFileEdit: true}, func(context.Context) (*change, error) {
		if wasSent {
			return nil, errEditConflict
		}
		wasSent = true
		return next, nil
	})
	if err != nil || len(laterBatches) == 0 {
		return err
	} else if err := c.getShard(id).publishWrites(ctx, id); err != nil {
		return err
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrentMarkerWrites)
	for _, batch := range laterBatches {
		writes.Go(func() error { return c.writeMarkers(ctx, batch) })
	}
	return writes.Wait()
}
