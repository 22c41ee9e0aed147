package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// ErrUpgradeIncomplete refuses a request that a node of v0.7.0 could not honour.
var ErrUpgradeIncomplete = errors.New("a registered node still runs v0.7.0: finish the upgrade, or remove that node")

// lifecycleFormatLevel is that from which all nodes read a video.Lifecycle and a video.DenyList, and write the change log.
const lifecycleFormatLevel = 5

// isUpgradeComplete reads the registry unless a NodeWatcher has seen the level, because that may not have run yet.
func (c *Catalog) isUpgradeComplete(ctx context.Context) (bool, error) {
	if c.GetFormatLevel() >= lifecycleFormatLevel {
		return true, nil
	}
	nodes, err := c.ListNodes(ctx)
	return cluster.GetLowestFormatLevel(nodes) >= lifecycleFormatLevel, err
}

// CheckUpgradeComplete returns ErrUpgradeIncomplete while the cluster lacks availability periods, the trash and the change log.
func (c *Catalog) CheckUpgradeComplete(ctx context.Context) error {
	if isComplete, err := c.isUpgradeComplete(ctx); err != nil || isComplete {
		return err
	}
	return ErrUpgradeIncomplete
}

type actorContextKey struct{}

// WithActor returns a context whose writes the change log and the trash attribute to actor.
func WithActor(ctx context.Context, actor video.Actor) context.Context {
	return context.WithValue(ctx, actorContextKey{}, actor)
}

func getActor(ctx context.Context) video.Actor {
	actor, _ := ctx.Value(actorContextKey{}).(video.Actor)
	return actor
}

// storedState is a videostate.State as it was read at one revision.
type storedState struct {
	videostate.State
	currentRevision, deletionRevision int64
	records                           map[video.Version]*mvccpb.KeyValue
	extras                            []*mvccpb.KeyValue
}

func listStateReads(id string) []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(schema.CurrentPrefix + id), clientv3.OpGet(schema.DeletionPrefix + id)}
}

// readState reads those retained versions that it is given.
func (s *shard) readState(ctx context.Context, id string, versions ...video.Version) (*storedState, error) {
	reads := listStateReads(id)
	for _, version := range versions {
		reads = append(reads, listVersionReads(video.Reference{ID: id, Version: version})...)
	}
	return s.readStateKeys(ctx, id, reads...)
}

// listVersionReads returns what a version adds to listStateReads.
func listVersionReads(reference video.Reference) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpGet(schema.FormatVersionKey(schema.ReplacedPrefix, reference)),
		clientv3.OpGet(schema.FormatVersionKey(schema.ExtrasPrefix, reference)+"/", clientv3.WithPrefix()),
	}
}

// listSiblingReads is listVersionReads for every sibling of the version.
func listSiblingReads(reference video.Reference) []clientv3.Op {
	suffix := reference.ID + "/" + reference.Version.String()[:2*video.SiblingPrefixBytes]
	return []clientv3.Op{clientv3.OpGet(schema.ReplacedPrefix+suffix, clientv3.WithPrefix()), clientv3.OpGet(schema.ExtrasPrefix+suffix, clientv3.WithPrefix())}
}

// readCurrentState reads the current version with its extra copies.
func (s *shard) readCurrentState(ctx context.Context, id string) (*storedState, error) {
	return s.readStateKeys(ctx, id, append(listStateReads(id), clientv3.OpGet(schema.ExtrasPrefix+id+"/", clientv3.WithPrefix()))...)
}

// readAllVersions reads every record, without extra copies. The most recently replaced one comes first.
func (s *shard) readAllVersions(ctx context.Context, id string) (*storedState, error) {
	state, err := s.readStateKeys(ctx, id, append(listStateReads(id), clientv3.OpGet(schema.ReplacedPrefix+id+"/", clientv3.WithPrefix()))...)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(state.Retained, func(x, y *video.Record) int {
		xOrder, yOrder := x.GetCommitOrder(), y.GetCommitOrder()
		// Versions that a rebuild has recovered from lost nodes share the commit of the first upload after them.
		if !x.FirstCreatedAt.Equal(y.FirstCreatedAt) && !video.IsLaterCommit(max(xOrder, yOrder), min(xOrder, yOrder)) {
			return y.FirstCreatedAt.Compare(x.FirstCreatedAt)
		}
		return cmp.Or(cmp.Compare(yOrder, xOrder), y.CreatedAt.Compare(x.CreatedAt)) // Adopted versions share one order.
	})
	return state, nil
}

func (s *shard) readStateKeys(ctx context.Context, id string, reads ...clientv3.Op) (*storedState, error) {
	results, err := s.readComplete(ctx, reads...)
	if err != nil {
		return nil, err
	}
	return decodeState(id, results...)
}

// decodeState takes the results of listStateReads, followed by any of retained records and extra copies.
func decodeState(id string, results ...[]*mvccpb.KeyValue) (_ *storedState, err error) {
	state := &storedState{State: videostate.State{ID: id}, records: map[video.Version]*mvccpb.KeyValue{}}
	if state.deletionRevision, err = schema.DecodeOptionalValue(results[1], &state.Deletions); err != nil {
		return nil, err
	}
	for index, entry := range slices.Concat(results[0], slices.Concat(results[2:]...)) {
		if !schema.IsRecordKey(entry.Key) {
			state.extras = append(state.extras, entry)
			continue
		}
		record := &video.Record{}
		if err := schema.DecodeRecord(entry, record); err != nil {
			return nil, err
		}
		if state.records[record.Version] = entry; index < len(results[0]) {
			state.Current, state.currentRevision = record, entry.ModRevision
		} else {
			state.Retained = append(state.Retained, record)
		}
	}
	return state, nil
}

// decodeVersion returns ErrVersionNotFound unless the record of version was read.
func (s *storedState) decodeVersion(version video.Version) (*storedVersion, error) {
	if s.records[version] == nil {
		return nil, newVersionNotFoundError(video.Reference{ID: s.ID, Version: version})
	}
	return decodeVersion(s.records[version], s.extras)
}

// describeVersion is decodeVersion with what a retained version takes from its video. A sibling replaces an absent version.
func (s *storedState) describeVersion(version video.Version) (*video.Placement, error) {
	if sibling := s.FindSibling(version); s.records[version] == nil && sibling != nil {
		version = sibling.Version
	}
	stored, err := s.decodeVersion(version)
	if err != nil {
		return nil, err
	}
	switch placement := &stored.Placement; {
	case placement.ExpiresAt.IsZero():
	case s.IsTrashed(&placement.Record):
		placement.IsTrashed, placement.VideoOrder = true, s.TrashOrder
	case s.Current != nil && !s.IsErased(&placement.Record):
		placement.Availability, placement.VideoOrder = s.Current.Availability, s.Current.GetCommitOrder()
	}
	return &stored.Placement, nil
}

// selectRetained returns those retained records that isSelected accepts.
func (s *storedState) selectRetained(isSelected func(*video.Record) bool) []*video.Record {
	return slices.DeleteFunc(slices.Clone(s.Retained), func(record *video.Record) bool { return !isSelected(record) })
}

// listReplaced returns the retained records that are not in the trash.
func (s *storedState) listReplaced() []*video.Record {
	return s.selectRetained(func(record *video.Record) bool { return !s.IsTrashed(record) })
}

// areUnchanged returns the conditions that the video has not been replaced, deleted or undeleted.
func (s *storedState) areUnchanged() []clientv3.Cmp {
	return []clientv3.Cmp{kv.HasRevision(schema.CurrentPrefix+s.ID, s.currentRevision), kv.HasRevision(schema.DeletionPrefix+s.ID, s.deletionRevision)}
}

// hasSameLastTrashEntry returns the condition on the record whose availability a new video inherits. Its erasure satisfies areUnchanged.
func (s *storedState) hasSameLastTrashEntry(now time.Time) []clientv3.Cmp {
	entries := s.ListTrashEntries(now)
	if len(entries) == 0 {
		return nil
	}
	stored := s.records[entries[0].Version]
	return []clientv3.Cmp{kv.HasRevision(string(stored.Key), stored.ModRevision)}
}

// notFoundError makes a videostate.ErrNotFound a kv.ErrNotFound.
type notFoundError struct{ error }

func (notFoundError) Unwrap() error { return ErrVersionNotFound }

// transition is a command that has been applied to a storedState, but not committed.
type transition struct {
	videostate.State
	videostate.Result
	// change is nil if the command has no effect.
	change *change
}

func (c *Catalog) newCommand(ctx context.Context, action videostate.Action, precondition video.Precondition) videostate.Command {
	return videostate.Command{Action: action, Precondition: precondition, Actor: getActor(ctx), Now: c.Now(), NeedsNotices: c.needsNotices()}
}

// prepareCommand is the only source of changes to a video's records, apart from moves and rebuilds.
func (s *storedState) prepareCommand(command videostate.Command) (transition, error) {
	isStaging := video.IsStagingID(s.ID)
	command.NeedsNotices = command.NeedsNotices && !isStaging
	next, result, events, err := videostate.Apply(s.State, command)
	if errors.Is(err, videostate.ErrNotFound) {
		err = notFoundError{err}
	}
	if err != nil || len(events.Changes) == 0 {
		return transition{State: next}, err
	}
	prepared := &change{changes: events.Changes, markers: MarkerBatch{VideoID: s.ID, Markers: events.Markers, Homes: events.Homes}}
	if isStaging {
		prepared.changes = nil
	}
	_, isRemoval := command.Action.(videostate.Remove)
	if !isRemoval { // The batches of a purge must not conflict with uploads.
		prepared.conditions = s.areUnchanged()
	}
	if s.Current == nil && next.Current != nil {
		prepared.conditions = append(prepared.conditions, s.hasSameLastTrashEntry(command.Now)...)
	}
	for _, removal := range events.Removals {
		stored, err := s.decodeVersion(removal.Version)
		if err != nil {
			return transition{}, err
		}
		prepared.conditions = append(prepared.conditions, stored.isUnchanged())
		if prepared.operations = append(prepared.operations, retirePlacement(&stored.Placement, removal, command.Now)...); !isStaging {
			prepared.operations = append(prepared.operations, putRestriction(Restriction{Reference: stored.Reference()}))
		}
	}
	s.addRecordWrites(prepared, &next, len(events.Removals) > 0)
	// Each delete and each change of the trash writes the key, which guards the video in a rebuild and against a concurrent upload.
	if next.Current == nil && !isRemoval || next.Deletions != s.Deletions {
		prepared.operations = append(prepared.operations, putDeletions(s.ID, next.Deletions))
	}
	if order := max(events.RestrictionOrder, events.ExtensionOrder); order > 0 {
		restriction := Restriction{Reference: video.Reference{ID: s.ID}, Order: order, IsExtension: events.RestrictionOrder == 0}
		prepared.operations = append(prepared.operations, putRestriction(restriction))
	}
	return transition{next, result, prepared}, nil
}

// addRecordWrites stores the records of next that differ from those of s.
func (s *storedState) addRecordWrites(prepared *change, next *videostate.State, hasRemovals bool) {
	if next.Current == nil && s.Current != nil && !hasRemovals {
		prepared.operations = append(prepared.operations, clientv3.OpDelete(schema.CurrentPrefix+s.ID))
	}
	for _, record := range append(slices.Clip(next.Retained), next.Current) {
		if record == nil || record == s.Current || slices.Contains(s.Retained, record) {
			continue
		}
		key := schema.FormatVersionKey(schema.ReplacedPrefix, record.Reference())
		if prepared.operations = append(prepared.operations, putRecord(record)); s.FindRetained(record.Version) != nil {
			prepared.conditions = append(prepared.conditions, kv.HasRevision(key, s.records[record.Version].ModRevision))
			if record == next.Current {
				prepared.operations = append(prepared.operations, clientv3.OpDelete(key))
			}
		} else {
			prepared.conditions = append(prepared.conditions, kv.HasRevision(key, 0))
		}
	}
}

// commitCurrentVersion commits a command that makes a stored version the current one, or changes that, and returns the
// result. prepare reads the state and applies the command. A command without effect repeats the markers: see RunRepeatableWrite.
func (c *Catalog) commitCurrentVersion(ctx context.Context, id string, prepare func(context.Context) (*storedState, transition, error)) (current *video.Placement, replaced *video.Record, err error) {
	err = c.runConfirmed(ctx, id, func(ctx context.Context) error {
		receipt, hasEffect := &Receipt{}, false
		err := c.updateOnce(ctx, id, receipt, func(ctx context.Context) (*change, error) {
			state, next, err := prepare(ctx)
			if err != nil {
				return nil, err
			}
			stored, err := state.decodeVersion(next.Current.Version)
			if err != nil {
				return nil, err
			}
			current, replaced, hasEffect = &stored.Placement, next.Replaced, next.change != nil
			current.Record, receipt.RequiresRange = *next.Current, getHistory(ctx).requiresRange
			if receipt.setRecords(next.Current, replaced); !hasEffect {
				return nil, nil
			}
			patterns, err := c.ListPatternMarkers(ctx, current.Reference())
			next.change.markers.Markers = append(patterns, next.change.markers.Markers...)
			return next.change, err
		})
		if err == nil && !hasEffect {
			err = c.writeVersionMarkers(ctx, &current.Record)
		}
		return err
	})
	return current, replaced, err
}
