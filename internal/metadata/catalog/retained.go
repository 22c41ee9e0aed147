package catalog

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// rollbackOrderFormatLevel is that from which all nodes keep video.Lifecycle.RollbackOrder.
const rollbackOrderFormatLevel = 6

// ListVersions returns a video's current record, which may be nil, and its replaced records, the most recent first.
func (c *Catalog) ListVersions(ctx context.Context, id string) (current *video.Record, replaced []video.Record, err error) {
	state, err := c.getShard(id).readAllVersions(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	for _, record := range state.listReplaced() {
		replaced = append(replaced, *record)
	}
	return state.Current, replaced, nil
}

// RollBack makes a retained version the current one, and retains the version that this replaces.
// It changes nothing, and replaced is nil, if the version is current already.
func (c *Catalog) RollBack(ctx context.Context, reference video.Reference, precondition video.Precondition, retainReplacedFor time.Duration) (restored *video.Placement, replaced *video.Record, err error) {
	return c.commitCurrentVersion(ctx, reference.ID, func(ctx context.Context) (*storedState, transition, error) {
		rollback := videostate.Rollback{Version: reference.Version, RetainReplacedFor: retainReplacedFor, RecordsOrder: c.GetFormatLevel() >= rollbackOrderFormatLevel}
		return c.prepareRestore(ctx, reference, rollback, precondition)
	})
}

// prepareRestore applies an action that makes the retained version of reference current, unless an unfinished purge includes that.
func (c *Catalog) prepareRestore(ctx context.Context, reference video.Reference, action videostate.Action, precondition video.Precondition) (state *storedState, next transition, err error) {
	readPurges := clientv3.OpGet(schema.UnfinishedPurgePrefix+reference.ID+"/", clientv3.WithPrefix())
	results, err := c.getShard(reference.ID).readComplete(ctx, slices.Concat([]clientv3.Op{readPurges}, listStateReads(reference.ID), listVersionReads(reference))...)
	if err != nil {
		return nil, next, err
	} else if state, err = decodeState(reference.ID, results[1:]...); err != nil {
		return nil, next, err
	}
	var isNotPurged clientv3.Cmp
	if target := state.FindRetained(reference.Version); target != nil {
		if isNotPurged, err = checkNotPurged(target, results[0]); err != nil {
			return nil, next, err
		}
	}
	if next, err = state.prepareCommand(c.newCommand(ctx, action, precondition)); next.change != nil {
		next.change.conditions = append(next.change.conditions, isNotPurged)
	}
	return state, next, err
}
