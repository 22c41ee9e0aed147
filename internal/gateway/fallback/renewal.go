package fallback

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	renewalInterval = 5 * time.Second
	// maxSharedInterval limits the effect of slow polls on the interval.
	maxSharedInterval = 5 * time.Minute
	// renewalTimeout bounds the polls of one round, and separately its repeated reads.
	renewalTimeout = 2 * time.Second
	// maxRepeatedReads and delayPerUnnumberedWrite bound a gateway's load on the members to about 50 reads and 1,000 keys a second.
	maxRepeatedReads        = 256
	delayPerUnnumberedWrite = time.Millisecond
)

// logPoll has consumed every write of its shard from before startedAt, and none from after endedAt.
type logPoll struct{ startedAt, endedAt time.Time }

// getDuration returns 0 for nil.
func (p *logPoll) getDuration() time.Duration {
	if p == nil {
		return 0
	}
	return p.endedAt.Sub(p.startedAt)
}

// logFollower is the state of RenewReads for one shard.
type logFollower struct {
	checkpoint changelog.Checkpoint
	// latest is the last successful poll, and isChanged has the IDs that were written since previous, or is nil if those are unknown.
	previous, latest *logPoll
	isChanged        map[string]bool
	hasAnswered      bool // in this round
}

// RenewReads keeps the cached reads current while their shards answer, until ctx ends. A proof then needs the storage nodes to
// remember only the outage, and not the time since a client's last request (journal/bugs/storage_restart_stops_starts_without_members.md).
func (r *Reader) RenewReads(ctx context.Context, store *catalog.Catalog) {
	followers := make([]logFollower, store.ShardCount())
	for interval := renewalInterval; wait.Sleep(ctx, interval); {
		if !r.config.Markers.CanProve() { // v0.7.0 logs nothing.
			clear(followers)
			continue
		}
		var polls sync.WaitGroup
		for shardIndex := range followers {
			polls.Go(func() { followers[shardIndex].pollLog(ctx, store, shardIndex) })
		}
		polls.Wait()
		r.repeatReads(ctx, r.confirmReads(followers))
		interval = computeInterval(followers, r.config.Markers.CountGateways())
	}
}

// computeInterval lets the members serve about one poll at a time for all gateways together. A poll visits an
// index entry for each write since the shard's compaction (journal/bugs/renewal_overloads_members.md).
func computeInterval(followers []logFollower, gatewayCount int) time.Duration {
	var roundDuration, unnumberedDelay time.Duration
	for _, follower := range followers {
		roundDuration += min(follower.previous.getDuration(), follower.latest.getDuration()) // An election delays only one.
		unnumberedDelay += time.Duration(follower.checkpoint.CountUnnumberedWrites()) * delayPerUnnumberedWrite
	}
	return max(renewalInterval, unnumberedDelay, min(time.Duration(gatewayCount)*roundDuration, maxSharedInterval))
}

func (f *logFollower) pollLog(ctx context.Context, store *catalog.Catalog, shardIndex int) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	startedAt := time.Now()
	isChanged, next, err := store.ListChangedIDs(ctx, shardIndex, f.checkpoint)
	if f.hasAnswered = err == nil; f.hasAnswered {
		f.checkpoint, f.isChanged, f.previous, f.latest = next, isChanged, f.latest, &logPoll{startedAt, time.Now()}
	}
}

// isCurrent reports whether cached includes every write of its video that the latest poll has consumed.
func (f *logFollower) isCurrent(cached *cachedRead) bool {
	if f.isChanged == nil || f.isChanged[cached.videoID] {
		return false
	}
	return cached.confirmedBy.Load() == f.previous || !cached.position.CurrentAt.Before(f.previous.endedAt)
}

// confirmReads marks the cached reads that are still current, and returns up to maxRepeatedReads others by their cache keys.
func (r *Reader) confirmReads(followers []logFollower) (outdated map[string]*cachedRead) {
	outdated, incarnation := map[string]*cachedRead{}, r.config.GetIncarnation()
	for key, cached := range r.lastReads.All() {
		switch follower := &followers[cached.shard.Index]; {
		case !follower.hasAnswered || !catalog.HasLoggedWrites(cached.videoID):
		case follower.isCurrent(cached) && cached.position.Incarnation == incarnation:
			cached.confirmedBy.Store(follower.latest)
		case len(outdated) < maxRepeatedReads:
			outdated[key] = cached
		}
	}
	return outdated
}

// repeatReads leaves what fails to the next round.
func (r *Reader) repeatReads(ctx context.Context, outdated map[string]*cachedRead) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	for key, cached := range outdated {
		read := r.prepareVideoRead(cached.shard, parseCacheKey(key))
		if read == nil {
			return
		}
		entries, revision, err := cached.shard.ReadWithRevision(ctx, read.operations...)
		if err != nil {
			return
		}
		read.RecordResult(kv.ReadResult{Entries: entries, Revision: revision})
	}
}
