package peercache

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const heartbeatProcedure control.Procedure[control.Empty, heartbeat] = "/vodstore.v1.Gateway/CacheHeartbeat"

const heartbeatInterval = time.Second

// memberID is a hash of a gateway's name, and never 0.
type memberID uint32

func newMemberID(name string) memberID { return memberID(max(1, uint32(xxh3.HashString(name)))) }

type heartbeat struct {
	Sender memberID
	Price  float64
}

// member is another gateway. It is up from a successful heartbeat until any call to it fails. A
// gateway without a cache, or of an older release, answers no heartbeat.
type member struct {
	id        memberID
	address   string
	isUp      atomic.Bool
	priceBits atomic.Uint64
}

func (m *member) getPrice() float64 { return math.Float64frombits(m.priceBits.Load()) }

func (m *member) recordHeartbeat(received *heartbeat, err error) {
	isUp := err == nil && received.Sender == m.id
	if m.isUp.Store(isUp); isUp {
		m.priceBits.Store(math.Float64bits(received.Price))
	}
}

// SetNodes replaces the known gateways. Calls must not overlap.
func (c *Cache) SetNodes(nodes []cluster.Node) {
	var members []*member
	for _, node := range nodes {
		id := newMemberID(node.Name)
		if node.Role != cluster.RoleGateway || id == c.id {
			continue
		}
		known := c.findMember(id)
		if known == nil || known.address != node.Address {
			known = &member{id: id, address: node.Address}
		}
		members = append(members, known)
	}
	if previous := c.members.Swap(&members); !slices.Equal(*previous, members) {
		c.requestHeartbeats()
	}
}

func (c *Cache) requestHeartbeats() {
	select {
	case c.heartbeatRequests <- struct{}{}:
	default:
	}
}

func (c *Cache) findMember(id memberID) *member {
	for _, known := range *c.members.Load() {
		if known.id == id {
			return known
		}
	}
	return nil
}

func (c *Cache) findCoordinator(version video.Version) *member { return c.selectMember(version[:]) }

// selectMember selects by rendezvous hashing among the gateways that are up. nil is this one.
func (c *Cache) selectMember(key []byte) (selected *member) {
	highest := xxh3.HashSeed(key, uint64(c.id))
	for _, known := range *c.members.Load() {
		if score := xxh3.HashSeed(key, uint64(known.id)); score > highest && known.isUp.Load() {
			selected, highest = known, score
		}
	}
	return selected
}

// CountGateways returns the number of registered gateways.
func (c *Cache) CountGateways() int { return len(*c.members.Load()) + 1 }

// Run exchanges heartbeats until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	for ticks := time.Tick(heartbeatInterval); c.Local.CanHold(0); {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-c.heartbeatRequests:
		}
		c.Local.UpdateEstimates()
		var group sync.WaitGroup
		for _, known := range *c.members.Load() {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
				defer cancel()
				known.recordHeartbeat(heartbeatProcedure.Call(ctx, c.Client, known.address, &control.Empty{}))
			})
		}
		wait.Sleep(ctx, minCallTimeout)
		group.Wait()
	}
}

func (c *Cache) handleHeartbeat(context.Context, *control.Empty) (*heartbeat, error) {
	return &heartbeat{Sender: c.id, Price: c.Local.GetPrice()}, nil
}
