package peercache

import (
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// offloadProcedure makes a gateway take over an object, as if it had received the request.
const offloadProcedure control.Procedure[Request, heartbeat] = "/vodstore.v1.Gateway/OffloadObject"

// offload moves a new entry to a gateway whose cache is in much less demand, if there is one.
func (c *Cache) offload(request *Request, forecast reuse.Forecast) {
	var target *member
	price := c.Local.GetPrice() / priceTolerance
	if forecast.GetWait(0).Seconds()*price >= 1 {
		return // It was not cached.
	}
	for _, known := range *c.members.Load() {
		if known.isUp.Load() && known.getPrice() < price {
			target, price = known, known.getPrice()
		}
	}
	if target == nil {
		return
	}
	offered := *request
	c.startBackgroundCall(func() {
		ctx, cancel := context.WithTimeout(context.Background(), computeTransferTimeout(2*maxCallTimeout, offered.Key))
		defer cancel()
		if target.recordHeartbeat(offloadProcedure.Call(ctx, c.Client, target.address, &offered)); target.isUp.Load() {
			c.markAsReplica(offered.Key)
		}
	})
}

func (c *Cache) handleOffload(ctx context.Context, request *Request) (*heartbeat, error) {
	if request.Key.Length > manifest.MaxObjectBytes {
		return nil, fmt.Errorf("the offloaded object has %d bytes, expected at most %d", request.Key.Length, manifest.MaxObjectBytes)
	}
	request.Deadline, request.AreDisksBusy = time.Now().Add(time.Minute), true
	entry, outcome, err := c.Local.Get(ctx, request.Key, request.Deadline, func() (*buffer.Buffer, segmentcache.Retention, error) {
		return c.takeFromPeers(ctx, request)
	})
	if err == nil {
		entry.Release()
	}
	if outcome == segmentcache.Hit { // A replica becomes the main copy.
		forecast := c.claimObject(ctx, request).Forecast
		c.Local.UpdateRetention(request.Key, func(retention *segmentcache.Retention) { *retention = segmentcache.Retention{Forecast: forecast} })
	}
	return c.handleHeartbeat(ctx, nil)
}
