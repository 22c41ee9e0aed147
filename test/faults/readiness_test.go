package faults_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestCutOffGatewayIsUnready(t *testing.T) {
	runWithPartitions(t, func(executable, _ string) {
		if os.Getenv(namespaceVariable) == "" {
			t.Skip("partitions need a network namespace")
		}
		started := testcluster.Start(t, localcluster.Config{Executable: executable, StorageNodes: 12, Gateways: 2, ShardCount: shardCount})
		identity, err := credentials.Load(started.CredentialsDirectory)
		require.NoError(t, err)
		nodeClient, links := control.NewHTTPClient(identity.NewTLSConfig()), newNetwork(t, started.Processes)
		selectRoles := func(roles ...cluster.Role) []*localcluster.Process {
			return slices.DeleteFunc(slices.Clone(started.Processes), func(process *localcluster.Process) bool { return !slices.Contains(roles, process.Role) })
		}
		gateways, storage, members := selectRoles(cluster.RoleGateway), selectRoles(cluster.RoleStorage), selectRoles(cluster.RoleMetadata)
		for _, gateway := range gateways { // The filter knows only the connections that are opened after it.
			require.NoError(t, started.Restart(gateway.Name))
		}
		require.NoError(t, waitUntilReady(nodeClient, gateways...))
		clients := newRequester(started.Gateways, started.Token, nil)
		record := clients.upload(started.Gateways[1], "film", clients.newContent(1000, 1000))
		require.NotNil(t, record)

		for name, others := range map[string][]*localcluster.Process{"all": slices.Concat(gateways[1:], storage, members), "storage": storage, "metadata": members} {
			heal, err := links.addRules(partitionShapes["incoming-packets"](gateways[:1], others))
			require.NoError(t, err)
			cutOffAt := time.Now()
			require.Eventually(t, func() bool { return !control.IsReady(t.Context(), nodeClient, gateways[0].Address) }, time.Minute, 50*time.Millisecond, name)
			t.Logf("unready %.1f s after the loss of the packets from %s", time.Since(cutOffAt).Seconds(), name)
			assert.True(t, control.IsReady(t.Context(), nodeClient, gateways[1].Address), name)
			if name == "storage" {
				response, err := http.Get(started.Gateways[0] + record.PlaybackPath)
				require.NoError(t, err)
				problem, err := io.ReadAll(response.Body)
				require.NoError(t, errors.Join(err, response.Body.Close()))
				assert.Contains(t, string(problem), "this gateway is unready")
			}
			require.NoError(t, heal())
			require.NoError(t, waitUntilReady(nodeClient, gateways[0]))
		}
	})
}
