package controller

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func newReplicaJob(placement *video.Placement) mover.Job {
	objects := video.NewObjectSet(video.ObjectRange{First: 1, Count: 10})
	target := video.Copy{Node: 13, Fragment: video.ReplicaFragment, ID: video.NewReplicaID(), Range: objects.GetBounds(), Objects: objects}
	return mover.Job{Purpose: mover.PurposeReplica, Placement: placement, Target: target}
}

func TestOnlyConcurrentRepairsAndDrainsThrottleAFill(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	first, second, term := c.upload("pilot", 1), c.upload("finale", 1), c.newIdleLeader()
	for purpose, expected := range map[mover.Purpose]bool{mover.PurposeRepair: true, mover.PurposeDrain: true, mover.PurposeRebalance: false} {
		started, released := make(chan struct{}, 2), make(chan struct{})
		c.onStep.Store(new(func(string, *fakeNode) error {
			started <- struct{}{}
			<-released
			return errors.New("the pull has failed")
		}))
		var group sync.WaitGroup
		var areRestoring []bool
		for _, record := range []*video.Record{first, second} {
			job := mover.Job{Purpose: purpose, Placement: c.getPlacement(record), Target: video.Copy{Node: 13, ID: video.NewCopyID()}}
			group.Go(func() { assert.Error(t, term.mover.CreateCopy(t.Context(), job)) })
			<-started
			assert.Equal(t, expected, c.lastPull.Load().IsRestoration, "precedence of %s in the disk queues", purpose)
			areRestoring = append(areRestoring, term.mover.IsRestoring())
		}
		close(released)
		group.Wait()
		require.Equal(t, []bool{false, expected, false}, append(areRestoring, term.mover.IsRestoring()), purpose)
	}
}

// blockingObserver holds each transaction of a video other than "pilot" until released is closed.
type blockingObserver struct {
	placementObserver
	blockedCount *atomic.Int64
	released     chan struct{}
}

func (o blockingObserver) SetPlacement(placement *video.Placement) {
	if placement.ID != "pilot" {
		o.blockedCount.Add(1)
		<-o.released
	}
}

func TestReplicasLeaveTheCatalogToOtherWrites(t *testing.T) {
	t.Parallel()
	const shardCount = 2
	const maxEditCount = shardCount * mover.ReplicaEditsPerShard
	c := startFakeCluster(t, 13, shardCount)
	var records []*video.Record
	require.NoError(t, backup.LoadRecords(t.Context(), c.catalog, func(yield func(*video.Record) bool) {
		for index := range maxEditCount + 8 {
			records = append(records, catalogtest.NewRecord(fmt.Sprint("video-", index), 1))
			if c.writeFiles(records[index]); !yield(records[index]) {
				return
			}
		}
	}))
	repaired, term := c.getPlacement(c.upload("pilot", 1)), c.newIdleLeader()
	observer := blockingObserver{placementObserver{term, c.metrics}, new(atomic.Int64), make(chan struct{})}
	copier := mover.New(mover.Config{Catalog: term.catalog, Fleet: term.fleet, Verifier: term.verifier, Observer: observer, Logger: term.logger})
	var group sync.WaitGroup
	defer group.Wait()
	defer close(observer.released)
	for _, record := range records {
		group.Go(func() {
			assert.NoError(t, copier.CreateCopy(t.Context(), newReplicaJob(&video.Placement{Record: *record})))
		})
	}
	c.waitUntil(func(t *assert.CollectT) {
		assert.GreaterOrEqual(t, observer.blockedCount.Load(), int64(maxEditCount))
	})
	repair := mover.Job{Purpose: mover.PurposeRepair, Placement: repaired, Target: video.Copy{Node: 13, ID: video.NewCopyID()}}
	require.NoError(t, copier.CreateCopy(t.Context(), repair))
	require.EqualValues(t, maxEditCount, observer.blockedCount.Load())
}
