package catalog

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// premiereChangePrefix + <id> exists in shard 0 from a change of the video's premiere until the
	// controller has read it. It holds the video.Premiere, without viewers after a deletion.
	premiereChangePrefix = "premiere-change/"
	// premiereChangesPerWrite keeps a transaction within etcd's 128 operations.
	premiereChangesPerWrite = 100
)

// PutPremiere creates or replaces the announced peak of premiere.VideoID.
func (c *Catalog) PutPremiere(ctx context.Context, premiere video.Premiere) error {
	return c.shards[0].setValue(ctx, premierePrefix+premiere.VideoID, encodeValue(premiere), putPremiereChange(premiere))
}

// DeletePremiere removes the announced peak of the video, if there is one.
func (c *Catalog) DeletePremiere(ctx context.Context, videoID string) error {
	return c.shards[0].setValue(ctx, premierePrefix+videoID, "", putPremiereChange(video.Premiere{VideoID: videoID}))
}

func putPremiereChange(premiere video.Premiere) clientv3.Op {
	return clientv3.OpPut(premiereChangePrefix+premiere.VideoID, encodeValue(premiere))
}

// ScanPremieres visits all announced peaks in ID order.
func (c *Catalog) ScanPremieres(ctx context.Context, visit func(video.Premiere) error) error {
	return scanValues(ctx, c.shards[0], premierePrefix, func(_ *mvccpb.KeyValue, premiere video.Premiere) error { return visit(premiere) })
}

// TakePremiereChanges visits each premiere that changed since the previous call, at least once. A
// deleted one has no ExpectedViewers.
func (l *Leadership) TakePremiereChanges(ctx context.Context, visit func(video.Premiere)) error {
	var visited []*mvccpb.KeyValue
	err := scanValues(ctx, l.shards[0], premiereChangePrefix, func(entry *mvccpb.KeyValue, premiere video.Premiere) error {
		visit(premiere)
		visited = append(visited, entry)
		return nil
	})
	for batch := range slices.Chunk(visited, premiereChangesPerWrite) {
		var removals []clientv3.Op
		for _, entry := range batch {
			key := string(entry.Key)
			removals = append(removals, clientv3.OpTxn([]clientv3.Cmp{hasRevision(key, entry.ModRevision)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		}
		if err == nil {
			err = l.applyFenced(ctx, 0, removals...)
		}
	}
	return err
}
