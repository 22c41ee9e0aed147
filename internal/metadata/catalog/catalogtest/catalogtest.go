// Package catalogtest runs a metadata store inside the process of a test.
package catalogtest

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/etcdtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Start returns a client of a new, empty store, which ends with the test.
func Start(t testing.TB, shardCount int) *catalog.Catalog {
	t.Helper()
	return Open(t, etcdtest.Start(t, shardCount))
}

// StartCredentials returns the credentials of a new cluster whose store ends with the test, for
// code that calls catalog.Open itself.
func StartCredentials(t testing.TB, shardCount int) *credentials.Credentials {
	t.Helper()
	return etcdtest.Start(t, shardCount)
}

// Open returns a client that is closed at the end of the test.
func Open(t testing.TB, cluster *credentials.Credentials) *catalog.Catalog {
	t.Helper()
	client, err := catalog.Open(cluster)
	require.NoError(t, err)
	client.AssumeNewCluster()
	t.Cleanup(client.Close)
	return client
}

// NewRecord returns the record of a new version whose homes are 12 nodes from firstNode up.
func NewRecord(id string, firstNode video.NodeID) *video.Record {
	record := &video.Record{
		ID: id, Version: video.NewVersion(), CreatedAt: time.Now().UTC(), Size: 300 << 20, SHA256: sha256.Sum256([]byte(id)),
		Duration: 10 * time.Minute, SegmentCount: 150, ObjectCount: 152, FragmentBytes: 38 << 20, ManifestChecksum: 0x9c02,
	}
	for index := range record.Homes {
		record.Homes[index] = video.Copy{Node: firstNode + video.NodeID(index), Fragment: uint8(index)}
	}
	return record
}

// Commit registers and commits the upload of record. A version that it replaces is kept for an hour.
func Commit(ctx context.Context, client *catalog.Catalog, record *video.Record) error {
	if err := client.BeginUpload(ctx, record.Reference(), record.Homes[:]); err != nil {
		return err
	}
	return CommitIntent(ctx, client, record, time.Hour)
}

// CommitIntent commits an upload that has begun, without a precondition.
func CommitIntent(ctx context.Context, client *catalog.Catalog, record *video.Record, retainReplacedFor time.Duration) error {
	_, err := client.CommitUploadWithOptions(ctx, record, catalog.CommitOptions{RetainReplacedFor: retainReplacedFor})
	return err
}

// CompleteRebuild opens a restored catalog without applying markers. Deletion stays suspended.
func CompleteRebuild(t testing.TB, client *catalog.Catalog) {
	t.Helper()
	leadership, err := client.Campaign(t.Context(), cluster.Node{Name: "controller"})
	require.NoError(t, err)
	require.NoError(t, leadership.CompleteRebuild(t.Context(), nil, 0))
}
