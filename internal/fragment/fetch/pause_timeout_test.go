package fetch

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
)

func TestSilentNodeIsNoCandidateAfterItsPauseTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It answers no handshake, like a paused node.
	require.NoError(t, err)
	defer listener.Close()
	reader := NewReader(Config{Credentials: transporttest.CreateCredentials(t), Policy: policy.Policy{PauseDetection: true}})
	defer reader.Close()
	reader.SetNodes([]cluster.Node{{Role: cluster.RoleStorage, ID: 1, Address: listener.Addr().String()}})
	peer, read := reader.getPeer(1), newOperation(reader)
	read.placement, read.copies = &video.Placement{}, []video.Copy{{Node: 1}}

	var candidates []selection.Candidate
	require.Eventually(t, func() bool {
		state := peer.GetState()
		candidates = read.listCandidates(selection.Healthy, state.ProbedAt.Add(state.GetPauseTimeout()+time.Nanosecond))
		// The result is valid if the dial has started, and LocalDelay has not changed meanwhile.
		return !state.ProbedAt.IsZero() && state == peer.GetState()
	}, time.Minute, time.Millisecond)
	require.Empty(t, candidates)
}
