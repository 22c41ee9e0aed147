package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// Origin is the stored form of api.Origin. It has no recovery marker.
type Origin struct {
	ID      string   `cbor:"-"`
	Entries []string `cbor:"1,keyasint"`
	Files   []string `cbor:"2,keyasint"`
}

func (c *Catalog) locateOrigins(directory string) (_ *shard, prefix string) {
	hash := fmt.Sprintf("%.12x", sha256.Sum256([]byte(directory)))
	return c.getShard(hash), schema.OriginPrefix + hash + "/"
}

// PutOrigin replaces the origin of a video in directory. The video need not exist.
func (c *Catalog) PutOrigin(ctx context.Context, directory string, origin Origin) error {
	shard, prefix := c.locateOrigins(directory)
	if _, err := shard.readComplete(ctx); err != nil {
		return err
	}
	return shard.SetValue(ctx, prefix+origin.ID, schema.EncodeValue(origin))
}

// ListOrigins returns, in ID order, up to limit origins in directory whose ID is greater than after.
func (c *Catalog) ListOrigins(ctx context.Context, directory, after string, limit int) (origins []Origin, err error) {
	shard, prefix := c.locateOrigins(directory)
	errPageFull, keys := errors.New("page is full"), kv.GetPrefixRange(prefix)
	keys.Start += after + "\x00"
	err = shard.ScanRange(ctx, keys, func(entry *mvccpb.KeyValue) error {
		origin := Origin{ID: string(entry.Key[len(prefix):])}
		if err := schema.DecodeValue(entry, &origin); err != nil {
			return err
		} else if origins = append(origins, origin); len(origins) == limit {
			return errPageFull
		}
		return nil
	})
	if err == nil || errors.Is(err, errPageFull) {
		_, err = shard.readComplete(ctx)
	}
	return origins, err
}
