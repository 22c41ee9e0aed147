package recovery

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestCatalogRefusesClientsUntilAtMostFourNodesAreUnread(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*fixture) (archive []byte){
		"backup":                 (*fixture).writeBackup,
		"roster":                 func(f *fixture) []byte { f.publishMarkers(); return nil },
		"records in v0.5.0 logs": func(f *fixture) []byte { f.uploadVideo("overlapping", 2, 0); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				ctx, first := f.Context(), f.uploadVideo("pilot", 2, 0)
				f.uploadVideo("pilot", 14, 0)
				archive := prepare(f)
				_, _, err := f.catalog.RollBack(ctx, first.Reference(), video.Precondition{}, time.Hour)
				require.NoError(f, err)
				f.setDownNodes(2, 12)
				f.replaceCatalog(archive)
				require.Len(f, f.runRebuilder().AwaitedNodes, 11)

				_, getErr := f.catalog.GetVideo(ctx, "pilot")
				_, listErr := f.catalog.ListVideos(ctx, "", "", 10)
				_, backupErr := backup.Write(ctx, f.catalog, "cluster", io.Discard)
				for index, err := range []error{
					getErr, listErr, backupErr, catalogtest.Commit(ctx, f.catalog, catalogtest.NewRecord("pilot", 14)),
					f.catalog.PurgeVersions(ctx, *first), f.electController().ResumeDeletion(ctx, 0),
				} {
					require.ErrorIs(f, err, registry.ErrRebuilding, "operation %d", index)
				}

				f.setDownNodes(2, 5)
				f.nodes[6].hasFailedDisk.Store(true)
				require.Len(f, f.runRebuilder().AwaitedNodes, 5)
				f.nodes[6].hasFailedDisk.Store(false)
				require.Nil(f, f.runRebuilder())
				require.Equal(f, first.Homes, f.requireCurrent(first).Homes)
			})
		})
	}
}

func TestOnlyTheOperatorEndsTheWaitForLostNodes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 10, 0)
		require.ErrorContains(f, f.catalog.DeclareNodesLost(f.Context(), []string{"storage-1"}), "no rebuild")
		f.setDownNodes(1, 9)
		f.replaceCatalog(nil)
		awaited := f.runRebuilder().AwaitedNodes
		require.ErrorContains(f, f.catalog.DeclareNodesLost(f.Context(), []string{"storage-10"}), `does not wait for node "storage-10"`)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), awaited[1:]))
		require.Equal(f, awaited[:1], f.runRebuilder().AwaitedNodes, "this node may have the last copy of a marker")
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), awaited[:1]))
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(record)
	})
}

func TestDeleteDuringARebuildCoversVersionsThatAreFoundLater(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, time.Hour)
		f.setDownNodes(1, 12)
		f.replaceCatalog(nil)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
		f.setDownNodes(0, 0)
		require.Nil(f, f.runRebuilder())
		f.requireRevoked(record)

		later := f.uploadVideo("pilot", 1, 0)
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(later)
		f.requireRevoked(record)
	})
}

func TestLateNodeChangesNothing(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "poster.jpg")
		f.setDownNodes(1, 1)
		f.recoverCatalog(f.writeBackup())
		f.catalog.SetMarkerWriter(nil) // The node returns before the markers of this change are written.
		f.setPatterns(record)
		f.setDownNodes(0, 0)
		require.Nil(f, f.runRebuilder())
		require.Empty(f, f.getPatterns(record))

		f.recoverCatalog(f.writeBackup())
		require.Empty(f, f.getPatterns(record), "an older marker must not replace the catalog's patterns")
	})
}

func TestTakedownsOutliveTheNodesThatRecordedThem(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		hidden, deleted, purged := f.uploadVideo("hidden", 1, 0), f.uploadVideo("deleted", 1, 0), f.uploadVideo("purged", 1, 0)
		f.uploadVideo("purged", 1, 0)
		f.setPatterns(hidden, "poster.jpg")
		archive := f.writeBackup()
		f.setDownNodes(13, nodeCount)
		f.setPatterns(hidden)
		f.deleteVideo(deleted.ID)
		require.NoError(f, f.catalog.PurgeVersion(f.Context(), purged.Reference()))

		f.setDownNodes(1, 12)
		for _, node := range f.registered[:12] {
			require.NoError(f, f.catalog.RemoveNode(f.Context(), node.Name, func(cluster.Node) error { return nil }))
		}
		f.publishMarkers()
		f.recoverCatalog(archive)
		require.Empty(f, f.getPatterns(hidden))
		f.requireRevoked(deleted)
		require.NotContains(f, f.listVersions(), purged.Reference())
	})
}

func TestDeleteIsAcknowledgedOnlyWithFiveMarkers(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		archive := f.writeBackup()
		f.setDownNodes(1, nodeCount-4)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrUnavailable)
		f.setDownNodes(1, nodeCount-5)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
		f.setDownNodes(nodeCount-3, nodeCount)
		f.recoverCatalog(archive)
		f.requireRevoked(record)
	})
}

// The fixture's nodes accept the markers of any incarnation.
func TestWriteThatARebuildHasMissedIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(f *fixture, retained *video.Record) error{
		"upload": func(f *fixture, _ *video.Record) error {
			return catalogtest.Commit(f.Context(), f.catalog, catalogtest.NewRecord("pilot", 1))
		},
		"delete":          func(f *fixture, _ *video.Record) error { return f.catalog.DeleteVideo(f.Context(), "other") },
		"repeated delete": func(f *fixture, _ *video.Record) error { return f.catalog.DeleteVideo(f.Context(), "deleted") },
		"rollback": func(f *fixture, retained *video.Record) error {
			_, _, err := f.catalog.RollBack(f.Context(), retained.Reference(), video.Precondition{}, time.Hour)
			return err
		},
		"purge": func(f *fixture, retained *video.Record) error {
			return f.catalog.RunRepeatableWrite(f.Context(), "pilot", func(ctx context.Context) error { return f.catalog.PurgeVersion(ctx, retained.Reference()) })
		},
		"public files": func(f *fixture, _ *video.Record) error {
			return f.catalog.SetPublicPatterns(f.Context(), "pilot", video.Precondition{}, []string{"poster.jpg"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				retained := f.uploadVideo("pilot", 1, 0)
				for _, id := range []string{"pilot", "other", "deleted"} {
					f.uploadVideo(id, 1, 0)
				}
				f.deleteVideo("deleted")
				writer := markers.NewWriter(f.network.NewClient(), f.registered)
				f.catalog.SetMarkerWriter(func(ctx context.Context, batch catalog.MarkerBatch) error {
					require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
					require.Nil(f, f.runRebuilder())
					return writer.Write(ctx, batch)
				})
				require.ErrorContains(f, write(f, retained), "the catalog was recovered during the write")
			})
		})
	}
}

func TestRepeatedCommitMarksThePatternsThatItHasKept(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.setPatterns(f.uploadVideo("pilot", 1, 0), "poster.jpg")
		record := f.storeFiles(catalogtest.NewRecord("pilot", 1))
		require.NoError(f, f.catalog.BeginUpload(f.Context(), record.Reference(), record.Homes[:]))
		options := catalog.CommitOptions{KeepsPublicPatterns: true}
		f.setDownNodes(1, nodeCount)
		_, err := f.catalog.CommitUploadWithOptions(f.Context(), record, options)
		require.ErrorIs(f, err, catalog.ErrTooFewMarkers)
		f.setDownNodes(0, 0)
		_, err = f.catalog.CommitUploadWithOptions(f.Context(), record, options)
		require.NoError(f, err)
		f.recoverCatalog(nil)
		require.Equal(f, []string{"poster.jpg"}, f.getPatterns(record))
	})
}

func TestRebuildDropsTheRegistrationsOfNodesThatWereRemovedAfterTheBackup(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		archive := f.writeBackup()
		f.removeNode(1)
		f.removeNode(4)
		f.publishMarkers()
		f.setDownNodes(1, 2)
		f.recoverCatalog(archive)
		for name, expected := range map[string]cluster.Mode{"storage-1": "", "storage-2": cluster.ModeActive, "storage-3": cluster.ModeActive, "storage-4": cluster.ModeRetired} {
			node, _ := f.catalog.GetNode(f.Context(), name)
			require.Equal(f, expected, node.Mode, name)
		}
	})
}
