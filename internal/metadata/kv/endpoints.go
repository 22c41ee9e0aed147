package kv

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// Endpoints locates the metadata store.
type Endpoints struct {
	Shards [][]string  // the host:port of every member of every shard
	TLS    *tls.Config // nil in tests only
	// DialOptions let a test replace the transport.
	DialOptions []grpc.DialOption
}

// ShardAddresses are the two listeners of one member for one shard.
type ShardAddresses struct {
	Client, Peer string
}

// GetShardAddresses derives a shard's listeners from the member's control address host:P. Shard s
// uses port P+1+2s for clients and P+2+2s for peers.
func GetShardAddresses(controlAddress string, shardIndex int) (ShardAddresses, error) {
	host, portText, splitErr := net.SplitHostPort(controlAddress)
	port, parseErr := strconv.Atoi(portText)
	maxPort := math.MaxUint16 - 2 - 2*shardIndex
	if splitErr != nil || parseErr != nil || port < 1 || port > maxPort {
		return ShardAddresses{}, fmt.Errorf("invalid metadata address %q: expected host:port with a port from 1 to %d", controlAddress, maxPort)
	}
	return ShardAddresses{
		Client: net.JoinHostPort(host, strconv.Itoa(port+1+2*shardIndex)),
		Peer:   net.JoinHostPort(host, strconv.Itoa(port+2+2*shardIndex)),
	}, nil
}

// ListEndpoints returns the endpoints that Open uses.
func ListEndpoints(cluster *credentials.Credentials) (Endpoints, error) {
	endpoints := Endpoints{Shards: make([][]string, cluster.ShardCount), TLS: cluster.NewTLSConfig()}
	for index := range endpoints.Shards {
		for _, member := range cluster.Members {
			addresses, err := GetShardAddresses(member.Address, index)
			if err != nil {
				return Endpoints{}, err
			}
			endpoints.Shards[index] = append(endpoints.Shards[index], addresses.Client)
		}
	}
	endpoints.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return dialMember(ctx, cluster, endpoints.Shards, address)
	})}
	return endpoints, nil
}

// dialMember connects to the present address of the member that had address in shards, so that a running process follows a replacement.
func dialMember(ctx context.Context, cluster *credentials.Credentials, shards [][]string, address string) (net.Conn, error) {
	for shardIndex, addresses := range shards {
		if memberIndex := slices.Index(addresses, address); memberIndex >= 0 {
			present, err := GetShardAddresses(cluster.ReloadIdentity().Members[memberIndex].Address, shardIndex)
			if err != nil {
				return nil, err
			}
			address = present.Client
			break
		}
	}
	return (&net.Dialer{}).DialContext(ctx, "tcp", address)
}
