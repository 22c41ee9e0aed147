package catalog

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// GetVideo returns the current version, or ErrNotFound.
func (c *Catalog) GetVideo(ctx context.Context, id string) (*video.Placement, error) {
	placement, _, err := c.readVersionAndDeletions(ctx, id)
	return placement, err
}

// readVersionAndDeletions is the read of lookups, links and starts. A kv.Fallback caches by the keys, so it can answer each after any other.
func (c *Catalog) readVersionAndDeletions(ctx context.Context, id string) (*video.Placement, [][]*mvccpb.KeyValue, error) {
	return c.readCurrentVersion(ctx, id, clientv3.OpGet(schema.DeletionPrefix+id))
}

// readCurrentVersion also returns the results of otherReads, from the same revision.
func (c *Catalog) readCurrentVersion(ctx context.Context, id string, otherReads ...clientv3.Op) (*video.Placement, [][]*mvccpb.KeyValue, error) {
	reads := []clientv3.Op{clientv3.OpGet(schema.CurrentPrefix + id), clientv3.OpGet(schema.ExtrasPrefix+id+"/", clientv3.WithPrefix())}
	results, err := c.getShard(id).readComplete(ctx, append(reads, otherReads...)...)
	if err != nil {
		return nil, nil, err
	}
	if len(results[0]) == 0 {
		return nil, nil, newVideoNotFoundError(id)
	}
	stored, err := decodeVersion(results[0][0], results[1])
	if err != nil {
		return nil, nil, err
	}
	return &stored.Placement, results[len(reads):], nil
}

// GetVersion returns a current or replaced version with the availability of its video, or ErrNotFound.
// For a version that another site has named, it returns the local copy.
func (c *Catalog) GetVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	state, err := c.getShard(reference.ID).readStateKeys(ctx, reference.ID, append(listStateReads(reference.ID), listSiblingReads(reference)...)...)
	if err != nil {
		return nil, err
	}
	placement, err := state.describeVersion(reference.Version)
	if err == nil && placement.IsTrashed {
		return nil, newVersionNotFoundError(reference)
	}
	return placement, err
}

// GetVersion of the controller is GetStoredVersion, because it maintains the files in the trash like any others.
func (l *Leadership) GetVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	return l.GetStoredVersion(ctx, reference)
}

// GetStoredVersion returns a version as it is stored, also from the trash, or ErrNotFound. No viewer may receive it.
func (c *Catalog) GetStoredVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	stored, err := c.getShard(reference.ID).readVersion(ctx, reference)
	if err != nil {
		return nil, err
	}
	return &stored.Placement, nil
}

// updateVersionIfPresent applies the change that prepare derives from a current or replaced version.
func (c *Catalog) updateVersionIfPresent(ctx context.Context, reference video.Reference, prepare func(context.Context, *storedVersion) (*change, error)) error {
	shard := c.getShard(reference.ID)
	return shard.update(ctx, func(ctx context.Context) (*change, error) {
		stored, err := shard.readVersion(ctx, reference)
		if errors.Is(err, kv.ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return prepare(ctx, stored)
	})
}
