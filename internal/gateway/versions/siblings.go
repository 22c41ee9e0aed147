package versions

import (
	"context"
	"errors"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// maxSiblingCount bounds the versions of another site whose local copy a Table remembers.
const maxSiblingCount = 1 << 17

// laterCopyTimeout exceeds the interval of the polls for removals.
const laterCopyTimeout = 2 * time.Second

var errSibling = errors.New("the version is stored under another name")

// openUnopened is OpenReference for a version that is not open under the name of reference. If another site has signed
// that name, it opens the local copy.
func (t *Table) openUnopened(ctx context.Context, reference video.Reference, now time.Time) (*Version, error) {
	if evicted, found := t.evicted.Peek(reference.Version); found {
		return t.reopenVersion(ctx, evicted)
	} else if !t.siblings.Contains(reference.Version) {
		version, err := t.load(ctx, reference, now, func(ctx context.Context) (*video.Placement, error) {
			placement, err := t.lookUpVersion(ctx, reference)
			if err == nil && placement.Version != reference.Version {
				return nil, errSibling
			}
			return placement, err
		})
		if err == nil && time.Since(version.lookedUpAt) > maxOpeningLookupAge { // The caller may have joined a slow load.
			err = t.CheckEvidence(ctx, version, takedown.MaxEvidenceAge)
		}
		if !errors.Is(err, errSibling) {
			return version, err
		}
	}
	local, found := t.siblings.Get(reference.Version)
	if !found {
		return nil, kv.ErrUnavailable
	}
	version, err := t.OpenReference(ctx, video.Reference{ID: reference.ID, Version: local}, now)
	if errors.Is(err, kv.ErrNotFound) { // It may be copied again, under a third name.
		t.siblings.Remove(reference.Version)
	}
	return version, err
}

// findLaterCopy returns the sibling that a mirror has stored since the removal of reference, or nil. The removal stands without a prompt answer.
func (t *Table) findLaterCopy(ctx context.Context, reference video.Reference) *video.Placement {
	if !t.Takedowns.IsCurrent(reference.ID, laterCopyTimeout) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, laterCopyTimeout)
	defer cancel()
	t.CatalogLookups.Inc()
	placement, err := t.catalog.GetVersion(ctx, reference)
	if err != nil || placement.Version == reference.Version {
		return nil
	}
	t.recordSibling(reference.Version, placement)
	return placement
}

// recordSibling takes the result of a lookup of signed. No chain of entries forms a cycle, because the newest one ends it.
func (t *Table) recordSibling(signed video.Version, placement *video.Placement) {
	if placement != nil && placement.Version != signed {
		t.siblings.Remove(placement.Version)
		t.siblings.Add(signed, placement.Version)
	}
}

func (t *Table) findOpenSibling(signed video.Version) *Version {
	local, found := t.siblings.Peek(signed)
	if !found {
		return nil
	}
	return t.FindOpen(local)
}
