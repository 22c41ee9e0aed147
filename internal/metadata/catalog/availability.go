package catalog

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// ProbeMembers returns the statuses of the metadata members, or of the endpoints of an external etcd,
// and whether every shard answers.
func (c *Catalog) ProbeMembers(ctx context.Context, client *http.Client, cluster *credentials.Credentials) (statuses []MemberStatus, isAvailable bool) {
	if c.isExternal {
		// The endpoints need not be all members, and one linearizable read proves a majority.
		statuses = c.probeEndpoints(ctx)
		return statuses, c.countServingReplicas(statuses) > 0
	}
	statuses = GetMemberStatuses(ctx, client, cluster.ReloadIdentity())
	return statuses, c.countServingReplicas(statuses) > len(statuses)/2
}

// countServingReplicas returns the count of the shard that has the fewest.
func (c *Catalog) countServingReplicas(statuses []MemberStatus) int {
	counts := make([]int, len(c.shards))
	for _, status := range statuses {
		for index, shard := range status.Shards {
			if shard.HasLeader {
				counts[status.FirstShardIndex+index]++
			}
		}
	}
	return slices.Min(counts)
}

func (c *Catalog) probeEndpoints(ctx context.Context) []MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([][]MemberStatus, len(c.shards))
	var group sync.WaitGroup
	for _, shard := range c.shards {
		statuses[shard.index] = make([]MemberStatus, len(shard.members.connections))
		for index, connection := range shard.members.connections {
			group.Go(func() { statuses[shard.index][index] = probeEndpoint(ctx, connection, shard.index) })
		}
	}
	group.Wait()
	return slices.Concat(statuses...)
}

func probeEndpoint(ctx context.Context, connection *grpc.ClientConn, shardIndex int) MemberStatus {
	address := strings.TrimPrefix(connection.Target(), "passthrough:///")
	response, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
	status := MemberStatus{MemberStatus: control.MemberStatus{Name: address}, Address: address, FirstShardIndex: shardIndex}
	// A proxy or etcd's access control may refuse Status and allow the read.
	_, readErr := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte(fenceKey)})
	if err != nil && readErr != nil {
		status.Err = err
		return status
	}
	shard := control.ShardStatus{
		Started: true, Detail: "follower", HasLeader: readErr == nil, IsLeader: err == nil && response.Leader == response.Header.GetMemberId(),
		AppliedIndex: response.GetRaftAppliedIndex(), DatabaseBytes: response.GetDbSize(),
		IsOverQuota: strings.Contains(strings.Join(response.GetErrors(), " "), pb.AlarmType_NOSPACE.String()),
	}
	if readErr != nil {
		shard.Detail = readErr.Error()
	} else if shard.IsLeader {
		shard.Detail = "leader"
	}
	status.Shards = []control.ShardStatus{shard}
	return status
}
