package fetch_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const testTimeout = 20 * time.Second

// memoryNode serves every fragment of the fixture's video.
type memoryNode struct {
	fixture                             *fixture
	proxy                               *transporttest.Proxy
	corrupt, missing, hiccup, congested atomic.Bool
	readCount                           atomic.Int32
	stallNanoseconds                    atomic.Int64 // the Wait that a busyDiskNode reports
	reportsInMemory                     atomic.Bool
	held                                sync.Map // the set of requests in a hiccup
}

func (n *memoryNode) Submit(request *transport.Request) {
	n.readCount.Add(1)
	data := n.fixture.layout.Encoded
	if !request.Manifest {
		data = n.fixture.files[request.Key.Fragment][request.Offset:][:request.Length]
	}
	switch {
	case n.missing.Load():
		request.Fail(transport.StatusMissing)
	case n.congested.Load():
		request.Fail(transport.StatusCongested)
	case n.hiccup.Load():
		n.held.Store(request, nil)
	default:
		payload := buffer.Copy(data)
		if n.corrupt.Load() {
			payload.Bytes()[min(erasure.BlockHeaderSize, len(data)-1)] ^= 1
		}
		request.Respond(payload)
	}
}

func (n *memoryNode) Cancel(request *transport.Request) {
	if _, found := n.held.LoadAndDelete(request); found {
		request.Fail(transport.StatusCancelled)
	}
}

func (n *memoryNode) GetFeedback() selection.Feedback {
	return selection.Feedback{Channels: 1, ServiceTime: 100 * time.Microsecond}
}

// fixture is one video whose fragment i has its home on nodes[i]. Later nodes are for extra copies.
type fixture struct {
	reader      *fetch.Reader
	credentials *credentials.Credentials
	metrics     *prometheus.Registry
	nodes       []*memoryNode
	placement   *video.Placement
	layout      *fetch.Layout
	objects     [][]byte
	files       [video.TotalFragments][]byte
	// badNodes and missingNodes are the sets of reported video.NodeID.
	badNodes, missingNodes sync.Map
}

func parsePolicy(t testing.TB, name string) policy.Policy {
	parsed, err := policy.Parse(name)
	require.NoError(t, err)
	return parsed
}

func newFixture(t testing.TB, config fetch.Config, objectSizes ...int) *fixture {
	f := &fixture{metrics: prometheus.NewRegistry(), placement: &video.Placement{Record: video.Record{ID: "clip", Version: video.NewVersion()}}}
	decoded, random := &manifest.Manifest{Renditions: []manifest.Rendition{{}}}, rand.NewChaCha8([32]byte{})
	for index, size := range objectSizes {
		object := make([]byte, size)
		_, _ = random.Read(object)
		f.objects = append(f.objects, object)
		decoded.Objects = append(decoded.Objects, manifest.Object{Size: uint32(size), Checksum: erasure.ChecksumObject(object)})
		blocks := erasure.Encode(f.placement.Version, index, object)
		for fragment := range f.files {
			f.files[fragment] = append(f.files[fragment], blocks.Block(fragment)...)
		}
	}
	f.layout = fetch.NewLayout(decoded, manifest.Encode(decoded))
	f.placement.ManifestChecksum = erasure.ChecksumManifest(f.placement.Version, f.layout.Encoded)

	config.Credentials, config.Metrics = transporttest.CreateCredentials(t), f.metrics
	f.credentials = config.Credentials
	config.OnBadCopy = func(_ video.Reference, stored video.Copy) { f.badNodes.Store(stored.Node, nil) }
	config.OnMissingCopy = func(_ video.Reference, stored video.Copy) { f.missingNodes.Store(stored.Node, nil) }
	var registered []cluster.Node
	for index := range video.TotalFragments + 2 {
		node, id := &memoryNode{fixture: f}, video.NodeID(index+1)
		address := transporttest.StartServer(t, config.Credentials, node)
		if _, isBenchmark := t.(*testing.B); !isBenchmark {
			node.proxy = transporttest.StartProxy(t, address)
			address = node.proxy.Address
		}
		f.nodes, registered = append(f.nodes, node), append(registered, cluster.Node{Role: cluster.RoleStorage, ID: id, Address: address})
		if index < video.TotalFragments {
			f.placement.Homes[index] = video.Copy{Node: id, Fragment: uint8(index)}
		}
	}
	f.reader = fetch.NewReader(config)
	t.Cleanup(f.reader.Close)
	f.reader.SetNodes(registered)
	if !config.Lazy {
		f.waitUntilHealthy(t)
	}
	return f
}

func (f *fixture) waitUntilHealthy(t testing.TB) {
	for index := range f.nodes {
		require.Eventually(t, func() bool {
			state := f.reader.GetServerState(video.NodeID(index + 1))
			return !state.Suspected && !state.ReportedAt.IsZero()
		}, testTimeout, time.Millisecond)
	}
}

func getUrgentPriority() fetch.Priority { return fetch.Priority{Deadline: time.Now().Add(time.Second)} }

// readObject fails the test if a read returns wrong bytes.
func (f *fixture) readObject(t testing.TB, objectIndex int) error {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	object, err := f.reader.ReadObject(ctx, f.placement, f.layout, objectIndex, getUrgentPriority())
	defer object.Release()
	if err == nil && !bytes.Equal(f.objects[objectIndex], object.Bytes()) {
		t.Errorf("object %d has wrong bytes", objectIndex)
	}
	return err
}

func (f *fixture) getCounter(t testing.TB, name string) float64 {
	families, err := f.metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "vodstore_fetch_"+name+"_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.FailNow(t, "unknown counter", name)
	return 0
}

func listNodes(set *sync.Map) (nodes []video.NodeID) {
	for id := range set.Range {
		nodes = append(nodes, id.(video.NodeID))
	}
	return nodes
}
