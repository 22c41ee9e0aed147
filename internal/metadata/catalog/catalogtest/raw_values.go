package catalogtest

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// PutRawValue writes value to keys of shard 0, without the catalog's encoding.
func PutRawValue(t testing.TB, cluster *credentials.Credentials, value string, keys ...string) {
	t.Helper()
	endpoints, err := kv.ListEndpoints(cluster)
	require.NoError(t, err)
	connection, err := grpc.NewClient(endpoints.Shards[0][0], grpc.WithNoProxy(), grpc.WithTransportCredentials(grpccredentials.NewTLS(endpoints.TLS)))
	require.NoError(t, err)
	defer connection.Close()
	for _, key := range keys {
		_, err := pb.NewKVClient(connection).Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
		require.NoError(t, err)
	}
}
