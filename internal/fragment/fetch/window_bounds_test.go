package fetch_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const partialCopyID video.CopyID = 7

// partialCopyNode counts the requests for partialCopyID that go beyond the first object.
type partialCopyNode struct {
	busyDiskNode
	excessCount *atomic.Int32
}

func (n partialCopyNode) Submit(request *transport.Request) {
	if request.Key.ID == partialCopyID && (request.Offset > 0 || len(request.FollowingLengths) > 0) {
		n.excessCount.Add(1)
		request.Fail(transport.StatusMissing)
	} else {
		n.busyDiskNode.Submit(request)
	}
}

func TestWindowNamesNoObjectThatItsCopyLacks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		firstObject int
		prepare     func(*fixture) (holders []video.Copy)
	}{
		"a replica that has taken over the window": {1, func(f *fixture) []video.Copy {
			f.placement.Extras = []video.Copy{video.NewReplica(13, partialCopyID, video.ObjectRange{Count: 1})}
			return f.placement.Extras
		}},
		"a partial copy that replaces a home": {0, func(f *fixture) []video.Copy {
			f.placement.Extras = []video.Copy{{Node: 13, ID: partialCopyID, Range: video.ObjectRange{Count: 1}}, {Node: 14, ID: 9, Range: video.ObjectRange{First: 1, Count: 2}}}
			for _, node := range f.nodes[:5] {
				node.missing.Store(true)
			}
			return f.placement.Homes[:video.DataFragments]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full,no-pause-detection")}, 1000, 1000, 1000)
			var excessCount atomic.Int32
			for index, node := range f.nodes {
				address := transporttest.StartServer(t, f.credentials, partialCopyNode{busyDiskNode{node}, &excessCount})
				f.reader.AddNodes([]cluster.Node{{Role: cluster.RoleStorage, ID: video.NodeID(index + 1), Address: address}})
			}
			f.waitUntilHealthy(t)
			f.layout.ImportWindow(1, &fetch.PortableWindow{End: 3, Copies: test.prepare(f)})
			for objectIndex := test.firstObject; objectIndex < 3; objectIndex++ {
				priority := getUrgentPriority()
				priority.Sequence = fetch.Sequence{ReaderID: 1, End: 3}
				object, err := f.reader.ReadObject(t.Context(), f.placement, f.layout, objectIndex, priority)
				require.NoError(t, err)
				require.Equal(t, f.objects[objectIndex], object.Bytes())
			}
			require.Zero(t, excessCount.Load())
		})
	}
}
