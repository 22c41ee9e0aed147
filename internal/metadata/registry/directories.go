package registry

import (
	"context"
	"errors"
	"fmt"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

type directoriesValue struct {
	NodeID video.NodeID // tells the node from a removed one of the same name
	ByPath map[string]cluster.DataDirectory
}

// GetDataDirectories returns what the storage node name has last passed to SetDataDirectories, or nil.
func (r *Registry) GetDataDirectories(ctx context.Context, name string) (map[string]cluster.DataDirectory, error) {
	node, err := r.GetNode(ctx, name)
	if errors.Is(err, kv.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var stored directoriesValue
	if _, err := r.shard.ReadValue(ctx, schema.DirectoriesPrefix+name, &stored); err != nil || stored.NodeID != node.ID {
		return nil, err
	}
	return stored.ByPath, nil
}

// SetDataDirectories stores the directories of a storage node, or returns ErrNotFound if it is not registered under name.
func (r *Registry) SetDataDirectories(ctx context.Context, name string, id video.NodeID, byPath map[string]cluster.DataDirectory) error {
	return r.shard.Update(ctx, func(ctx context.Context) (*kv.Change, error) {
		var registered cluster.Node
		revision, err := r.shard.ReadValue(ctx, schema.NodePrefix+name, &registered)
		if err != nil {
			return nil, err
		}
		if revision == 0 || registered.ID != id { // A restore needs a catalog without any key.
			return nil, fmt.Errorf("node %q: %w", name, kv.ErrNotFound)
		}
		var stored directoriesValue // A full shard would refuse even an equal value.
		if _, err := r.shard.ReadValue(ctx, schema.DirectoriesPrefix+name, &stored); err != nil || stored.NodeID == id && maps.Equal(stored.ByPath, byPath) {
			return nil, err
		}
		return &kv.Change{
			Conditions: []clientv3.Cmp{kv.HasRevision(schema.NodePrefix+name, revision)},
			Operations: []clientv3.Op{clientv3.OpPut(schema.DirectoriesPrefix+name, schema.EncodeValue(directoriesValue{id, byPath}))},
		}, nil
	})
}
