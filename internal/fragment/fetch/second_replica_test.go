package fetch_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// replicaNode has a replica of the first object. The first read that reaches any of them never ends.
type replicaNode struct {
	busyDiskNode
	replicaReadCount *atomic.Int32
}

func (n replicaNode) Submit(request *transport.Request) {
	switch {
	case request.Report || !request.Key.IsReplica():
		n.busyDiskNode.Submit(request)
	case n.replicaReadCount.Add(1) == 1:
		n.held.Store(request, nil)
	default:
		request.Respond(erasure.EncodeReplicaBlock(n.fixture.placement.Version, 0, n.fixture.objects[0]))
	}
}

func TestLateReplicaIsHedgedByAnother(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full,no-pause-detection")}, 1000)
	var replicaReadCount atomic.Int32
	for index, node := range f.nodes {
		id := video.NodeID(index + 1)
		address := transporttest.StartServer(t, f.credentials, replicaNode{busyDiskNode{node}, &replicaReadCount})
		if f.reader.AddNodes([]cluster.Node{{Role: cluster.RoleStorage, ID: id, Address: address}}); index >= video.TotalFragments {
			f.placement.Extras = append(f.placement.Extras, video.NewReplica(id, video.NewCopyID(), video.ObjectRange{Count: 1}))
		}
	}
	f.waitUntilHealthy(t)
	require.NoError(t, f.readObject(t, 0))
	require.EqualValues(t, 2, replicaReadCount.Load())
}
