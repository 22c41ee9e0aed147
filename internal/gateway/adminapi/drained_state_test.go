package adminapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestOnlyTheCatalogDeclaresANodeDrained(t *testing.T) {
	server := &Server{Catalog: catalogtest.Open(t, catalogtest.StartCredentials(t, 1))}
	for mode, expected := range map[cluster.Mode]api.NodeState{cluster.ModeActive: api.NodeUp, cluster.ModeDraining: api.NodeDraining, cluster.ModeDrained: api.NodeDrained} {
		_, _, err := server.Catalog.RegisterNode(t.Context(), cluster.Node{Name: "storage-0", Role: cluster.RoleStorage})
		require.NoError(t, err)
		_, err = server.Catalog.UpdateNode(t.Context(), "storage-0", func(node *cluster.Node) error {
			node.Mode = mode
			return nil
		})
		require.NoError(t, err)
		observed := []api.Node{{Name: "storage-0", State: api.NodeDrained}}
		server.confirmDrainedNodes(t.Context(), observed)
		require.Equal(t, expected, observed[0].State)
	}
}

func TestDrainRisksZoneToleranceWhileAnotherNodeIsDown(t *testing.T) {
	var registered []cluster.Node
	var observed []api.Node
	for index, zone := range "bbbcccaaaaaadd" {
		node := cluster.Node{Name: fmt.Sprint("storage-", index), Role: cluster.RoleStorage, Mode: cluster.ModeActive, Zone: string(zone)}
		registered, observed = append(registered, node), append(observed, control.DescribeNode(node, &control.StorageStatus{}))
	}
	observed[0] = control.DescribeNode(registered[0], nil)
	for name, expected := range map[string]api.DrainRisk{"storage-3": api.DrainRiskZones, "storage-0": api.DrainRiskZones, "storage-6": api.DrainRiskNone} {
		require.Equal(t, expected, assessDrain(name, registered, observed).Risk, name)
	}
}
