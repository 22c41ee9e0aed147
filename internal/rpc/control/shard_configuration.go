package control

import (
	"slices"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// GetCatalogLayout tells a client which members hold each shard.
const GetCatalogLayout Procedure[Empty, CatalogLayout] = "/vodstore.v1.Metadata/GetLayout"

// AnnounceMembers gives a metadata member further contacts.
const AnnounceMembers Procedure[MemberAnnouncement, Empty] = "/vodstore.v1.Metadata/AnnounceMembers"

// MemberAnnouncement has the members of the caller's plan.
type MemberAnnouncement struct{ Members []credentials.Member }

// CatalogLayout is a hint: a member that has lost a shard refuses its calls.
type CatalogLayout struct {
	Members []credentials.Member // those with a replica
	Shards  []ShardLayout
}

// ShardLayout is one shard of a CatalogLayout.
type ShardLayout struct {
	VoterNames []string
	HasLeader  bool
}

// Replica is one member's part in a shard's Raft group.
type Replica struct {
	credentials.Member
	// ID is never used again after its removal.
	ID        uint64 `json:"id"`
	IsLearner bool   `json:"is_learner,omitempty"`
}

// ShardConfiguration is a committed Raft configuration. It is immutable.
type ShardConfiguration struct {
	Replicas   []Replica `json:"replicas"`
	RemovedIDs []uint64  `json:"removed_ids,omitempty"`
}

// CountSteps orders the configurations of one history: an ID only advances, from learner to voter to removed.
func (c *ShardConfiguration) CountSteps() int {
	return len(c.Replicas) + len(c.ListVoters()) + 3*len(c.RemovedIDs)
}

// ListVoters omits the learners.
func (c *ShardConfiguration) ListVoters() []Replica {
	return slices.DeleteFunc(slices.Clone(c.Replicas), func(replica Replica) bool { return replica.IsLearner })
}

// FindReplica returns the replica of the member name, or nil.
func (c *ShardConfiguration) FindReplica(name string) *Replica {
	if index := slices.IndexFunc(c.Replicas, func(replica Replica) bool { return replica.Name == name }); index >= 0 {
		return &c.Replicas[index]
	}
	return nil
}

// HasVoter reports whether the member name has a replica that is no learner.
func (c *ShardConfiguration) HasVoter(name string) bool {
	replica := c.FindReplica(name)
	return replica != nil && !replica.IsLearner
}
