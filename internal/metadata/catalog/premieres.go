package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// premiereChangesPerWrite keeps a transaction within etcd's 128 operations.
const premiereChangesPerWrite = 100

// PutPremiere creates or replaces the announced peak of premiere.VideoID.
func (c *Catalog) PutPremiere(ctx context.Context, premiere video.Premiere) error {
	return c.PutPremiereIf(ctx, premiere, video.Precondition{})
}

// PutPremiereIf is PutPremiere under a precondition on the stored premiere. It returns ErrNotFound if it finds the video of premiere.VideoCreatedAt deleted.
func (c *Catalog) PutPremiereIf(ctx context.Context, premiere video.Premiere, precondition video.Precondition) error {
	if precondition != (video.Precondition{}) {
		if err := c.checkPremieresLoaded(ctx); err != nil {
			return err
		}
	}
	err := c.updatePremiere(ctx, premiere.VideoID, precondition, func(ctx context.Context, _ video.Premiere) (_ video.Premiere, err error) {
		if !premiere.VideoCreatedAt.IsZero() { // After a delete, the stored premiere may be that of a later video.
			_, err = c.GetVideoSince(ctx, premiere.VideoID, premiere.VideoCreatedAt)
		}
		return premiere, err
	})
	if err != nil || premiere.VideoCreatedAt.IsZero() {
		return err
	}
	return c.removeOrphanedPremiere(ctx, premiere.VideoID, false)
}

// removeOrphanedPremiere cancels the premiere of id if the video has been deleted since its announcement. The
// two may be in different shards, so both a delete and an announcement call it after their own commit.
// A premiere without VideoCreatedAt belongs to the current video, unless followsOwnDelete: the caller has just committed a delete.
func (c *Catalog) removeOrphanedPremiere(ctx context.Context, id string, followsOwnDelete bool) error {
	premiere, err := c.readPremiere(ctx, id)
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if premiere.VideoCreatedAt.IsZero() && !followsOwnDelete {
		_, err = c.GetVideo(ctx, id)
	} else {
		_, err = c.GetVideoSince(ctx, id, premiere.VideoCreatedAt)
	}
	if !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	// The history in ctx is that of the video's shard.
	return c.DeletePremiereIfUnchanged(context.WithValue(ctx, historyContextKey{}, nil), premiere)
}

// FinishAnnouncement repeats the last step of PutPremiereIf, whose caller may have ended before its commit.
func (l *Leadership) FinishAnnouncement(ctx context.Context, id string) error {
	return schema.SkipDecodeError(ctx, l.removeOrphanedPremiere(ctx, id, false))
}

// checkPremieresLoaded fails while a restore may still add premieres. A rebuild adds none.
// It also follows an access, during whose retries an empty catalog may replace the members.
func (c *Catalog) checkPremieresLoaded(ctx context.Context) error {
	if _, err := c.shards[0].readComplete(bypassRebuildGate(ctx)); err != nil {
		return err
	}
	return c.CheckRestoreComplete(ctx)
}

// DeletePremiere removes the announced peak of the video, if there is one.
func (c *Catalog) DeletePremiere(ctx context.Context, videoID string) error {
	return c.DeletePremiereIf(ctx, videoID, video.Precondition{})
}

// DeletePremiereIf is DeletePremiere under a precondition on the stored premiere.
func (c *Catalog) DeletePremiereIf(ctx context.Context, videoID string, precondition video.Precondition) error {
	if err := c.checkPremieresLoaded(ctx); err != nil {
		return err
	}
	if err := c.updatePremiere(ctx, videoID, precondition, func(context.Context, video.Premiere) (video.Premiere, error) { return video.Premiere{}, nil }); err != nil {
		return err
	}
	return c.checkPremieresLoaded(ctx)
}

// DeletePremiereIfUnchanged removes a premiere that was read from the catalog, unless another has replaced it.
// It is idempotent, so it is not the write of an Attempt in ctx.
func (c *Catalog) DeletePremiereIfUnchanged(ctx context.Context, expected video.Premiere) error {
	return c.updatePremiere(WithAttempt(ctx, nil), expected.VideoID, video.Precondition{}, func(_ context.Context, stored video.Premiere) (video.Premiere, error) {
		if schema.EncodeValue(stored) == schema.EncodeValue(expected) {
			return video.Premiere{}, nil
		}
		return stored, nil
	})
}

// updatePremiere stores the result of edit. The zero Premiere stands for an absent one.
func (c *Catalog) updatePremiere(ctx context.Context, videoID string, precondition video.Precondition, edit func(ctx context.Context, stored video.Premiere) (video.Premiere, error)) error {
	key := schema.PremierePrefix + videoID
	return c.updateOnce(ctx, SettingsID, &Receipt{IsComplete: true}, func(ctx context.Context) (*change, error) {
		var stored video.Premiere
		revision, err := c.shards[0].ReadValue(ctx, key, &stored)
		if err == nil {
			err = precondition.CheckTag("the premiere", stored.FormatEntityTag())
		}
		if err != nil {
			return nil, err
		}
		premiere, err := edit(ctx, stored)
		if err != nil || schema.EncodeValue(premiere) == schema.EncodeValue(stored) {
			return nil, err
		}
		store := clientv3.OpPut(key, schema.EncodeValue(premiere))
		if premiere.VideoID == "" {
			store, premiere.VideoID = clientv3.OpDelete(key), videoID
		}
		return &change{conditions: []clientv3.Cmp{kv.HasRevision(key, revision)}, operations: []clientv3.Op{store, putPremiereChange(premiere)}}, nil
	})
}

func putPremiereChange(premiere video.Premiere) clientv3.Op {
	return clientv3.OpPut(schema.PremiereChangePrefix+premiere.VideoID, schema.EncodeValue(premiere))
}

// GetPremiere returns the announced peak of the video, or ErrNotFound.
func (c *Catalog) GetPremiere(ctx context.Context, videoID string) (video.Premiere, error) {
	if err := c.checkPremieresLoaded(ctx); err != nil {
		return video.Premiere{}, err
	}
	premiere, err := c.readPremiere(ctx, videoID)
	if errors.Is(err, kv.ErrNotFound) {
		err = cmp.Or(c.checkPremieresLoaded(ctx), err)
	}
	return premiere, err
}

func (c *Catalog) readPremiere(ctx context.Context, videoID string) (premiere video.Premiere, err error) {
	revision, err := c.shards[0].ReadValue(ctx, schema.PremierePrefix+videoID, &premiere)
	if err == nil && revision == 0 {
		err = fmt.Errorf("premiere of video %q: %w", videoID, kv.ErrNotFound)
	}
	return premiere, err
}

// ListPremieres returns, in ID order, up to limit peaks whose video ID is greater than after and whose
// ramp ends after endsAfter.
func (c *Catalog) ListPremieres(ctx context.Context, after string, limit int, endsAfter time.Time) (premieres []video.Premiere, err error) {
	if err := c.checkPremieresLoaded(ctx); err != nil {
		return nil, err
	}
	errPageFull, keys := errors.New("page is full"), kv.GetPrefixRange(schema.PremierePrefix)
	keys.Start += after + "\x00"
	err = c.shards[0].ScanRange(ctx, keys, func(entry *mvccpb.KeyValue) error {
		var premiere video.Premiere
		if err := schema.DecodeValue(entry, &premiere); err != nil || !premiere.StartsAt.Add(premiere.Ramp).After(endsAfter) {
			return err
		}
		if premieres = append(premieres, premiere); len(premieres) == limit {
			return errPageFull
		}
		return nil
	})
	if err == nil || errors.Is(err, errPageFull) {
		err = c.checkPremieresLoaded(ctx)
	}
	return premieres, err
}

// ScanPremieres visits all announced peaks in ID order.
func (c *Catalog) ScanPremieres(ctx context.Context, visit func(video.Premiere) error) error {
	return kv.ScanValues(ctx, c.Shards[0], schema.PremierePrefix, func(_ *mvccpb.KeyValue, premiere video.Premiere) error { return visit(premiere) })
}

// TakePremiereChanges visits each premiere that changed since the previous call, at least once. A
// deleted one has no ExpectedViewers. revision is that of the change in shard 0.
func (l *Leadership) TakePremiereChanges(ctx context.Context, visit func(premiere video.Premiere, revision int64)) error {
	var visited []*mvccpb.KeyValue
	err := kv.ScanValues(ctx, l.Shards[0], schema.PremiereChangePrefix, func(entry *mvccpb.KeyValue, premiere video.Premiere) error {
		visit(premiere, entry.ModRevision)
		visited = append(visited, entry)
		return nil
	})
	for batch := range slices.Chunk(visited, premiereChangesPerWrite) {
		var removals []clientv3.Op
		for _, entry := range batch {
			key := string(entry.Key)
			removals = append(removals, clientv3.OpTxn([]clientv3.Cmp{kv.HasRevision(key, entry.ModRevision)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		}
		if err == nil {
			err = l.ApplyFenced(ctx, 0, removals...)
		}
	}
	return err
}
