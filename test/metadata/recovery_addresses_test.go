package metadata_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestForcedRecoveryNamesAMemberWithOutdatedAddresses(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	g.kill(0, 1)
	g.emptyDisk(0, 1)
	g.identity.Members[0].Address = fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	g.saveIdentity()
	g.start(0)
	g.requireUnavailable()
	output, err := g.runCatalogCommand("recover", "--accept-data-loss")
	require.Error(t, err)
	require.Contains(t, output, "restart metadata-2")

	g.kill(2)
	g.start(2)
	g.requireUnavailable()
	g.requireCatalogCommand("recover", "--accept-data-loss")
}

func TestRunningClientFollowsAMemberToItsNewAddress(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 1, 1)
	records := g.commitVideos()
	loadedEarlier, err := credentials.Load(g.identity.Directory)
	require.NoError(t, err)
	client := catalogtest.Open(t, loadedEarlier)
	g.kill(0)
	g.identity.Members[0].Address = fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	g.saveIdentity()
	g.startAndWait(0)
	_, err = client.GetVideo(t.Context(), records[0].ID)
	require.NoError(t, err)
	isAvailable := kv.SurveyCluster(t.Context(), g.httpClient, loadedEarlier).IsAvailable()
	require.True(t, isAvailable)
}
