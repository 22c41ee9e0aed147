package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/video"
)

// PutPremiere creates or replaces the announced peak of premiere.VideoID.
func (c *Catalog) PutPremiere(ctx context.Context, premiere video.Premiere) error {
	return c.shards[0].setValue(ctx, premierePrefix+premiere.VideoID, encodeValue(premiere))
}

// DeletePremiere removes the announced peak of the video, if there is one.
func (c *Catalog) DeletePremiere(ctx context.Context, videoID string) error {
	return c.shards[0].setValue(ctx, premierePrefix+videoID, "")
}

// ListPremieres returns all announced peaks in ID order.
func (c *Catalog) ListPremieres(ctx context.Context) ([]video.Premiere, error) {
	return listValues[video.Premiere](ctx, c.shards[0], premierePrefix)
}

// setValue stores value, or deletes the key if value is empty.
func (s *shard) setValue(ctx context.Context, key, value string) error {
	return s.update(ctx, func(ctx context.Context) (*change, error) {
		response, err := s.Get(ctx, key)
		if err != nil {
			return nil, err
		}
		stored, revision := "", int64(0)
		for _, entry := range response.Kvs {
			stored, revision = string(entry.Value), entry.ModRevision
		}
		if stored == value {
			return nil, nil
		}
		operation := clientv3.OpPut(key, value)
		if value == "" {
			operation = clientv3.OpDelete(key)
		}
		return &change{[]clientv3.Cmp{hasRevision(key, revision)}, []clientv3.Op{operation}}, nil
	})
}
