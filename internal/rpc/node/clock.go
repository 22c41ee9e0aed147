package node

import (
	"context"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
)

// ListMembers returns the metadata members, which the registry lacks.
func (n *Node) ListMembers() (members []cluster.Node) {
	for _, member := range n.Credentials.ReloadIdentity().Members {
		members = append(members, cluster.Node{Name: member.Name, Role: cluster.RoleMetadata, Address: member.Address})
	}
	return members
}

// NewClusterClock returns a clock that follows the metadata members and the registered nodes.
func (n *Node) NewClusterClock(listRegistered func(context.Context) []cluster.Node) *clustertime.Clock {
	return clustertime.New(clustertime.Config{
		Client: n.Client, Address: n.Address, ReadWallClock: n.ReadWallClock,
		ListAddresses: func(ctx context.Context) (addresses []string) {
			for _, other := range append(n.ListMembers(), listRegistered(ctx)...) {
				addresses = append(addresses, other.Address)
			}
			return addresses
		},
	})
}
