package catalog

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// RecoverHomes replaces the homes of expected's version, and retires nothing. It returns
// ErrEditConflict unless the stored record has expected's generation.
//
// No new home may have an intent or a retirement. Only while deletion is suspended does every
// retirement stay in the catalog, so afterwards the call changes nothing.
func (c *Catalog) RecoverHomes(ctx context.Context, expected *video.Record, homes [video.TotalFragments]video.Copy) (isChanged bool, err error) {
	err = c.updateVersionIfPresent(ctx, expected.Reference(), func(ctx context.Context, stored *storedVersion) (*change, error) {
		_, suspensionRevision, err := c.getShard(expected.ID).readRawValue(ctx, reconcileKey)
		if err != nil || suspensionRevision == 0 || stored.Homes == homes {
			return nil, err
		}
		if stored.Generation != expected.Generation {
			return nil, fmt.Errorf("%w: version %s has generation %d, expected %d", ErrEditConflict, stored.Version, stored.Generation, expected.Generation)
		}
		stored.Homes, stored.Generation, isChanged = homes, stored.Generation+1, true
		conditions := []clientv3.Cmp{stored.isUnchanged(), hasRevision(reconcileKey, suspensionRevision)}
		return &change{conditions: conditions, operations: []clientv3.Op{putRecord(&stored.Record)}}, nil
	})
	return isChanged, err
}
