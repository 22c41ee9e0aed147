package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// MaxTrashRetention keeps a deleted video well within the DeletionRetention of its markers.
const MaxTrashRetention = 60 * 24 * time.Hour

// TrashQuery selects the deleted videos of which it selects every delete. A zero field selects all.
type TrashQuery struct {
	// After is the FormatTrashCursor of the previous page's last record.
	After         string
	ID, TokenName string
	Since, Until  time.Time
}

func (q *TrashQuery) accepts(record *video.Record, now time.Time) bool {
	deletion := record.Deletion
	hasToken := q.TokenName == "" || deletion.Actor.TokenName == q.TokenName && deletion.OtherActor == video.Actor{}
	return !deletion.IsZero() && !record.ExpiresAt.Before(now) && hasToken && !deletion.DeletedAt.Before(q.Since) && (q.Until.IsZero() || deletion.GetLastTime().Before(q.Until))
}

// FormatTrashCursor returns the position of a record in the order of ListTrash.
func FormatTrashCursor(record *video.Record) string {
	return schema.FormatVersionKey("", record.Reference())
}

// ListTrash returns, for up to limit deletes that can be undone, the version that was current. Those of one ID are adjacent.
func (c *Catalog) ListTrash(ctx context.Context, query TrashQuery, limit int) ([]*video.Record, error) {
	keys, pending := kv.GetPrefixRange(schema.ReplacedPrefix), kv.GetPrefixRange(schema.PendingPrefix)
	if query.ID != "" {
		keys, pending = kv.GetPrefixRange(schema.ReplacedPrefix+query.ID+"/"), getPendingRange(query.ID)
	}
	keys.Start = max(keys.Start, schema.ReplacedPrefix+query.After+"\x00")
	pages, now, errPageFull := make([][]*video.Record, len(c.shards)), c.Now(), errors.New("page is full")
	err := c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		if keys.Start >= keys.End || query.ID != "" && shard != c.getShard(query.ID) {
			return nil
		}
		return shard.runPublishedRead(ctx, func(ctx context.Context) ([]kv.Range, error) {
			page := &pages[shard.Index]
			err := shard.ScanRange(ctx, keys, func(entry *mvccpb.KeyValue) error {
				record := &video.Record{}
				if err := schema.DecodeRecord(entry, record); err != nil || !query.accepts(record, now) {
					return err
				} else if *page = append(*page, record); len(*page) == limit {
					return errPageFull
				}
				return nil
			})
			if errors.Is(err, errPageFull) {
				err = nil
			}
			return []kv.Range{pending}, err
		})
	})
	listed := slices.SortedFunc(slices.Values(slices.Concat(pages...)), func(a, b *video.Record) int { return strings.Compare(FormatTrashCursor(a), FormatTrashCursor(b)) })
	return listed[:min(limit, len(listed))], err
}

// UndeleteVideo undoes the last delete of id, or that of publicVersion unless it is nil. It may return videostate.ErrIDInUse.
func (c *Catalog) UndeleteVideo(ctx context.Context, id string, publicVersion *video.Version) (*video.Placement, error) {
	restored, _, err := c.commitCurrentVersion(ctx, id, func(ctx context.Context) (*storedState, transition, error) {
		listed, err := c.getShard(id).readAllVersions(ctx, id)
		if err != nil {
			return nil, transition{}, err
		}
		reference := video.Reference{ID: id}
		for _, record := range slices.Backward(listed.Retained) {
			if listed.IsRestorable(record, c.Now()) && (publicVersion == nil || record.GetPublicVersion() == *publicVersion) {
				reference = record.Reference()
			}
		}
		action := videostate.Undelete{Version: reference.Version}
		if listed.Current != nil || reference.Version == (video.Version{}) {
			next, err := listed.prepareCommand(c.newCommand(ctx, action, video.Precondition{}))
			return listed, next, err
		}
		state, next, err := c.prepareRestore(ctx, reference, action, video.Precondition{})
		if next.change != nil {
			next.change.conditions = append(next.change.conditions, listed.areUnchanged()...)
		}
		return state, next, err
	})
	return restored, err
}

// EraseTrash destroys all versions of id that are in the trash. Unless expectedEntries is empty, it must have exactly the public
// versions that ListTrash would return.
func (c *Catalog) EraseTrash(ctx context.Context, id string, expectedEntries ...video.Version) (*Purge, error) {
	purge := &Purge{IsErasure: true}
	return purge, c.RunRepeatableWrite(ctx, id, func(ctx context.Context) error {
		return c.purgeOnce(ctx, id, purge, func(state *storedState) ([]*video.Record, error) {
			return state.selectRetained(purge.isSelected), checkTrashEntries(id, state.ListTrashEntries(c.Now()), expectedEntries)
		})
	})
}

// EraseTrashedVersion destroys the records of id in the trash that have publicVersion. The other versions of their video stay restorable.
func (c *Catalog) EraseTrashedVersion(ctx context.Context, id string, publicVersion video.Version) (*Purge, error) {
	purge := &Purge{IsErasure: true, PublicVersion: &publicVersion}
	return purge, c.RunRepeatableWrite(ctx, id, func(ctx context.Context) error {
		getHistory(ctx).requiresRange = true
		if _, err := c.applySteps(ctx, id, func(ctx context.Context) (*change, error) { return c.prepareEntryErasure(ctx, id, publicVersion) }); err != nil {
			return err
		}
		return c.purgeOnce(ctx, id, purge, func(state *storedState) ([]*video.Record, error) { return state.selectRetained(purge.isSelected), nil })
	})
}

// prepareEntryErasure returns nil once the trash can lose publicVersion. If that is an entry, the last version that it has
// replaced takes its role, or else the deny list takes its availability.
func (c *Catalog) prepareEntryErasure(ctx context.Context, id string, publicVersion video.Version) (*change, error) {
	state, err := c.getShard(id).readAllVersions(ctx, id)
	if err != nil {
		return nil, err
	}
	entries := state.ListTrashEntries(c.Now())
	index := slices.IndexFunc(entries, func(entry *video.Record) bool { return entry.GetPublicVersion() == publicVersion })
	if index < 0 {
		return nil, nil
	}
	entry := entries[index]
	successors := state.selectRetained(func(record *video.Record) bool {
		return state.IsTrashed(record) && record.Deletion.IsZero() && record.FirstCreatedAt.Equal(entry.FirstCreatedAt) && record.GetPublicVersion() != publicVersion
	})
	if len(successors) > 0 {
		next, err := state.prepareCommand(c.newCommand(ctx, videostate.ReplaceTrashEntry{Entry: entry.Version, Successor: successors[0].Version}, video.Precondition{}))
		return next.change, err
	} else if state.Current != nil || index > 0 {
		return nil, nil
	}
	return c.prepareDenyListEdit(ctx, state, func(list *video.DenyList) (bool, videostate.Operation) {
		previous := list.Uncopied.GetAvailability(c.Now(), state.GetLastOrder())
		held := video.HeldAvailability{Availability: previous.Intersect(entry.Availability), ExpiresAt: entry.ExpiresAt}
		list.Uncopied = video.UncopiedAvailability{Held: held, DeletionOrder: state.GetLastOrder()}
		return !held.Availability.Equal(previous), ""
	})
}

func checkTrashEntries(id string, entries []*video.Record, expected []video.Version) error {
	isListed, isExpected := map[video.Version]bool{}, map[video.Version]bool{}
	for _, entry := range entries {
		isListed[entry.GetPublicVersion()] = true
	}
	for _, version := range expected {
		isExpected[version] = true
	}
	if len(expected) > 0 && !maps.Equal(isListed, isExpected) {
		return fmt.Errorf("%w: the %d entries of video %q in the trash are not those of if_entry", video.ErrPreconditionFailed, len(isListed), id)
	}
	return nil
}

// listExpiredWith returns the replaced versions that were deleted together with one of expired, and that no undelete can restore.
func (s *shard) listExpiredWith(ctx context.Context, expired []*video.Record) ([]*video.Record, error) {
	hasEntryOf := func(records []*video.Record, record *video.Record) bool {
		return slices.ContainsFunc(records, func(entry *video.Record) bool {
			return !entry.Deletion.IsZero() && entry.FirstCreatedAt.Equal(record.FirstCreatedAt)
		})
	}
	if !slices.ContainsFunc(expired, func(record *video.Record) bool { return !record.Deletion.IsZero() }) {
		return nil, nil
	}
	state, err := s.readAllVersions(ctx, expired[0].ID)
	if err != nil {
		return nil, err
	}
	return state.selectRetained(func(record *video.Record) bool {
		return state.IsTrashed(record) && hasEntryOf(expired, record) && !hasEntryOf(state.Retained, record)
	}), nil
}
