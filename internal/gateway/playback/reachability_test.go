package playback

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// The homes are nodes 1 to 12. The gateway reaches only nodes 6 to 13.
func TestUnreadyGatewayRefusesOnlyAStartThatLacksFragments(t *testing.T) {
	reader := fetch.NewReader(fetch.Config{Credentials: transporttest.CreateCredentials(t), Lazy: true})
	defer reader.Close()
	for id := video.NodeID(6); id <= 13; id++ {
		reader.AddNodes([]cluster.Node{{ID: id, Role: cluster.RoleStorage, Address: "127.0.0.1:1"}}) // It is never dialed.
	}
	server := &Server{Config: Config{Reader: reader, Versions: versions.NewTable(memoryetcd.Start(t, 1).Connect(), reader, 1<<20, nil)}}
	checkStart := func(extras, located []video.Copy) error {
		server.Versions.LocateCopies = func(context.Context, *video.Placement) []video.Copy { return located }
		return server.checkHomesAreReachable(t.Context(), &video.Placement{Record: *catalogtest.NewRecord("film", 1), Extras: extras})
	}
	require.NoError(t, checkStart(nil, nil), "a ready gateway tries every read")

	server.IsUnready.Store(true)
	moved := []video.Copy{{Node: 13, Fragment: 0}}
	useless := []video.Copy{{Node: 14, Fragment: 0}, {Node: 13, Fragment: 11}, {Node: 13, Fragment: 0, Range: video.ObjectRange{Count: 1}}, {Node: 13, Fragment: video.ReplicaFragment}}
	require.ErrorContains(t, checkStart(useless, useless), "this gateway is unready")
	require.NoError(t, checkStart(slices.Concat(useless, moved), nil))
	require.False(t, server.isCutOffFromHomes(&video.Placement{Record: *catalogtest.NewRecord("film", 1), Extras: moved}))
	require.NoError(t, checkStart(nil, moved))

	go server.Versions.Takedowns.Run(t.Context())
	require.Eventually(t, func() bool { return checkStart(nil, moved) != nil }, time.Minute, 10*time.Millisecond, "a gateway with metadata does not search")
}
