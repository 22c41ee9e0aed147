package replicas

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
)

// countPassTasks runs a pass under the present view.
func (c *syntheticCatalog) countPassTasks(t *testing.T) int {
	c.fleet.Store(&fleetState{fleetSummary: summarizeFleet(c.view, hardDisk)})
	require.NoError(t, c.runPass(t.Context(), c.lastPass.Load().ranking, passConditions{}))
	return c.lastPass.Load().taskCount
}

func newFilledCatalog(t *testing.T) *syntheticCatalog {
	c := newSyntheticCatalog(300, 1, 24)
	c.config.BudgetFraction = new(0.5)
	for _, server := range c.view.Registered {
		setFreeBytes(server, 1e13)
	}
	c.applied = c.rankVideos(t, c.lastPass.Load().ranking)
	return c
}

func TestNodesThatAreStillStartingCostNoReplicas(t *testing.T) {
	c := newFilledCatalog(t)
	for _, server := range c.view.Registered[3:] {
		server.Level = health.Down
	}
	require.Equal(t, c.applied.maxCopyCount, c.rankVideos(t, c.applied).maxCopyCount)
	require.InEpsilon(t, c.applied.diskLoad, c.rankVideos(t, c.lastPass.Load().ranking).diskLoad, 0.01)
}

func TestReplicasThatFitInTheBudgetAreNotRemoved(t *testing.T) {
	c := newFilledCatalog(t)
	slowDisk := hardDisk // Copying to it pays back for no replica.
	slowDisk.SecondsPerByte *= 1e6
	c.popularity.setDisk(slowDisk)
	c.config.BudgetFraction = new(0.6)
	c.countPassTasks(t)
	require.Empty(t, c.queue.freeing)
	c.config.BudgetFraction = new(0.4)
	c.countPassTasks(t)
	require.Negative(t, c.queue.freeing[0].priority)
}

func TestAdditionsThatFitOnNoDiskCountAsLacking(t *testing.T) {
	c := newSyntheticCatalog(300, 1, 24)
	c.fleet.Store(&fleetState{fleetSummary: fleetSummary{spaceBytes: 1e9}})
	for _, server := range c.view.Registered {
		setFreeBytes(server, 0)
	}
	ranked := c.rankVideos(t, c.lastPass.Load().ranking)
	for obstacle, isLacking := range map[string]bool{"": true, noRoomObstacle: true, "the catalog is being recovered": false} {
		finder := c.newTaskFinder(ranked, passConditions{obstacle: obstacle})
		require.NoError(t, c.scanShard(t.Context(), 0, ranked, finder.considerVersion))
		require.Equal(t, []any{0, isLacking}, []any{finder.foundCount, finder.addedBytes > 0}, "obstacle=%q", obstacle)
	}
}

func TestOnlyRedundantReplicasAreRemovedWhileSpaceIsLeft(t *testing.T) {
	l := newLibrary(20)
	l.runPass(0.5)
	version := l.versions[0]
	duplicate := version.Extras[0]
	duplicate.ID += 2
	version.Extras = append(version.Extras, duplicate)
	require.Equal(t, changes{removals: []video.Copy{duplicate}}, l.planChanges(version.Placement, version.ranges, version.views).omitSavings(version))
	version = version.omitReplica(duplicate)
	l.threshold *= 100
	planned := l.planChanges(version.Placement, version.ranges, version.views)
	require.NotEmpty(t, planned.removals)
	require.Equal(t, changes{}, planned.omitSavings(version))
}

// newMisrankedCatalog has replicas for half of the stored bytes, and a budget of budgetFraction. Its popularity has been reversed since.
func newMisrankedCatalog(t *testing.T, budgetFraction float64) *syntheticCatalog {
	c := newFilledCatalog(t)
	c.countPassTasks(t)
	counts := api.ViewCounts{PeriodSeconds: viewLifetime.Seconds()}
	for index := range c.videoCount {
		counts.Views = append(counts.Views, api.VideoViews{ID: formatVideoID(index), Views: c.getViews(c.videoCount - 1 - index)})
	}
	c.popularity.loadViewCounts(time.Now(), &counts)
	c.config.BudgetFraction = &budgetFraction
	c.countPassTasks(t)
	return c
}

func TestReplicasAreRemovedOnlyOnceAdditionsNeedTheirRoom(t *testing.T) {
	c := newMisrankedCatalog(t, 0.55)
	require.NotEmpty(t, c.queue.freeing, "they run once the additions have spent the budget")
	require.LessOrEqual(t, c.lackingBytes.Load(), int64(0))
	c = newMisrankedCatalog(t, 0.5)
	require.Positive(t, c.lackingBytes.Load())
	require.Less(t, c.lackingBytes.Load(), c.lastPass.Load().ranking.budgetBytes/20)
}

func TestAdmissionLendsNothingToReplacements(t *testing.T) {
	c := newMisrankedCatalog(t, 0.53)
	require.True(t, c.isFilling())
	require.False(t, c.areReplicasMissing())
	require.True(t, newMisrankedCatalog(t, 0.9).areReplicasMissing())
}

func TestIdleDisksAndLoadedCountsReplaceReplicasInOnePass(t *testing.T) {
	for _, test := range []struct {
		idleFraction float64
		loadCount    int64
	}{{0.9, 0}, {0, 1}} {
		c := newMisrankedCatalog(t, 0.5)
		limitedBytes := c.lackingBytes.Load()
		c.fleet.Store(&fleetState{fleetSummary: c.fleet.Load().fleetSummary, idleFraction: test.idleFraction})
		require.NoError(t, c.runPass(t.Context(), c.lastPass.Load().ranking, passConditions{loadCount: test.loadCount}))
		require.Greater(t, c.lackingBytes.Load(), 2*limitedBytes, "%+v", test)
	}
}
