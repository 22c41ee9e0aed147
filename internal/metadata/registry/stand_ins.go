package registry

import (
	"context"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// decodeRegistration returns the zero Node for nil. An undecodable registration gives a stand-in without an address:
// a node that is down, and so neither stops the loops nor counts as removed. The node's next registration replaces it.
func (r *Registry) decodeRegistration(ctx context.Context, entry *mvccpb.KeyValue) (node cluster.Node, err error) {
	if entry == nil || schema.DecodeValue(entry, &node) == nil {
		return node, nil
	}
	node = cluster.Node{Name: strings.TrimPrefix(string(entry.Key), schema.NodePrefix), Role: cluster.RoleGateway, FormatLevel: cluster.FormatLevel - 1}
	if node.ID, err = r.findNodeID(ctx, node.Name); err != nil || node.ID == 0 {
		return node, err
	}
	node.Role, node.Mode = cluster.RoleStorage, cluster.ModeActive
	_, retiredRevision, err := r.shard.ReadRawValue(ctx, formatRetiredNodeKey(node.ID))
	if retiredRevision != 0 {
		node.Retire()
	}
	return node, err
}

// isStandInOfUnknownRole reports whether node is the stand-in of a gateway or of a controller.
func isStandInOfUnknownRole(node *cluster.Node) bool { return node.Address == "" && node.ID == 0 }

// findNodeID returns the newest ID of the storage node name, or 0 for another role.
func (r *Registry) findNodeID(ctx context.Context, name string) (video.NodeID, error) {
	if _, suffix, isAlias := strings.Cut(name, "@"); isAlias {
		return parseNodeID(suffix), nil
	}
	var directories directoriesValue
	if _, err := r.shard.ReadValue(ctx, schema.DirectoriesPrefix+name, &directories); err != nil {
		return 0, err
	}
	owners, err := r.shard.Get(ctx, schema.NodeIDPrefix, clientv3.WithPrefix())
	if err != nil {
		return 0, err
	}
	id := directories.NodeID
	for _, entry := range owners.Kvs {
		if string(entry.Value) == schema.EncodeValue(name) {
			id = max(id, parseNodeID(strings.TrimPrefix(string(entry.Key), schema.NodeIDPrefix)))
		}
	}
	return id, nil
}

func parseNodeID(text string) video.NodeID {
	id, _ := strconv.ParseUint(text, 10, 32) // It is 0 after an error.
	return video.NodeID(id)
}

// readRegistration returns the zero Node and 0 if name is not registered.
func (r *Registry) readRegistration(ctx context.Context, name string) (node cluster.Node, revision int64, err error) {
	stored, err := r.shard.ReadKeys(ctx, schema.NodePrefix+name)
	if err != nil {
		return node, 0, err
	}
	entry := stored[schema.NodePrefix+name]
	node, err = r.decodeRegistration(ctx, entry)
	return node, entry.GetModRevision(), err
}
