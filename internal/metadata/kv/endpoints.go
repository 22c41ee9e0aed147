package kv

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"math"
	"net"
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

// GetControlAddress inverts GetShardAddresses.
func GetControlAddress(peerAddress string, shardIndex int) (string, error) {
	host, portText, splitErr := net.SplitHostPort(peerAddress)
	port, parseErr := strconv.Atoi(portText)
	return net.JoinHostPort(host, strconv.Itoa(port-2-2*shardIndex)), cmp.Or(splitErr, parseErr)
}

// ListEndpoints returns the endpoints of the members in the identity, which Store.FollowLayout replaces.
func ListEndpoints(cluster *credentials.Credentials) (endpoints Endpoints, err error) {
	endpoints = Endpoints{Shards: make([][]string, cluster.ShardCount), TLS: cluster.NewTLSConfig()}
	for index := 0; index < cluster.ShardCount && err == nil; index++ {
		endpoints.Shards[index], err = listClientAddresses(cluster.Members, index)
	}
	return endpoints, err
}

func listClientAddresses(members []credentials.Member, shardIndex int) (clientAddresses []string, err error) {
	for _, member := range members {
		addresses, err := GetShardAddresses(member.Address, shardIndex)
		if err != nil {
			return nil, err
		}
		clientAddresses = append(clientAddresses, addresses.Client)
	}
	return clientAddresses, nil
}
