package faults_test

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	editorCount = 8
	// editedPurpose is in the IDs that get conditional writes, rollbacks and purges.
	editedPurpose   = "edited"
	takedownTimeout = 10 * time.Second
	// purgeTimeout is the time in which the controller purges the retained versions after an interrupted delete.
	purgeTimeout = 10 * time.Second
)

// runEditors needs the default --stream-lifetime and --trash-retention, since the checker does not model the expiry of retained versions.
func (w *workload) runEditors(ctx context.Context, t *testing.T) {
	var group sync.WaitGroup
	group.Go(func() { w.runTrackEditors(ctx, t) })
	group.Go(func() { w.runPublisher(ctx) })
	for index := range restorerCount {
		group.Go(func() {
			for random := newRandom("restorer", index); wait.Sleep(ctx, drawDuration(random, 0, 2*time.Second)); {
				w.restoreVideo(ctx, random, w.newID(restoredPurpose))
			}
		})
	}
	for index := range editorCount {
		group.Go(func() {
			for random := newRandom("editor", index); ctx.Err() == nil; {
				wait.Sleep(ctx, drawDuration(random, 0, 2*time.Second))
				w.editVideo(ctx, random, w.newID(editedPurpose))
			}
		})
	}
	group.Wait()
}

// editVideo fills every cache with two versions, and sometimes a read replica. It races writes against each other,
// deletes the video, and requests the cached segments again after takedownTimeout.
func (w *workload) editVideo(ctx context.Context, random *rand.Rand, id string) {
	var streams []*stream
	for range 2 {
		w.uploadRandom(random, id)
		started := w.openStream(ctx, chooseOne(random, w.gateways), id)
		if started == nil {
			return
		}
		streams = append(streams, started)
	}
	if random.IntN(3) == 0 {
		w.makePopular(ctx, random, id)
	}
	readOnAllGateways := func() {
		for _, started := range streams {
			for _, gateway := range w.gateways {
				w.readSegment(gateway, started, operation{})
				w.readSegment(gateway, started, operation{Index: random.IntN(len(started.segmentPaths))})
			}
		}
	}
	readOnAllGateways()
	for range 3 {
		var group sync.WaitGroup
		for range 3 {
			writerRandom, version := rand.New(rand.NewPCG(random.Uint64(), 0)), chooseOne(random, streams).version
			group.Go(func() { w.sendEdit(writerRandom, id, version) })
		}
		group.Wait()
	}
	if result := w.deleteVideo(chooseOne(random, w.gateways), id); !result.isSuccess() && !result.IsUnsent {
		w.lookUp(chooseOne(random, w.gateways), id)
		wait.Sleep(ctx, purgeTimeout)
	}
	wait.Sleep(ctx, takedownTimeout)
	readOnAllGateways()
}

// sendEdit sends one random write that names version, and then a lookup.
func (w *workload) sendEdit(random *rand.Rand, id, version string) {
	next := operation{ID: id, Gateway: chooseOne(random, w.gateways), Condition: chooseOne(random, []string{"", "", version, version, conditionAbsent})}
	defer w.lookUp(next.Gateway, id)
	next.Kind = chooseOne(random, []operationKind{kindUpload, kindUpload, kindUpload, kindRollback, kindRollback, kindRollback, kindDelete, kindPurge})
	if next.Kind != kindUpload {
		time.Sleep(drawDuration(random, 0, 80*time.Millisecond)) // An upload takes about that long to reach its commit.
	}
	switch next.Kind {
	case kindUpload:
		next.Content = w.newContent(2000, 1001)
		w.sendForRecord(next, http.MethodPut, next.Content.formatQuery(), next.Content.getBytes())
	case kindRollback:
		next.Version = version
		w.sendForRecord(next, http.MethodPost, "/versions/"+version+"/rollback", nil)
	case kindPurge:
		next.Version, next.Condition = version, ""
		w.send(next, http.MethodDelete, "/v1/videos/"+id+"/versions/"+version, nil, nil)
	default:
		w.send(next, http.MethodDelete, "/v1/videos/"+id, nil, nil)
	}
}
