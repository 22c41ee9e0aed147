package faults_test

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	restorerCount = 4
	// restoredPurpose is in the IDs that get undeletes.
	restoredPurpose = editedPurpose + "-restored"
)

func (w *workload) undeleteVideo(gateway, id string) {
	w.sendForRecord(operation{Kind: kindUndelete, ID: id, Gateway: gateway}, http.MethodPost, "/undelete", nil)
}

// restoreVideo races deletes and undeletes against other writes. It then leaves the video in the trash for
// takedownTimeout or longer, so that faults hit it there, and reads it after the last undelete.
func (w *workload) restoreVideo(ctx context.Context, random *rand.Rand, id string) {
	w.uploadRandom(random, id)
	started := w.openStream(ctx, chooseOne(random, w.gateways), id)
	if started == nil {
		return
	}
	readOnAllGateways := func() {
		for _, gateway := range w.gateways {
			w.readSegment(gateway, started, operation{})
			w.download(gateway, id, 0, 0)
		}
	}
	readOnAllGateways()
	for range random.IntN(4) {
		var group sync.WaitGroup
		for _, send := range []func(*rand.Rand){
			func(random *rand.Rand) { w.deleteVideo(chooseOne(random, w.gateways), id) },
			func(random *rand.Rand) { w.undeleteVideo(chooseOne(random, w.gateways), id) },
			func(random *rand.Rand) { w.sendEdit(random, id, started.version) },
		} {
			writerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			group.Go(func() {
				time.Sleep(drawDuration(writerRandom, 0, 80*time.Millisecond))
				send(writerRandom)
			})
		}
		group.Wait()
	}
	w.deleteVideo(chooseOne(random, w.gateways), id)
	wait.Sleep(ctx, drawDuration(random, takedownTimeout, 3*takedownTimeout))
	readOnAllGateways()
	w.undeleteVideo(chooseOne(random, w.gateways), id)
	readOnAllGateways()
}

// isUndeleteRefusal reports a response that the linearizability check decides.
func (o *operation) isUndeleteRefusal() bool {
	return o.Kind == kindUndelete && (o.Status == http.StatusNotFound || o.Status == http.StatusConflict)
}

// mayBeUndeleted reports whether an undelete may have taken effect between earlier and read.
func (c *checker) mayBeUndeleted(earlier, read *operation) bool {
	return slices.ContainsFunc(c.byID[read.ID], func(write *operation) bool {
		return write.Kind == kindUndelete && !write.IsUnsent && !write.isUndeleteRefusal() && getLatestEffect(write) > earlier.Call && write.Call < read.Return
	})
}

// isUndeleted reports whether an undelete of version lies between deletion and a read on a gateway without a fault.
func (c *checker) isUndeleted(deletion, read *operation, version string) bool {
	return deletion.Kind == kindDelete && slices.ContainsFunc(c.byID[read.ID], func(write *operation) bool {
		return write.Kind == kindUndelete && write.isSuccess() && write.Version == version && getLatestEffect(deletion) < write.Call && write.Return < read.Call
	}) && !c.isExcused(read)
}
