package server

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// A scrub is followed by a delay of scrubDelayFactor times its duration, within these limits.
	minScrubDelay, maxScrubDelay = 2 * time.Second, 10 * time.Minute
	scrubDelayFactor             = 200
	damagedStopTimeout           = 30 * time.Second
	// damageReportDuration keeps a replaced replica in the health report: its disk is still suspect.
	damageReportDuration = 10 * time.Minute
)

// scrubDatabase finds the damage that no read touches, before a second member has some too.
func scrubDatabase(ctx context.Context, server *etcdadapter.Server) {
	for delay := minScrubDelay; wait.Sleep(ctx, delay); {
		startedAt := time.Now()
		server.Scrub(ctx)
		delay = min(max(minScrubDelay, scrubDelayFactor*time.Since(startedAt)), maxScrubDelay)
	}
}

// enforceStop ends the process if a damaged replica does not stop: an invalid page can leave etcd in
// an endless loop, or with a locked mutex.
func enforceStop(server *etcdadapter.Server, isStopped <-chan struct{}) {
	for {
		damage := server.GetDamage()
		select {
		case <-isStopped:
			return
		case <-time.After(damagedStopTimeout):
		}
		if damage != nil {
			panic(fmt.Sprintf("a replica has not stopped within %s: %v", damagedStopTimeout, damage))
		}
	}
}

// recordDamage makes the stopped replica count as an empty disk. Its files stay until a copy replaces them.
func (r *replica) recordDamage(damage *etcdadapter.DamageError) {
	r.logger.Error("the replica counts as empty until it is copied from another member", "directory", r.files.Directory, "error", damage)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDamaged, r.status.Damage = true, damage.Cause.Error()
	r.status.Started, r.status.Position, r.status.Detail = false, control.LogPosition{}, damage.Error()
}

// installFiles replaces the replica by database, or by an empty one for nil.
func (r *replica) installFiles(database io.Reader, minIndex uint64) error {
	err := r.files.Install(database, minIndex, r.committed)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && r.isDamaged {
		r.isDamaged, r.replacedAt = false, time.Now()
	}
	return err
}
