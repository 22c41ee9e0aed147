package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// storedDivergence is the key of an ID's videostate.Divergence, as it was read.
type storedDivergence struct {
	videostate.Divergence
	key, encoded string
	revision     int64
}

// readDivergence returns a zero Epoch unless the key exists, and is of incarnation.
func (s *shard) readDivergence(ctx context.Context, id string, incarnation uint64) (_ *storedDivergence, err error) {
	stored := &storedDivergence{key: schema.DivergencePrefix + id}
	if stored.revision, err = s.ReadValue(ctx, stored.key, &stored.Divergence); stored.Incarnation != incarnation {
		stored.Divergence = videostate.Divergence{}
	}
	stored.encoded = schema.EncodeValue(stored.Divergence)
	return stored, err
}

// prepareWrite has no operation if the value is as it was read.
func (d *storedDivergence) prepareWrite() *change {
	next := &change{conditions: []clientv3.Cmp{kv.HasRevision(d.key, d.revision)}}
	if encoded := schema.EncodeValue(d.Divergence); encoded != d.encoded {
		next.operations = []clientv3.Op{clientv3.OpPut(d.key, encoded)}
	}
	return next
}

// hasBases reports whether site has recorded every write since its promotion.
func hasBases(site video.Site, incarnation uint64) bool {
	return site.BaseEpoch > 0 && site.BaseIncarnation == incarnation
}

// startDivergence gives stored the base of an ID that no client has written since the promotion of site, unless it has a value since then.
func (s *shard) startDivergence(ctx context.Context, stored *storedDivergence, site video.Site, local *videostate.Snapshot) error {
	if stored.Epoch >= site.BaseEpoch {
		return nil
	}
	stored.Divergence = videostate.Divergence{Epoch: site.BaseEpoch, Incarnation: site.BaseIncarnation, Base: videostate.NewBase(local)}
	mirrored, revision, err := s.readMirroredOrders(ctx, local.ID)
	if revision > 0 { // Otherwise the local orders stand in, which the mirror keeps at or above the source's.
		stored.Base.Orders = mirrored.TakedownOrders
	}
	return err
}

// recordWrite returns what next adds to the divergence of its ID. Each write that would outdate a new base writes that key too.
func (s *shard) recordWrite(ctx context.Context, site video.Site, next *change) (*change, error) {
	id, incarnation := next.changes[0].ID, getHistory(ctx).incarnation
	stored, err := s.readDivergence(ctx, id, incarnation)
	if err == nil && hasBases(site, incarnation) && stored.Epoch < site.BaseEpoch {
		var local *VideoState
		if local, err = s.catalog.GetVideoState(ctx, id); err == nil {
			err = s.startDivergence(ctx, stored, site, local.newSnapshot(s.catalog.Now()))
		}
	}
	if stored.Epoch > 0 {
		stored.AddWrite(next.changes[0].Operation, next.markers.Markers)
	}
	return stored.prepareWrite(), err
}

// DeleteDivergences removes the records of a promoted site's writes, once no merge can follow.
func (c *Catalog) DeleteDivergences(ctx context.Context) error {
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		_, err := shard.Txn(ctx).Then(clientv3.OpDelete(schema.DivergencePrefix, clientv3.WithPrefix())).Commit()
		return err
	})
}

// addDivergence gives the snapshot of a demoted site what it has recorded as the primary.
func (s *shard) addDivergence(ctx context.Context, snapshot *Snapshot, site video.Site) error {
	if !site.NeedsMerge || !hasBases(site, snapshot.Incarnation) {
		return nil
	}
	stored, err := s.readDivergence(ctx, snapshot.ID, snapshot.Incarnation)
	if err != nil {
		return err
	}
	err = s.startDivergence(ctx, stored, site, &snapshot.Snapshot)
	snapshot.Divergence = &stored.Divergence
	return err
}

// loadDivergence sets m.divergence to that of the last promotion from which either site has records, or else to an estimate.
// It returns the local state.
func (m *mirroring) loadDivergence(ctx context.Context, site video.Site) (*videostate.Snapshot, error) {
	incarnation, former := getHistory(ctx).incarnation, &m.Source.Snapshot
	stored, err := m.shard.readDivergence(ctx, m.id, incarnation)
	if err != nil {
		return nil, err
	}
	state, err := m.GetVideoState(ctx, m.id)
	if err != nil {
		return nil, err
	}
	local := state.newSnapshot(m.Now())
	switch m.divergence = stored; {
	case former.Divergence != nil && former.Divergence.Epoch > site.BaseEpoch && (site.IsUnmerged || former.Divergence.Epoch > site.Epoch):
		if base := former.Divergence.Base; stored.Epoch != former.Divergence.Epoch {
			stored.Divergence = videostate.Divergence{Epoch: former.Divergence.Epoch, Incarnation: incarnation, Base: base, Writes: base.FindWrites(local)}
		}
	case hasBases(site, incarnation):
		err = m.shard.startDivergence(ctx, stored, site, local)
	case stored.Epoch != max(1, site.Epoch):
		stored.Divergence = videostate.EstimateDivergence(local, former, site)
		stored.Epoch, stored.Incarnation = max(1, site.Epoch), incarnation
	}
	return local, err
}

// mirroredOrders is the value of MirroredOrdersPrefix. It has the orders of the last applied snapshot.
type mirroredOrders struct {
	videostate.TakedownOrders
	// Source and Local are both sites' orders of the same takedowns. A merge keeps them, because its result has local takedowns too.
	Source videostate.TakedownOrders `cbor:"20,keyasint,omitzero"`
	Local  videostate.TakedownOrders `cbor:"21,keyasint,omitzero"`
}

func (s *shard) readMirroredOrders(ctx context.Context, id string) (orders mirroredOrders, revision int64, err error) {
	revision, err = s.ReadValue(ctx, schema.MirroredOrdersPrefix+id, &orders)
	return orders, revision, err
}

// GetMirroredOrders returns the other site's orders of those takedowns of state that the mirror has applied last. The others are 0.
func (c *Catalog) GetMirroredOrders(ctx context.Context, state *VideoState) (orders videostate.TakedownOrders, _ error) {
	local := state.newSnapshot(c.Now()).GetTakedownOrders()
	if local == orders {
		return orders, nil
	}
	stored, _, err := c.getShard(state.ID).readMirroredOrders(ctx, state.ID)
	if local.Deletion == stored.Local.Deletion && local.RepeatedDelete == stored.Local.RepeatedDelete {
		orders.Deletion = stored.Source.Deletion
	}
	if local.Availability == stored.Local.Availability {
		orders.Availability = stored.Source.Availability
	}
	if local.DenyList == stored.Local.DenyList {
		orders.DenyList = stored.Source.DenyList
	}
	return orders, err
}

// prepareMirroredOrders returns the operation that stores the orders of the source's takedowns, unless they are stored.
func (m *mirroring) prepareMirroredOrders(ctx context.Context) ([]clientv3.Op, error) {
	stored, _, err := m.shard.readMirroredOrders(ctx, m.id)
	if err != nil {
		return nil, err
	}
	orders := stored
	if orders.TakedownOrders = m.Source.GetTakedownOrders(); !m.IsMerge {
		state, err := m.GetVideoState(ctx, m.id)
		if err != nil {
			return nil, err
		}
		orders.Source, orders.Local = orders.TakedownOrders, state.newSnapshot(m.Now()).GetTakedownOrders()
	}
	if orders == stored {
		return nil, nil
	} else if recordsFacts, err := m.RecordsSiteFacts(ctx); err != nil || !recordsFacts { // A gateway of v0.8.0 would leave them outdated.
		return nil, err
	}
	return []clientv3.Op{clientv3.OpPut(schema.MirroredOrdersPrefix+m.id, schema.EncodeValue(orders))}, nil
}
