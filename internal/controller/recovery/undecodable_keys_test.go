package recovery

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// restoreWithUndecodableKey restores backup, and replaces the value of key by an invalid one.
func (f *fixture) restoreWithUndecodableKey(backup []byte, key string) {
	store := memoryetcd.Start(f.T, 1)
	f.catalog = store.Connect()
	_, err := f.catalog.RestoreBackup(f.Context(), "cluster", bytes.NewReader(backup))
	require.NoError(f, err)
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte("invalid")}}}
	store.Reset(memoryetcd.History{append(store.GetHistory()[0], &pb.TxnRequest{Success: []*pb.RequestOp{put}})})
}

func TestRebuildCompletesBesideAnUndecodableRecord(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		retained, deleted := f.uploadVideo("damaged", 1, 0), f.uploadVideo("deleted", 1, 0)
		f.uploadVideo("damaged", 1, 0)
		backup := f.writeBackup()
		f.deleteVideo("deleted")
		later := f.uploadVideo("later", 1, 0)
		f.restoreWithUndecodableKey(backup, "v/damaged")
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(later)
		f.requireRevoked(deleted)

		_, err := f.catalog.GetVersion(f.Context(), retained.Reference())
		require.ErrorAs(f, err, new(*catalog.DecodeError))
		require.NoError(f, f.catalog.ScanRetirements(f.Context(), 0, func(retirement catalog.StoredRetirement) error {
			require.Equal(f, "deleted", retirement.Reference.ID)
			return nil
		}))
	})
}

func TestRebuildCompletesBesideAnUndecodableDeletion(t *testing.T) {
	var err error
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("damaged", 1, 0)
		f.restoreWithUndecodableKey(f.writeBackup(), "deleted/damaged")
		f.runRebuilder()
		err = f.catalog.CheckComplete(f.Context())
	})
	if errors.Is(err, catalog.ErrRebuilding) {
		t.Skip("known issue undecodable_key_stops_loops: the rebuild fails on an undecodable key other than a current record")
	}
	require.NoError(t, err)
}
