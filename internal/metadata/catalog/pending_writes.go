package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	maxConcurrentPublications = 32
)

func putPendingWrite(batch MarkerBatch) clientv3.Op {
	return clientv3.OpPut(schema.PendingPrefix+batch.VideoID+schema.IDSeparator+rand.Text(), schema.EncodeValue(batch))
}

func getPendingRange(id string) kv.Range {
	return kv.GetPrefixRange(schema.PendingPrefix + id + schema.IDSeparator)
}

func parsePendingID(key []byte) string {
	id, _, _ := strings.Cut(schema.ParseVideoID(key), schema.IDSeparator)
	return id
}

// listPendingRanges returns the ranges of the videos whose keys, of the form <prefix><id>[/...], operations read.
func listPendingRanges(operations []clientv3.Op) (ranges []kv.Range) {
	for _, operation := range operations {
		if id := schema.ParseVideoID(operation.KeyBytes()); id != "" {
			ranges = append(ranges, getPendingRange(id))
		}
	}
	slices.SortFunc(ranges, func(a, b kv.Range) int { return strings.Compare(a.Start, b.Start) })
	return slices.Compact(ranges)
}

func listRangeReads(ranges []kv.Range, options ...clientv3.OpOption) (reads []clientv3.Op) {
	for _, keys := range ranges {
		reads = append(reads, clientv3.OpGet(keys.Start, append(options, clientv3.WithRange(keys.End))...))
	}
	return reads
}

// readPublished implements readComplete. It publishes the pending writes of the videos that it has read, unless
// the caller is a rebuild, which answers no client, or runs within runConfirmed, which publishes them at its end.
func (s *shard) readPublished(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, error) {
	var ranges []kv.Range
	if getHistory(ctx) == nil && ctx.Value(rebuildBypassKey{}) == nil {
		ranges = listPendingRanges(operations)
	}
	results, _, err := s.readCompleteWithRevision(ctx, slices.Concat(operations, listRangeReads(ranges, clientv3.WithKeysOnly()))...)
	if err != nil {
		return nil, err
	} else if len(slices.Concat(results[len(operations):]...)) == 0 {
		return results[:len(operations)], nil
	}
	err = s.runPublishedRead(ctx, func(ctx context.Context) (_ []kv.Range, err error) {
		results, err = s.readPublished(ctx, operations...)
		return ranges, err
	})
	return results, err
}

// runPublishedRead runs read, and then publishes the pending writes in the ranges that it returns. If it returns
// nil, the catalog was complete, and all that read has seen of their videos survives its loss.
func (s *shard) runPublishedRead(ctx context.Context, read func(context.Context) ([]kv.Range, error)) error {
	ctx, err := withHistory(WithAttempt(ctx, nil), s.readCompleteWithRevision)
	if err != nil {
		return err
	}
	ranges, err := read(ctx)
	if err != nil {
		return err
	}
	return s.forEachPendingVideo(ctx, ranges, func(ctx context.Context, entries []*mvccpb.KeyValue) error {
		// The starts of a popular video must not each send the markers.
		result := s.publications.DoChan(getHistory(ctx).id+string(entries[len(entries)-1].Key), func() (any, error) {
			return nil, s.publishEntries(context.WithoutCancel(ctx), entries)
		})
		select {
		case shared := <-result:
			return shared.Err
		case <-ctx.Done():
			return fmt.Errorf("%w (video %q): %w", ErrTooFewMarkers, parsePendingID(entries[0].Key), ctx.Err())
		}
	})
}

// PublishPendingWrites returns nil once the markers of all writes of id that were committed before the call are stored, removals in their range.
func (c *Catalog) PublishPendingWrites(ctx context.Context, id string) error {
	return c.runConfirmed(ctx, id, func(ctx context.Context) error {
		getHistory(ctx).requiresRange = true
		return nil
	})
}

// PublishAbandonedWrites publishes those pending writes of a shard that are among previousKeys, and returns the argument of the next call.
func (c *Catalog) PublishAbandonedWrites(ctx context.Context, shardIndex int, previousKeys map[string]bool) (map[string]bool, error) {
	keys, isAbandoned := map[string]bool{}, map[string]bool{}
	addKey := func(entry *mvccpb.KeyValue) error {
		if keys[string(entry.Key)] = true; previousKeys[string(entry.Key)] {
			isAbandoned[parsePendingID(entry.Key)] = true
		}
		return nil
	}
	err := cmp.Or(c.shards[shardIndex].Scan(ctx, schema.PendingPrefix, addKey), c.shards[shardIndex].Scan(ctx, schema.UnspreadPrefix, addKey))
	var publications errgroup.Group
	publications.SetLimit(maxConcurrentPublications)
	for id := range isAbandoned {
		publications.Go(func() error { return schema.SkipDecodeError(ctx, c.PublishPendingWrites(ctx, id)) })
	}
	return keys, cmp.Or(err, publications.Wait())
}

// ListPendingVideos returns the IDs of a shard that have a pending write.
func (c *Catalog) ListPendingVideos(ctx context.Context, shardIndex int) (map[string]bool, error) {
	results, err := c.shards[shardIndex].Read(ctx, clientv3.OpGet(schema.PendingPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()))
	isPending := map[string]bool{}
	for _, entry := range slices.Concat(results...) {
		isPending[parsePendingID(entry.Key)] = true
	}
	return isPending, err
}

// publishWrites publishes the pending writes of id. It must run within runConfirmed.
func (s *shard) publishWrites(ctx context.Context, id string) error {
	ranges := []kv.Range{getPendingRange(id)}
	if current := getHistory(ctx); current.requiresRange || current.requiresHideRange {
		ranges = append(ranges, kv.GetPrefixRange(schema.UnspreadPrefix+id+schema.IDSeparator))
	}
	return s.forEachPendingVideo(bypassRebuildGate(ctx), ranges, s.publishEntries)
}

// forEachPendingVideo calls publish with the entries of each video in ranges, in commit order. It
// returns errHistoryChanged unless the shard has the history of ctx, in which an absent key proves a publication.
func (s *shard) forEachPendingVideo(ctx context.Context, ranges []kv.Range, publish func(context.Context, []*mvccpb.KeyValue) error) error {
	// An empty catalog has the history of one that was never lost, so the read must refuse it.
	results, _, err := s.readCompleteWithRevision(ctx, append(listRangeReads(ranges), clientv3.OpGet(schema.HistoryKey))...)
	if err != nil {
		return err
	} else if string(append(results[len(ranges)], nil)[0].GetValue()) != getHistory(ctx).id {
		return errHistoryChanged
	}
	pending, byID := slices.Concat(results[:len(ranges)]...), map[string][]*mvccpb.KeyValue{}
	slices.SortFunc(pending, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	for _, entry := range pending {
		id := parsePendingID(entry.Key)
		byID[id] = append(byID[id], entry)
	}
	publications, ctx := errgroup.WithContext(ctx)
	publications.SetLimit(maxConcurrentPublications)
	for _, entries := range byID {
		publications.Go(func() error {
			if err := ctx.Err(); err != nil {
				return s.NewUnavailableError(err)
			}
			return publish(ctx, entries)
		})
	}
	return publications.Wait()
}

// publishEntries publishes writes of one video in commit order, so that no rebuild finds one without its predecessors.
func (s *shard) publishEntries(ctx context.Context, entries []*mvccpb.KeyValue) error {
	if s.catalog.markerWriter == nil {
		return fmt.Errorf("%w (video %q; this process sends no markers)", ErrTooFewMarkers, parsePendingID(entries[0].Key))
	}
	var requiredErr error
	isRangeComplete, current := true, getHistory(ctx)
	for chunk := range slices.Chunk(entries, kv.EntriesPerBatch/2) {
		batches, err := s.decodeBatches(ctx, chunk)
		for index := 0; index < len(batches) && err == nil; index++ {
			if err = s.catalog.writeCommitMarkers(ctx, batches[index]); errors.Is(err, ErrTooFewInRange) {
				if current.requiresRange || current.requiresHideRange && batches[index].MayHideFiles() {
					requiredErr = err
				}
				isRangeComplete, err = false, nil
			}
		}
		if err != nil { // The nodes reject the markers of an earlier incarnation.
			return cmp.Or(s.checkHistory(ctx, current), err)
		}
		// update requires the history of ctx, so no rebuild has begun before the markers were stored.
		next := newPublication(chunk, isRangeComplete)
		if err := s.update(WithAttempt(ctx, nil), func(context.Context) (*change, error) { return next, nil }); err != nil {
			return err
		}
	}
	return requiredErr
}

// newPublication returns the change that follows the markers of entries.
func newPublication(entries []*mvccpb.KeyValue, isRangeComplete bool) *change {
	next := &change{}
	for _, entry := range entries {
		if suffix, isPending := strings.CutPrefix(string(entry.Key), schema.PendingPrefix); isRangeComplete {
			next.operations = append(next.operations, clientv3.OpDelete(string(entry.Key)))
		} else if isPending {
			next.operations = append(next.operations, clientv3.OpDelete(string(entry.Key)), clientv3.OpPut(schema.UnspreadPrefix+suffix, string(entry.Value)))
		}
	}
	return next
}

// decodeBatches joins the consecutive batches that only the witnesses receive, such as those of a large purge.
// The state of the video replaces an undecodable batch, which would otherwise block it for good.
func (s *shard) decodeBatches(ctx context.Context, entries []*mvccpb.KeyValue) (batches []MarkerBatch, err error) {
	for _, entry := range entries {
		var batch MarkerBatch
		if schema.DecodeValue(entry, &batch) != nil {
			state, err := s.catalog.GetVideoState(bypassRebuildGate(ctx), parsePendingID(entry.Key))
			if err != nil {
				return nil, err
			}
			batch = MarkerBatch{VideoID: state.ID, Markers: state.listWitnessMarkers()}
		}
		batch.Revision = entry.ModRevision
		if last := len(batches) - 1; last >= 0 && len(batches[last].Homes)+len(batch.Homes) == 0 {
			batches[last].Markers, batches[last].Revision = append(batches[last].Markers, batch.Markers...), batch.Revision
		} else {
			batches = append(batches, batch)
		}
	}
	return batches, nil
}

// writeCommitMarkers is writeMarkers for a batch that may rely on the homes alone.
func (c *Catalog) writeCommitMarkers(ctx context.Context, batch MarkerBatch) error {
	hasHomeQuorum := true
	if batch.OmitsWitnesses {
		batch.HasHomeQuorum = &hasHomeQuorum
	}
	if err := c.writeMarkers(ctx, batch); err != nil || hasHomeQuorum {
		return err
	}
	ctx, reference := bypassRebuildGate(ctx), video.Reference{ID: batch.VideoID, Version: batch.Markers[0].Key.Version}
	if err := c.enableMarkerRepair(ctx, reference); err != nil { // It precedes the markers, so that every later drain repeats them.
		return err
	}
	patterns, err := c.ListPatternMarkers(ctx, reference)
	if err != nil {
		return err
	}
	return c.writeMarkers(ctx, MarkerBatch{VideoID: batch.VideoID, Markers: append(patterns, batch.Markers...), Homes: batch.Homes})
}
