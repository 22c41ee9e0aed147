package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// These limits keep the transaction of an edit within etcd's 128 operations and 1.5 MiB.
	maxVersionsPerEdit = 40
	maxBytesPerEdit    = 1 << 20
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

// GetVersionPatterns is GetPublicPatterns with their revision.
func (c *Catalog) GetVersionPatterns(ctx context.Context, record *video.Record) (*VersionPatterns, error) {
	stored, err := c.getShard(record.ID).readPatterns(ctx, record.Reference())
	return &VersionPatterns{Record: record, Patterns: stored.patterns, stored: stored}, err
}

// EditPublicPatterns calls edit with the versions of id, the current one first, and stores the Patterns that
// it has replaced. After a conflict it calls edit again. The precondition, the current version's patterns and
// as many retained versions as fit are one transaction. Any other retained versions are changed before it.
func (c *Catalog) EditPublicPatterns(ctx context.Context, id string, precondition video.Precondition, edit func(context.Context, []VersionPatterns) error) error {
	return c.RunRepeatableWrite(ctx, id, func(ctx context.Context) error {
		editor := &patternEditor{Catalog: c, id: id, precondition: precondition, edit: edit}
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
}

// readVersionPatterns also returns the conditions that the current version and its patterns are unchanged.
// They cover the retained versions too, whose files become public only while they are current.
func (e *patternEditor) readVersionPatterns(ctx context.Context) (versions []VersionPatterns, conditions []clientv3.Cmp, err error) {
	shard := e.getShard(e.id)
	current, retained, err := shard.readVersions(ctx, e.id)
	if err != nil {
		return nil, nil, err
	} else if current.record == nil {
		return nil, nil, fmt.Errorf("video %q: %w", e.id, ErrNotFound)
	} else if err := e.precondition.Check(current.record); err != nil {
		return nil, nil, err
	}
	err = readForEach(ctx, shard, slices.Insert(retained, 0, *current.record), func(record video.Record) []string { return listPatternKeys(record.Reference()) },
		func(record video.Record, results [][]*mvccpb.KeyValue) error {
			stored, err := decodePatterns(results)
			versions = append(versions, VersionPatterns{Record: &record, Patterns: slices.Clone(stored.patterns), stored: stored})
			return err
		})
	if err != nil {
		return nil, nil, err
	}
	patternsKey := formatVersionKey(publicPrefix, current.record.Reference())
	return versions, []clientv3.Cmp{hasRevision(currentPrefix+e.id, current.revision), hasRevision(patternsKey, versions[0].stored.revision)}, nil
}

func (v *VersionPatterns) isChanged() bool { return !slices.Equal(v.Patterns, v.stored.patterns) }

// listEditedVersions ends with the retained versions that only need a new revision.
func listEditedVersions(versions []VersionPatterns) (edited []*VersionPatterns) {
	var unchanged []*VersionPatterns
	for index := range versions {
		version := &versions[index]
		if needsRevision := version.IsExplicit && version.GetRevision() == 0; version.isChanged() || needsRevision && index == 0 {
			edited = append(edited, version)
		} else if needsRevision {
			unchanged = append(unchanged, version)
		}
	}
	return append(edited, unchanged...)
}

func (e *patternEditor) runPass(ctx context.Context) error {
	versions, conditions, err := e.readVersionPatterns(ctx)
	if err == nil {
		err = e.edit(ctx, versions)
	}
	if err != nil {
		return err
	}
	next, byteCount := &change{conditions: conditions}, 0
	var included []*VersionPatterns
	for _, version := range listEditedVersions(versions) {
		if byteCount += len(encodeValue(version.Patterns)); version == &versions[0] || len(included) < maxVersionsPerEdit && byteCount <= maxBytesPerEdit {
			replacement := e.replacePatterns(&version.stored, version.Record, version.Patterns, e.needsNotices())
			next.conditions, next.operations = append(next.conditions, replacement.conditions...), append(next.operations, replacement.operations...)
			included = append(included, version)
			continue
		} else if !version.isChanged() { // A revision alone must not delay a hide by further transactions.
			continue
		}
		e.isPartlyApplied = true
		if err := e.SwapPublicPatterns(ctx, version.Record, version.stored.patterns, version.Patterns); err != nil {
			return err
		} else if stored, err := e.getShard(e.id).readPatterns(ctx, version.Record.Reference()); err != nil {
			return err
		} else if !slices.Equal(stored.patterns, version.Patterns) {
			return errEditConflict
		}
	}
	isRejected := false
	err = e.updateOnce(ctx, e.id, &Receipt{}, func(context.Context) (*change, error) {
		if isRejected {
			return nil, errEditConflict
		}
		isRejected = true
		return next, nil
	})
	for index := 0; index < len(included) && err == nil; index++ {
		err = e.writeMarkers(ctx, included[index].stored.newMarkerBatch(included[index].Record))
	}
	return err
}
