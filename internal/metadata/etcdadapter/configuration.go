package etcdadapter

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const lockTimeout = time.Second

// ErrRemoved means that the member has no replica in the configuration of a database.
var ErrRemoved = errors.New("the member is not in the shard's configuration")

// deriveID returns the first ID of the member name that has not been removed.
func (f *Files) deriveID(name string, isRemoved map[types.ID]bool) types.ID {
	for seed := f.clusterID; ; seed++ {
		if id := types.ID(xxh3.HashStringSeed(name, seed)); !isRemoved[id] {
			return id
		}
	}
}

// NewInitialConfiguration returns that of a new shard, in which all members of the identity vote.
func (f *Files) NewInitialConfiguration() *control.ShardConfiguration {
	configuration := &control.ShardConfiguration{}
	for _, member := range f.identity.Members {
		configuration.Replicas = append(configuration.Replicas, control.Replica{Member: member, ID: uint64(f.deriveID(member.Name, nil))})
	}
	return configuration
}

func (f *Files) newConfiguration(stored *storedMembers) *control.ShardConfiguration {
	configuration := &control.ShardConfiguration{}
	for id, member := range stored.byID {
		address, _ := kv.GetControlAddress(strings.TrimPrefix(cmp.Or(member.PeerURLs...), "https://"), f.shardIndex) // A damaged one is unreachable.
		configuration.Replicas = append(configuration.Replicas, control.Replica{
			Member: f.identity.ResolveMember(credentials.Member{Name: member.Name, Address: address}), ID: uint64(id), IsLearner: member.IsLearner,
		})
	}
	for id := range stored.isRemoved {
		configuration.RemovedIDs = append(configuration.RemovedIDs, uint64(id))
	}
	slices.SortFunc(configuration.Replicas, func(a, b control.Replica) int { return strings.Compare(a.Name, b.Name) })
	slices.Sort(configuration.RemovedIDs)
	return configuration
}

func (f *Files) newEtcdMember(replica control.Replica) (*membership.Member, error) {
	addresses, err := kv.GetShardAddresses(f.identity.ResolveMember(replica.Member).Address, f.shardIndex)
	return &membership.Member{
		ID:             types.ID(replica.ID),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{"https://" + addresses.Peer}, IsLearner: replica.IsLearner},
		Attributes:     membership.Attributes{Name: replica.Name, ClientURLs: []string{"https://" + addresses.Client}},
	}, err
}

func newConfState(configuration *control.ShardConfiguration) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, replica := range configuration.Replicas {
		if replica.IsLearner {
			state.Learners = append(state.Learners, replica.ID)
		} else {
			state.Voters = append(state.Voters, replica.ID)
		}
	}
	return state
}

// GetConfiguration returns the applied configuration. It does not block: etcd holds the mutex while it writes to its disk.
func (s *Server) GetConfiguration() *control.ShardConfiguration {
	if cluster := s.etcd.Cluster().(*membership.RaftCluster); cluster.TryLock() {
		defer cluster.Unlock()
		s.configuration.Store(s.files.newConfiguration(&storedMembers{
			byID: *getPrivateField[map[types.ID]*membership.Member](cluster, "members"), isRemoved: *getPrivateField[map[types.ID]bool](cluster, "removed"),
		}))
	}
	return s.configuration.Load()
}

// AddLearner gives member, which has no replica in configuration, one without a vote.
func (s *Server) AddLearner(ctx context.Context, configuration *control.ShardConfiguration, member credentials.Member) error {
	isRemoved := map[types.ID]bool{}
	for _, id := range configuration.RemovedIDs {
		isRemoved[types.ID(id)] = true
	}
	learner, err := s.files.newEtcdMember(control.Replica{Member: member, ID: uint64(s.files.deriveID(member.Name, isRemoved)), IsLearner: true})
	if err == nil {
		_, err = s.etcd.AddMember(ctx, *learner)
	}
	return err
}

// PromoteLearner makes a learner a voter.
func (s *Server) PromoteLearner(ctx context.Context, replicaID uint64) error {
	_, err := s.etcd.PromoteMember(ctx, replicaID)
	return err
}

// RemoveReplica removes a voter or learner for good.
func (s *Server) RemoveReplica(ctx context.Context, replicaID uint64) error {
	_, err := s.etcd.RemoveMember(ctx, replicaID)
	return err
}
