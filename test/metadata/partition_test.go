package metadata_test

import (
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// network routes the traffic between members through proxies. Clients reach every member directly.
type network struct {
	mutex    sync.Mutex
	changed  *sync.Cond
	isolated int // the member whose traffic is held back, or -1
	// isControlOpen exempts the control ports, so that only Raft's messages are held back.
	isControlOpen bool
}

// newNetwork gives each member an identity in which the other members' addresses are proxies.
func newNetwork(g *memberGroup) *network {
	n := &network{isolated: -1}
	n.changed = sync.NewCond(&n.mutex)
	g.t.Cleanup(func() { n.isolate(-1) })
	g.credentialOverrides = map[int]string{}
	proxyPort := testcluster.ReservePorts(g.t)
	for source := range g.processes {
		identity := g.identity.Identity
		identity.Members = slices.Clone(identity.Members)
		for target, member := range g.identity.Members {
			if target == source {
				continue
			}
			address, err := net.ResolveTCPAddr("tcp", member.Address)
			require.NoError(g.t, err)
			identity.Members[target].Address = net.JoinHostPort("127.0.0.1", strconv.Itoa(proxyPort))
			for portOffset := range 1 + 2*identity.ShardCount {
				listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(proxyPort)))
				require.NoError(g.t, err)
				g.t.Cleanup(func() { listener.Close() })
				go route{n, source, target, portOffset == 0}.forward(listener, address.String())
				proxyPort++
				address.Port++
			}
		}
		directory := g.t.TempDir()
		require.NoError(g.t, os.CopyFS(directory, os.DirFS(g.identity.Directory)))
		writeIdentity(g.t, directory, identity)
		g.credentialOverrides[source] = directory
	}
	return n
}

func (n *network) isolate(member int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolated = member
	n.changed.Broadcast()
}

// openControlPorts exempts the control connections from isolation.
func (n *network) openControlPorts() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isControlOpen = true
}

// route is the proxy of one member's connections to one port of another member.
type route struct {
	network        *network
	source, target int
	isControl      bool
}

func (r route) isBlocked() bool {
	isExempt := r.isControl && r.network.isControlOpen
	return !isExempt && (r.network.isolated == r.source || r.network.isolated == r.target)
}

func (r route) forward(listener net.Listener, address string) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		outbound, err := net.Dial("tcp", address)
		if err != nil {
			inbound.Close()
			continue
		}
		for from, to := range map[net.Conn]net.Conn{inbound: outbound, outbound: inbound} {
			go func() {
				defer to.Close()
				_, _ = io.Copy(gatedWriter{to, r}, from) // ends with either side
			}()
		}
	}
}

// gatedWriter blocks while either end is isolated, as TCP does in a partition.
type gatedWriter struct {
	io.Writer
	route
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.network.mutex.Lock()
	for w.isBlocked() {
		w.network.changed.Wait()
	}
	w.network.mutex.Unlock()
	return w.Writer.Write(data)
}

func TestPartitions(t *testing.T) {
	t.Parallel()
	g := newMemberGroup(t, 3, 1)
	network := newNetwork(g)
	g.startAndWait(g.listAll()...)

	t.Log("an isolated leader, which clients still reach, fails no call and gives no stale answer")
	stop := g.startWorkload()
	a := g.findLeader()
	b, c := (a+1)%3, (a+2)%3
	network.isolate(a)
	records := g.commitVideos()
	result := stop()
	require.Zero(t, result.unavailableCount)
	records = append(records, result.acknowledged...)

	t.Log("B returns empty and reaches only A, which lacks the last commits")
	network.isolate(c)
	g.kill(b)
	g.emptyDisk(b)
	g.start(b)
	g.requireUnavailable()

	t.Log("all restart during the partition")
	g.kill(a, b, c)
	g.start(a, b, c)
	g.requireUnavailable()
	network.isolate(-1)
	g.waitUntilServing(a, b, c)
	g.requireVideos(records)
}
