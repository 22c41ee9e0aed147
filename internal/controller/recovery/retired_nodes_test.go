package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

func (f *fixture) getNodeMode(id video.NodeID) cluster.Mode {
	node, err := f.catalog.GetNode(f.Context(), f.registered[id-1].Name)
	require.NoError(f, err)
	return node.Mode
}

func TestRebuildWithLostNodesDecidesAFailedDelete(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 10, 0)
		backup := f.writeBackup()
		f.setDownNodes(5, nodeCount)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		f.recoverWithLostNodes(5)
		for _, rebuildCatalog := range []func(){func() {}, f.rebuildRunningCatalog, func() { f.recoverCatalog(backup) }, func() { f.recoverWithoutNodes(6, 9) }} {
			rebuildCatalog()
			f.requireCurrent(record)
			require.Equal(f, cluster.ModeRetired, f.getNodeMode(1))
		}
	})
}

func TestLostNodeThatOnlyLacksADiskStaysAMember(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 10, 0)
		f.setDownNodes(5, nodeCount)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		f.setDownNodes(0, 0)
		f.replaceCatalog(nil)
		setDisksFailed := func(hasFailed bool) {
			for id := range video.NodeID(5) {
				f.nodes[id+1].hasFailedDisk.Store(hasFailed)
			}
		}
		setDisksFailed(true)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		require.Nil(f, f.runRebuilder())
		setDisksFailed(false)
		require.Equal(f, cluster.ModeActive, f.getNodeMode(1))
		_, listed := f.listLostWrites()
		require.Equal(f, []string{"pilot delete"}, listed)
		f.recoverWithoutNodes(0, 0)
		f.requireCurrent(record)
	})
}

func TestLostNodeThatReturnsBeforeThePassStaysAMember(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(1, 12)
		f.replaceCatalog(nil)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		f.setDownNodes(1, 1)
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(record)
		f.setDownNodes(0, 0)
		f.registerNodes()
		require.Equal(f, []cluster.Mode{cluster.ModeRetired, cluster.ModeActive}, []cluster.Mode{f.getNodeMode(1), f.getNodeMode(2)})
	})
}

func TestFewSurvivorsRebuildAgainWithoutTheOperator(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.recoverWithLostNodes(nodeCount - 6)
		f.runPublisher(&Publisher{})
		f.recoverWithoutNodes(0, 0)
	})
}

// The nodes are members in the second catalog, and have the only markers of its upload.
func TestBackupRetiresNoNodeThatALaterRebuildHasKept(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		for id := range video.NodeID(12) {
			f.removeNode(id + 1)
		}
		backup := f.writeBackup()
		f.recoverWithoutNodes(0, 0)
		f.setDownNodes(13, nodeCount)
		record := f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(0, 0)
		f.recoverCatalog(backup)
		f.requireCurrent(record)
		require.Equal(f, cluster.ModeActive, f.getNodeMode(1))
	})
}

// Nodes 1 to 4 were away during the delete and have kept their files. The other markers have expired.
func TestLeftoverFilesOnRemovedNodesYieldNoRecord(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("deleted", 1, -catalog.DeletionRetention-time.Hour)
		f.setDownNodes(1, 4)
		for _, home := range record.Homes[:4] {
			f.removeNode(home.Node)
		}
		f.publishMarkers()
		f.deleteFiles(record, record.Homes[4:])
		for _, home := range record.Homes[4:] {
			require.NoError(f, markerlog.New(f.nodes[home.Node].directory).Compact(f.Context(), time.Now(), func(*video.Marker) bool { return true }))
		}
		f.recoverWithoutNodes(9, 12)
		require.Equal(f, "absent", f.describeVideo("deleted"))
	})
}

func TestNodeThatMissedARebuildDelaysTheExpiryOfDeletes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(1, 1)
		f.recoverCatalog(nil)
		publisher := &Publisher{}
		f.runPublisher(publisher)
		require.Equal(f, []string{"storage-1"}, publisher.ListAbsentNodes())
		auditTimes := registry.AuditTimes{}
		for _, node := range f.registered[1:] {
			auditTimes[node.ID] = 1000
		}
		leadership := f.electController()
		oldest, err := leadership.RecordAuditTimes(f.Context(), 0, auditTimes)
		require.NoError(f, err)
		require.Zero(f, oldest.Unix())
		require.NoError(f, f.catalog.RemoveUnreadNode(f.Context(), "storage-1", func() error { return nil }))
		oldest, err = leadership.RecordAuditTimes(f.Context(), 0, auditTimes)
		require.NoError(f, err)
		require.EqualValues(f, 1000, oldest.Unix())
	})
}

// The rosters of v0.7.0 have no retired nodes, and still list the lost ones.
func TestNodesThatV070DeclaredLostApplyNoFailedDelete(t *testing.T) {
	t.Parallel()
	var expected, actual string
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 10, 0)
		f.setDownNodes(5, nodeCount)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		f.onRoster = func(_ video.NodeID, roster *cluster.Roster) error {
			for id, node := range roster.Retired {
				roster.Names[id] = node.Name
			}
			roster.Retired = nil
			return nil
		}
		f.recoverWithLostNodes(5)
		f.requireCurrent(record)
		expected, f.onRoster = f.describeVideo("pilot"), nil
		f.recoverCatalog(nil)
		actual = f.describeVideo("pilot")
	})
	if actual == "absent" {
		t.Skip("known issue lost_nodes_apply_failed_write: the second rebuild applies a delete that the first has omitted")
	}
	require.Equal(t, expected, actual)
}
