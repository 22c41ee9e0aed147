package peercache

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
)

// The hits on an entry are reported together: once in hotReportInterval if they are more frequent
// than that, and once in idleReportInterval while the disks have spare capacity.
const (
	hotReportInterval  = time.Second
	idleReportInterval = 30 * time.Second
)

// lease lets a stream read the objects [next, end) in order without a lookup.
type lease struct {
	next, end int
	forecast  reuse.Forecast
}

func newLookup(request *Request) *lookup {
	return &lookup{Video: videoKey{Version: request.Key.Version, ObjectCount: request.ObjectCount}, Access: request.Access}
}

// lookUp returns an empty result if the coordinator fails.
func (c *Cache) lookUp(ctx context.Context, query *lookup, timeout time.Duration) (result *lookupResult) {
	var err error
	if coordinator := c.findCoordinator(query.Video.Version); coordinator == nil {
		result, err = c.directory.lookUp(ctx, query)
	} else {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if result, err = lookUpProcedure.Call(callContext, c.Client, coordinator.address, query); err != nil && ctx.Err() == nil {
			coordinator.isUp.Store(false)
		}
	}
	if err != nil {
		return &lookupResult{}
	}
	return result
}

func (c *Cache) claimObject(ctx context.Context, request *Request) *lookupResult {
	stream, index, query := request.Access.Stream, request.Access.Object, newLookup(request)
	query.Claimant, query.AcceptsLease = c.id, !request.AreDisksBusy && !request.WillPin && c.findCoordinator(request.Key.Version) != nil
	if query.AcceptsLease {
		if held, _ := c.leases.GetIfPresent(stream); index == held.next && index < held.end {
			held.next++
			c.leases.Set(stream, held)
			return &lookupResult{Forecast: held.forecast}
		}
	}
	if !request.WillPin {
		query.Price = c.Local.GetPrice()
	}
	result := c.lookUp(ctx, query, request.getCallTimeout())
	if query.AcceptsLease {
		c.leases.Set(stream, lease{next: index + 1, end: index + 1 + result.LeaseObjects, forecast: result.Forecast})
	}
	return result
}

// reportHit tells the coordinator of a local hit, and updates the entry's forecast.
func (c *Cache) reportHit(request *Request, entry *segmentcache.Entry) {
	key, now := request.Key, time.Now().UnixNano()
	if !request.AreDisksBusy && now-entry.ReportedAt.Load() < int64(hotReportInterval) {
		entry.UnreportedHits.Add(1)
		return
	}
	var current segmentcache.Retention
	c.Local.UpdateRetention(key, func(retention *segmentcache.Retention) { current = *retention })
	var interval time.Duration
	isRemote := c.findCoordinator(key.Version) != nil
	if isRemote && !request.AreDisksBusy {
		interval = idleReportInterval
	} else if current.Interval > 0 && current.Interval < hotReportInterval {
		interval = hotReportInterval
	}
	if reportedAt := entry.ReportedAt.Load(); now-reportedAt < int64(interval) || !entry.ReportedAt.CompareAndSwap(reportedAt, now) {
		entry.UnreportedHits.Add(1)
		return
	}
	query := newLookup(request)
	if query.Access.SkippedCount = int(entry.UnreportedHits.Swap(0)); current.ReplicaCount == 0 {
		query.Claimant = c.id // The coordinator may have changed.
	}
	report := func() {
		if forecast := c.lookUp(context.Background(), query, maxCallTimeout).Forecast; forecast != (reuse.Forecast{}) {
			c.Local.UpdateRetention(key, func(retention *segmentcache.Retention) { retention.Forecast = forecast })
		}
	}
	if isRemote {
		c.startBackgroundCall(report)
	} else {
		report()
	}
}
