package catalog

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"slices"
	"strconv"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// ExternalEtcdFile, if it exists in the credentials directory, replaces the metadata members by
// etcd clusters that the operator runs, one for each shard.
const ExternalEtcdFile = "external-etcd.json"

// Endpoints locates the metadata store.
type Endpoints struct {
	Shards [][]string  // the host:port of every member of every shard
	TLS    *tls.Config // nil in tests only
	// IsExternal means that the operator runs the store, and may have restored it from a snapshot.
	IsExternal bool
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
	text, err := os.ReadFile(cluster.Path(ExternalEtcdFile))
	if err == nil {
		return parseExternalEndpoints(cluster, text)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return Endpoints{}, err
	}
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

func parseExternalEndpoints(cluster *credentials.Credentials, text []byte) (Endpoints, error) {
	var external struct {
		FormatVersion   int        `json:"format_version"`
		Shards          [][]string `json:"shards"`
		AuthorityFile   string     `json:"ca_file"`
		CertificateFile string     `json:"certificate_file"`
		KeyFile         string     `json:"key_file"`
		ServerName      string     `json:"server_name"`
	}
	path := cluster.Path(ExternalEtcdFile)
	if err := json.Unmarshal(text, &external); err != nil {
		return Endpoints{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if external.FormatVersion != 1 || len(external.Shards) != cluster.ShardCount {
		return Endpoints{}, fmt.Errorf("%s has format_version %d and %d shards, expected 1 and %d",
			path, external.FormatVersion, len(external.Shards), cluster.ShardCount)
	}
	tlsConfig, err := transport.TLSInfo{
		TrustedCAFile: external.AuthorityFile, CertFile: external.CertificateFile, KeyFile: external.KeyFile, ServerName: external.ServerName,
	}.ClientConfig()
	if err != nil {
		return Endpoints{}, fmt.Errorf("load the certificates named in %s: %w", path, err)
	}
	return Endpoints{Shards: external.Shards, TLS: tlsConfig, IsExternal: true}, nil
}
