// Package peercache joins the caches of all gateways into one (journal/cooperative-cache.md).
//
// One gateway coordinates each video: it sees all requests for it, forecasts each object's next
// request, and remembers who holds it. An object moves to the gateway that requested it last.
// Lookups and transfers are answered at once, and the failure of any call costs only a cache miss.
package peercache

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// A call may take a quarter of the request's slack, within these limits.
	minCallTimeout = 150 * time.Millisecond
	maxCallTimeout = time.Second

	maxBackgroundCalls = 256
	maxLeaseCount      = 100_000
)

// PeerHit is the outcome of a request that another gateway's cache has served.
const PeerHit = segmentcache.Hit + 1

var errNotCached = errors.New("no gateway holds the object")

// Config configures a Cache.
type Config struct {
	Name   string // of this gateway
	Local  *segmentcache.Cache
	Client *http.Client
	// DirectoryBytes bounds the state of the videos that this gateway coordinates.
	DirectoryBytes int64
	// ReadForPeer reads from the storage nodes, and sets the disk work.
	ReadForPeer func(context.Context, *ForwardedRead, *model.DiskWork) (*buffer.Buffer, error)
}

// Request is a viewer's request for a whole object.
type Request struct {
	Key         segmentcache.Key
	ObjectCount int // of the version
	Access      reuse.Access
	Deadline    time.Time `cbor:"-"`
	// AreDisksBusy is false if the storage nodes have so much spare capacity that saving
	// calls between gateways matters more than exact forecasts.
	AreDisksBusy bool `cbor:"-"`
	// WillPin is set if the caller may pin the object, or a part of it.
	WillPin bool `cbor:"-"`
}

func (r *Request) getCallTimeout() time.Duration {
	return min(max(time.Until(r.Deadline)/4, minCallTimeout), maxCallTimeout)
}

// Cache is safe for concurrent use.
type Cache struct {
	Config
	id                memberID
	members           atomic.Pointer[[]*member]
	heartbeatRequests chan struct{}
	directory         *directory
	leases            *otter.Cache[uint32, lease] // by stream
	backgroundCalls   *semaphore.Weighted
}

// New returns a Cache that serves the other gateways on mux.
func New(config Config, mux *http.ServeMux) *Cache {
	c := &Cache{
		Config: config, id: newMemberID(config.Name), heartbeatRequests: make(chan struct{}, 1), directory: newDirectory(config.DirectoryBytes),
		leases: otter.Must(&otter.Options[uint32, lease]{MaximumSize: maxLeaseCount}), backgroundCalls: semaphore.NewWeighted(maxBackgroundCalls),
	}
	if c.members.Store(new([]*member)); c.Local.CanHold(0) {
		heartbeatProcedure.Handle(mux, c.handleHeartbeat)
		lookUpProcedure.Handle(mux, c.directory.lookUp)
		offloadProcedure.Handle(mux, c.handleOffload)
		mux.HandleFunc("GET "+transferPath+"{key}", c.sendEntry)
		mux.HandleFunc("POST "+forwardPath, c.serveForwardedRead)
	}
	return c
}

// Get is segmentcache.Cache.Get, except that it tries the other gateways before it calls read.
func (c *Cache) Get(ctx context.Context, request *Request, read func() (*buffer.Buffer, error)) (*segmentcache.Entry, segmentcache.Outcome, error) {
	var retention segmentcache.Retention
	hasRead := false
	entry, outcome, err := c.Local.Get(ctx, request.Key, request.Deadline, func() (object *buffer.Buffer, _ segmentcache.Retention, err error) {
		if object, retention, err = c.takeFromPeers(ctx, request); err != nil {
			hasRead = true
			object, err = read()
		}
		return object, retention, err
	})
	switch {
	case errors.Is(err, errNotCached): // It has joined an offload that failed.
		return c.Get(ctx, request, read)
	case err != nil || !c.Local.CanHold(int(request.Key.Length)):
	case outcome != segmentcache.Miss:
		c.reportHit(request, entry)
	case hasRead:
		c.offload(request, retention.Forecast)
	default:
		c.offload(request, retention.Forecast)
		outcome = PeerHit
	}
	return entry, outcome, err
}

// FindPart returns a part of the requested object if a gateway has pinned it, and otherwise nil.
func (c *Cache) FindPart(ctx context.Context, request *Request, part segmentcache.Key) (*segmentcache.Entry, segmentcache.Outcome) {
	if !c.Local.CanHold(int(part.Length)) {
		return nil, segmentcache.Miss
	}
	if entry := c.Local.Find(part); entry != nil {
		return entry, segmentcache.Hit
	}
	query := newLookup(request)
	query.IsPassive = true
	received := c.takeFromHolders(ctx, c.lookUp(ctx, query, request.getCallTimeout()).Holders, part, request.getCallTimeout())
	if received == nil {
		return c.Local.Find(part), segmentcache.Hit // It may have been pinned meanwhile.
	}
	return c.Local.WrapBuffer(part, received), PeerHit
}

// takeFromPeers makes this gateway the object's holder. It returns the retention even with errNotCached.
func (c *Cache) takeFromPeers(ctx context.Context, request *Request) (object *buffer.Buffer, retention segmentcache.Retention, err error) {
	if c.Local.CanHold(int(request.Key.Length)) {
		result := c.claimObject(ctx, request)
		object, retention.Forecast = c.takeFromHolders(ctx, result.Holders, request.Key, request.getCallTimeout()), result.Forecast
	}
	if object == nil {
		err = errNotCached
	}
	return object, retention, err
}

// startBackgroundCall drops call if too many are in progress.
func (c *Cache) startBackgroundCall(call func()) {
	if c.backgroundCalls.TryAcquire(1) {
		go func() {
			defer c.backgroundCalls.Release(1)
			call()
		}()
	}
}
