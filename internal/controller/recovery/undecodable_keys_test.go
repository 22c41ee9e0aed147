package recovery

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// restoreWithUndecodableKey restores backup, and replaces the value of key by an invalid one.
func (f *fixture) restoreWithUndecodableKey(archive []byte, key string) {
	f.restoreWithValue(archive, key, []byte("invalid"))
}

func (f *fixture) restoreWithValue(archive []byte, key string, value []byte) {
	store := memoryetcd.Start(f.T, 1)
	f.catalog = store.Connect()
	_, err := backup.Restore(f.Context(), f.catalog, "cluster", bytes.NewReader(archive))
	require.NoError(f, err)
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
	store.Reset(memoryetcd.History{append(store.GetHistory()[0], &pb.TxnRequest{Success: []*pb.RequestOp{put}})})
}

func TestRebuildCompletesBesideAnUndecodableRecord(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		retained, deleted := f.uploadVideo("damaged", 1, 0), f.uploadVideo("deleted", 1, 0)
		f.uploadVideo("damaged", 1, 0)
		archive := f.writeBackup()
		f.deleteVideo("deleted")
		later := f.uploadVideo("later", 1, 0)
		f.restoreWithUndecodableKey(archive, "v/damaged")
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(later)
		f.requireRevoked(deleted)

		_, err := f.catalog.GetVersion(f.Context(), retained.Reference())
		require.ErrorAs(f, err, new(*schema.DecodeError))
		require.NoError(f, f.catalog.ScanRetirements(f.Context(), 0, func(retirement catalog.StoredRetirement) error {
			require.Equal(f, "deleted", retirement.Reference.ID)
			return nil
		}))
	})
}

func TestRebuildReplacesUndecodableKeysFromMarkers(t *testing.T) {
	t.Parallel()
	// RETAINED and CURRENT stand for the versions.
	for _, key := range []string{
		"deleted/pilot", "deleted/pilot/RETAINED", "deleted/pilot/invalid", "r/pilot/RETAINED", "x/pilot/CURRENT/0",
		"a/pilot/CURRENT", "a/pilot/CURRENT/order", "a/pilot/invalid", "g/0/0/pilot", "tombstone/RETAINED",
	} {
		t.Run(key, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				deleted := f.uploadVideo("pilot", 1, 0)
				f.deleteVideo("pilot")
				retained, current := f.uploadVideo("pilot", 1, 0), f.uploadVideo("pilot", 1, 0)
				f.setPatterns(current, "*.jpg")
				archive := f.writeBackup()
				if !strings.HasPrefix(key, "a/") {
					f.setPatterns(current, "poster.jpg")
				}
				expected := f.describeVideo("pilot")
				f.restoreWithUndecodableKey(archive, strings.NewReplacer("RETAINED", retained.Version.String(), "CURRENT", current.Version.String()).Replace(key))
				require.Nil(f, f.runRebuilder())
				require.Equal(f, expected, f.describeVideo("pilot"))
				require.Len(f, f.listVersions(), 2)
				f.requireRevoked(deleted)
				f.deleteVideo("pilot")
			})
		})
	}
}

func TestRebuildCompletesBesideAnUndecodableDeletion(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		deleted := f.uploadVideo("damaged", 1, 0)
		archive := f.writeBackup()
		f.deleteVideo("damaged")
		f.restoreWithUndecodableKey(archive, "deleted/damaged")
		require.Nil(f, f.runRebuilder())
		f.requireRevoked(deleted)
		revision, err := f.catalog.GetKeyRevision(f.Context(), "undecodable/deleted/damaged")
		require.NoError(f, err)
		require.NotZero(f, revision)
	})
}

func TestRebuildRemovesAnInvalidReplicaSection(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		encoded := catalog.NewRecordMarker(record).Record
		const replicaSectionFlag = 0x10
		encoded[0] |= replicaSectionFlag
		f.restoreWithValue(f.writeBackup(), "v/pilot", append(encoded, 0xff))
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(record)
	})
}

func TestNodesAreListedBesideAnUndecodableRegistration(t *testing.T) {
	t.Parallel()
	var err error
	runWithFixture(t, func(f *fixture) {
		f.restoreWithUndecodableKey(f.writeBackup(), "n/damaged")
		_, err = f.catalog.ListNodes(f.Context())
	})
	require.NoError(t, err)
}

func TestRebuildReplacesAnUndecodableRegistration(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		archive := f.writeBackup()
		record := f.uploadVideo("pilot", 1, 0)
		f.restoreWithUndecodableKey(archive, "n/storage-1")
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		f.setDownNodes(1, 5)
		require.Contains(f, f.runRebuilder().AwaitedNodes, "storage-1")
		f.setDownNodes(0, 0)
		require.Nil(f, f.runRebuilder())
		require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
		node, err := f.catalog.GetNode(f.Context(), "storage-1")
		require.NoError(f, err)
		require.Equal(f, f.registered[0].ID, node.ID)
		revision, err := f.catalog.GetKeyRevision(f.Context(), "undecodable/n/storage-1")
		require.NoError(f, err)
		require.NotZero(f, revision)
	})
}
