package maintenance_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func (f *fixture) killAll(names []string) {
	for _, name := range names {
		f.Kill(name)
	}
}

// requireNoRepairs waits until every video lacks missingCount fragments, and checks that this lasts.
func (f *fixture) requireNoRepairs(missingCount int) {
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Equal(t, map[int]int{missingCount: len(f.contents)}, status.Durability.ByMissingFragments)
	})
	time.Sleep(2 * time.Second)
	status, err := f.client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	require.Zero(f.t, status.Repairs)
}

func TestVideosSurviveASecondZoneOutageRightAfterTheFirst(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 15)
	zones := f.AssignZones(t, 3)
	f.uploadVideos(8)
	f.killAll(zones[0])
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Equal(t, len(f.contents), status.Durability.ZoneExcessVideos)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "8 video versions have more than 4 fragments in one zone")
	})

	// Without a controller, nothing can restore the spread between the outages.
	controllers := f.ListNames(cluster.RoleController)
	f.killAll(controllers)
	for _, name := range zones[0] {
		require.NoError(t, f.Restart(name))
	}
	f.waitUntil(func(t *assert.CollectT) {
		for _, name := range zones[0] {
			require.Equal(t, api.NodeUp, f.getNode(t, name).State)
		}
	})
	f.killAll(zones[1])
	f.requireReadable()

	f.RestartAndWait(t, append(controllers, zones[1]...)...)
	f.waitUntil(func(t *assert.CollectT) {
		for id := range f.contents {
			require.Len(t, slices.Concat(f.getVideo(id).Fragments...), video.TotalFragments)
		}
	})
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) { require.Empty(t, status.Warnings) })
	f.waitUntilConverged(0)
}

func TestOutageOfOneOfFourZonesWaitsForTheRepairDelay(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 16, "--repair-delay=30m")
	zones := f.AssignZones(t, 4)
	f.uploadVideos(8)
	f.killAll(zones[0])
	f.requireNoRepairs(3)
}

func TestZoneInMaintenanceIsRepairedOnlyAfterItsEnd(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 15, "--repair-delay=0s")
	zones := f.AssignZones(t, 3)
	f.uploadVideos(3)
	require.Contains(t, f.requireCommand("node", "maintenance", "start", "--zone", "zone-0", "--duration", "10m"), zones[0][0])
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) {
		require.Len(t, zones[0], status.Storage.MaintenanceCount)
	})
	require.Equal(t, len(zones[0]), strings.Count(f.requireCommand("node", "list"), "in maintenance until"))
	f.killAll(zones[0])
	f.requireNoRepairs(4)

	f.requireCommand("node", "maintenance", "end", "--zone", "zone-0")
	f.waitForStatus(func(t *assert.CollectT, status *api.Status) { require.Positive(t, status.Repairs.Completed) })
}
