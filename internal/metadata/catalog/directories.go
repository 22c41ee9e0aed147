package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const directoriesPrefix = "directories/" // directories/<name>: directoriesValue, in shard 0

type directoriesValue struct {
	NodeID video.NodeID // tells the node from a removed one of the same name
	ByPath map[string]cluster.DataDirectory
}

// GetDataDirectories returns what the storage node name has last passed to SetDataDirectories, or nil.
func (c *Catalog) GetDataDirectories(ctx context.Context, name string) (map[string]cluster.DataDirectory, error) {
	node, err := c.GetNode(ctx, name)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var stored directoriesValue
	if _, err := c.shards[0].readValue(ctx, directoriesPrefix+name, &stored); err != nil || stored.NodeID != node.ID {
		return nil, err
	}
	return stored.ByPath, nil
}

// SetDataDirectories stores the directories of a storage node, or returns ErrNotFound if it is not registered under name.
func (c *Catalog) SetDataDirectories(ctx context.Context, name string, id video.NodeID, byPath map[string]cluster.DataDirectory) error {
	return c.shards[0].update(ctx, func(ctx context.Context) (*change, error) {
		var registered cluster.Node
		revision, err := c.shards[0].readValue(ctx, nodePrefix+name, &registered)
		if err != nil {
			return nil, err
		}
		if revision == 0 || registered.ID != id { // A restore needs a catalog without any key.
			return nil, fmt.Errorf("node %q: %w", name, ErrNotFound)
		}
		var stored directoriesValue // A full shard would refuse even an equal value.
		if _, err := c.shards[0].readValue(ctx, directoriesPrefix+name, &stored); err != nil || stored.NodeID == id && maps.Equal(stored.ByPath, byPath) {
			return nil, err
		}
		return &change{
			conditions: []clientv3.Cmp{hasRevision(nodePrefix+name, revision)},
			operations: []clientv3.Op{clientv3.OpPut(directoriesPrefix+name, encodeValue(directoriesValue{id, byPath}))},
		}, nil
	})
}
