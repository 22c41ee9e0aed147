package etcdadapter

import (
	"context"
	"crypto/tls"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"

	"github.com/sovira/vodstore/internal/rpc/control"
)

const catchUpTimeout = time.Second

// RequestEtcdHash is Server.GetChecksum with etcd's own hash, which every release computes, also during
// a compaction. The replica at address applies no write while it reads its whole database.
func RequestEtcdHash(ctx context.Context, address string, tlsConfig *tls.Config, revision int64) (*control.ShardChecksum, error) {
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(grpccredentials.NewTLS(tlsConfig)), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	// A linearizable read waits for the earlier commits.
	readContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	current, err := pb.NewKVClient(connection).Range(readContext, &pb.RangeRequest{Key: []byte(probeKey)})
	if err != nil {
		return nil, err
	}
	response, err := pb.NewMaintenanceClient(connection).HashKV(ctx, &pb.HashKVRequest{Revision: min(revision, current.Header.Revision)})
	if err != nil {
		return nil, err
	}
	return &control.ShardChecksum{Revision: response.HashRevision, CompactedRevision: response.CompactRevision, Sum: uint64(response.Hash)}, nil
}

// ComputeEtcdHash is RequestEtcdHash for the last revision of a stopped replica.
func (f *Files) ComputeEtcdHash() (*control.ShardChecksum, error) {
	database, _, err := f.openDatabase(datadir.ToBackendFileName(f.Directory))
	if err != nil {
		return nil, err
	}
	defer database.Close()
	store := loadStore(database)
	defer store.Close()
	hash, _, err := store.HashStorage().HashByRev(0)
	return &control.ShardChecksum{Revision: hash.Revision, CompactedRevision: hash.CompactRevision, Sum: uint64(hash.Hash)}, err
}
