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
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// MaxEditCount keeps EditPlacement within etcd's 128 operations for each transaction.
const MaxEditCount = 100

// ErrEditConflict means that an edit does not apply to the current placement.
var ErrEditConflict = errors.New("placement conflict")

// CopyIntent is registered before a storage node is asked to create Copy. It ends in the
// transaction that references, retires or releases the copy.
type CopyIntent struct {
	Reference video.Reference
	Copy      video.Copy
}

func (i CopyIntent) formatKey() string {
	return fmt.Sprintf("%s/%016x", schema.FormatVersionKey(schema.CopyIntentPrefix, i.Reference), uint64(i.Copy.ID))
}

// EditKind is the step that an Edit performs.
type EditKind int

// The kinds of edits.
const (
	BeginCopy          EditKind = iota // register the intent to create Copy
	CommitHome                         // make the durable Copy a home, and retire Home
	CommitExtra                        // make the durable Copy an extra copy
	RemoveExtra                        // retire the extra copy Copy
	RetireUnreferenced                 // retire Copy, which nothing references, because Home is intact
	DisplaceHome                       // CommitHome, but Home becomes an extra copy
	RestoreHome                        // make the verified extra copy Copy a home again, and retire Home
	SetRuns                            // store Runs
)

// Edit is one change of a version's copies.
type Edit struct {
	Kind EditKind
	Copy video.Copy
	Home video.Copy // the expected home of Copy's fragment; zero for a read replica
	Runs []video.Run
}

// EditPlacement applies up to MaxEditCount edits in one transaction. Copies that it retires are
// kept for grace. It returns the resulting placement and one result for each edit, which is nil or
// wraps ErrEditConflict. After an error the outcome is unknown; every edit is idempotent.
func (l *Leadership) EditPlacement(ctx context.Context, reference video.Reference, edits []Edit, grace time.Duration) (*video.Placement, []error, error) {
	shard := l.getShard(reference.ID)
	var editor *placementEditor
	results := make([]error, len(edits))
	err := l.updateFenced(ctx, shard, func(ctx context.Context) (*change, error) {
		// Intents are read first: a copy in neither read is then never referenced again.
		intents, err := shard.Get(ctx, schema.FormatVersionKey(schema.CopyIntentPrefix, reference)+"/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
		if err != nil {
			return nil, err
		}
		stored, err := shard.readVersion(ctx, reference)
		if err != nil {
			return nil, err
		}
		editor = &placementEditor{storedVersion: stored, intentRevisions: map[string]int64{}}
		for _, entry := range intents.Kvs {
			editor.intentRevisions[string(entry.Key)] = entry.ModRevision
		}
		for index, edit := range edits {
			results[index] = editor.apply(edit)
		}
		return editor.buildChange(l.Now().Add(grace)), nil
	})
	if err != nil {
		return nil, nil, err
	}
	return &editor.Placement, results, nil
}

// placementEditor accumulates the transaction of one attempt of EditPlacement.
type placementEditor struct {
	*storedVersion
	change
	intentRevisions                map[string]int64
	retired                        []video.Copy
	needsGeneration, extrasChanged bool
}

func (e *placementEditor) apply(edit Edit) error {
	target := edit.Copy
	becomesHome := edit.Kind == CommitHome || edit.Kind == DisplaceHome || edit.Kind == RestoreHome
	if target.Fragment > video.ReplicaFragment || target.IsReplica() && becomesHome {
		return fmt.Errorf("%w: fragment index is %d, expected less than %d", ErrEditConflict, target.Fragment, video.TotalFragments)
	}
	intent := CopyIntent{e.Reference(), target}
	intentKey, home := intent.formatKey(), e.GetHome(target)
	intentRevision := e.intentRevisions[intentKey]
	isReferenced := target.IsSameFile(home) || slices.ContainsFunc(e.Extras, target.IsSameFile)
	switch edit.Kind {
	case BeginCopy:
		if intentRevision == 0 && !isReferenced {
			e.conditions = append(e.conditions, kv.HasRevision(intentKey, 0))
			e.operations = append(e.operations, clientv3.OpPut(intentKey, schema.EncodeValue(intent)))
		}
	case CommitHome, DisplaceHome, CommitExtra:
		if isReferenced {
			return nil
		}
		if intentRevision == 0 {
			return fmt.Errorf("%w: copy %+v has no intent", ErrEditConflict, target)
		}
		if err := e.addCopy(edit); err != nil {
			return err
		}
		e.conditions = append(e.conditions, kv.HasRevision(intentKey, intentRevision))
		e.operations = append(e.operations, clientv3.OpDelete(intentKey))
	case RestoreHome:
		if index := slices.Index(e.Extras, target); index >= 0 {
			if err := e.addCopy(edit); err != nil {
				return err
			}
			e.Extras, e.extrasChanged = slices.Delete(e.Extras, index, index+1), true
		} else if home != target {
			return fmt.Errorf("%w: copy %+v is not an extra copy", ErrEditConflict, target)
		}
	case RemoveExtra:
		if index := slices.IndexFunc(e.Extras, target.IsSameFile); index >= 0 {
			e.retired = append(e.retired, target)
			e.Extras, e.extrasChanged = slices.Delete(e.Extras, index, index+1), true
		}
	case RetireUnreferenced:
		if isReferenced || intentRevision != 0 || home != edit.Home {
			return fmt.Errorf("%w: copy %+v is in use, or its home is %+v instead of %+v", ErrEditConflict, target, home, edit.Home)
		}
		e.retired, e.needsGeneration = append(e.retired, target), true
	case SetRuns:
		if e.Runs == nil {
			e.Runs, e.needsGeneration = append([]video.Run{}, edit.Runs...), true
		}
	}
	return nil
}

func (e *placementEditor) addCopy(edit Edit) error {
	target := edit.Copy
	if edit.Kind == CommitExtra {
		e.Extras, e.extrasChanged = append(e.Extras, target), true
		return nil
	}
	if home := e.Homes[target.Fragment]; home != edit.Home || !target.Range.IsWhole() {
		return fmt.Errorf("%w: copy %+v cannot replace home %+v, expected a whole copy and home %+v", ErrEditConflict, target, home, edit.Home)
	}
	for _, other := range e.Homes {
		if other.Node == target.Node && other.Fragment != target.Fragment {
			return fmt.Errorf("%w: node %d already holds fragment %d", ErrEditConflict, target.Node, other.Fragment)
		}
	}
	if edit.Kind == DisplaceHome {
		e.Extras, e.extrasChanged = append(e.Extras, edit.Home), true
	} else {
		e.retired = append(e.retired, edit.Home)
	}
	e.Homes[target.Fragment], e.needsGeneration = target, true
	return nil
}

func (e *placementEditor) buildChange(graceEnd time.Time) *change {
	if e.needsGeneration || e.extrasChanged {
		e.Generation, e.ReplicaSection = e.Generation+1, schema.EncodeReplicaSection(&e.Placement)
		e.operations = append(e.operations, putRecord(&e.Record))
	}
	if e.extrasChanged {
		e.operations = append(e.operations, replaceExtras(e.Reference(), e.Extras))
	}
	if len(e.retired) > 0 {
		e.operations = append(e.operations, putRetirement(Retirement{Reference: e.Reference(), Copies: e.retired, NotBefore: graceEnd}))
	}
	if len(e.operations) == 0 {
		return nil
	}
	e.conditions = append(e.conditions, e.isUnchanged())
	return &e.change
}

// replaceExtras returns the operation that stores extras, except the read replicas, which are in the record.
func replaceExtras(reference video.Reference, extras []video.Copy) clientv3.Op {
	if fragments := slices.DeleteFunc(slices.Clone(extras), video.Copy.IsReplica); len(fragments) > 0 {
		return putExtras(reference, 0, fragments)
	}
	return clientv3.OpDelete(schema.FormatExtrasKey(reference, 0))
}

// AbortCopy retires the copy if its intent still exists, after which it can never be committed. The caller must
// have verified that the copy is redundant: a catalog on old disks has the intents of copies that were committed later.
func (l *Leadership) AbortCopy(ctx context.Context, intent CopyIntent) error {
	return l.endCopyIntent(ctx, intent, putRetirement(Retirement{Reference: intent.Reference, Copies: []video.Copy{intent.Copy}, NotBefore: l.Now()}))
}

// ReleaseCopy is AbortCopy without the retirement. An audit then finds the file unreferenced.
func (l *Leadership) ReleaseCopy(ctx context.Context, intent CopyIntent) error {
	return l.endCopyIntent(ctx, intent)
}

func (l *Leadership) endCopyIntent(ctx context.Context, intent CopyIntent, operations ...clientv3.Op) error {
	shard, key := l.getShard(intent.Reference.ID), intent.formatKey()
	operations = append(operations, clientv3.OpDelete(key))
	return l.updateFenced(ctx, shard, func(ctx context.Context) (*change, error) {
		revision, err := shard.ReadValue(ctx, key, &CopyIntent{})
		if err != nil || revision == 0 {
			return nil, err
		}
		return &change{conditions: []clientv3.Cmp{kv.HasRevision(key, revision)}, operations: operations}, nil
	})
}

// ScanCopyIntents visits the open copy intents of a shard.
func (c *Catalog) ScanCopyIntents(ctx context.Context, shardIndex int, visit func(CopyIntent) error) error {
	return kv.ScanValues(ctx, c.Shards[shardIndex], schema.CopyIntentPrefix, func(_ *mvccpb.KeyValue, intent CopyIntent) error { return visit(intent) })
}
