package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestRetiredCopyThatARecordNamesIsKept(t *testing.T) {
	var record *video.Record
	runWithFixture(t, func(f *fixture) {
		record = catalogtest.NewRecord("pilot", 1)
		require.NoError(f, f.catalog.RetireUnknownVersion(f.Context(), record.Reference(), record.Homes[:], record.GetCommitOrder()))
		require.NoError(f, f.catalog.BeginUpload(f.Context(), record.Reference(), record.Homes[:]))
		require.NoError(f, catalogtest.CommitIntent(f.Context(), f.catalog, record, retention))
	}, func(f *fixture) {
		time.Sleep(collectionTime)
		_, isDeleted := f.deleted.Load(record.Version)
		require.False(f, isDeleted)
		require.NoError(f, f.catalog.ScanRetirements(f.Context(), 0, func(retirement catalog.StoredRetirement) error {
			f.Errorf("retirement of %+v remains", retirement.Reference)
			return nil
		}))
	})
}
