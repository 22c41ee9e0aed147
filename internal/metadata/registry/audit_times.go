package registry

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// AuditTimes has the cluster's time, in Unix seconds, at which the files of each storage node last matched the catalog.
type AuditTimes map[video.NodeID]int64

// RecordAuditTimes stores latest for the next leader, and returns the oldest time of any storage node whose markers a rebuild may read.
// A node without a time counts as audited at the Unix epoch.
func (l *Leader) RecordAuditTimes(ctx context.Context, shardIndex int, latest AuditTimes) (time.Time, error) {
	rebuild, rebuildErr := l.registry.GetRebuildState(ctx)
	nodes, nodesErr := l.registry.ListNodes(ctx)
	retired, err := l.registry.ListRetiredNodes(ctx)
	if err := cmp.Or(rebuildErr, nodesErr, err); err != nil {
		return time.Time{}, err
	}
	var stored AuditTimes
	if _, err := l.registry.store.Shards[shardIndex].ReadValue(ctx, schema.AuditTimesKey, &stored); errors.As(err, new(*schema.DecodeError)) {
		stored = nil // The write below replaces the value.
	} else if err != nil {
		return time.Time{}, err
	}
	merged := AuditTimes{}
	for _, node := range nodes {
		if node.Role == cluster.RoleStorage {
			merged[node.ID] = cmp.Or(latest[node.ID], stored[node.ID])
		}
	}
	for id, name := range rebuild.UnreadNodes { // The roster lists them, although they may not have registered.
		if !slices.Contains(rebuild.LostNodes, id) && !slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Name == name }) {
			merged[id] = stored[id]
		}
	}
	maps.DeleteFunc(merged, func(id video.NodeID, _ int64) bool { return retired.Contains(id) })
	if len(merged) == 0 {
		return time.Unix(0, 0), nil
	}
	if len(latest) > 0 && !maps.Equal(merged, stored) {
		err = l.ApplyFenced(ctx, shardIndex, clientv3.OpPut(schema.AuditTimesKey, schema.EncodeValue(merged)))
	}
	return time.Unix(slices.Min(slices.Collect(maps.Values(merged))), 0), err
}

// GetLastActivity returns the latest time of an audit or a registration that the catalog has, or the zero time.
// A controller that leads for an hour advances it.
func (r *Registry) GetLastActivity(ctx context.Context) (last time.Time, err error) {
	var audits AuditTimes
	if _, err := r.shard.ReadValue(ctx, schema.AuditTimesKey, &audits); err != nil && !errors.As(err, new(*schema.DecodeError)) {
		return last, err
	}
	nodes, err := r.ListNodes(ctx)
	times := []time.Time{last}
	for _, node := range nodes {
		times = append(times, time.UnixMicro(node.Revision), time.Unix(audits[node.ID], 0))
	}
	return slices.MaxFunc(times, time.Time.Compare), err
}
