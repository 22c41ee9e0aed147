package control

import (
	"cmp"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// The procedures of a metadata member.
const (
	GetMemberStatus Procedure[Empty, MemberStatus] = "/vodstore.v1.Metadata/GetStatus"
	// ForceRecovery lets the member's waiting shards start without the members that are unreachable
	// or empty, for a limited time. Acknowledged writes may be lost.
	ForceRecovery Procedure[ForceRecoveryRequest, Empty] = "/vodstore.v1.Metadata/ForceRecovery"
	// GetShardChecksum lets the members compare their replicas.
	GetShardChecksum Procedure[ShardChecksumRequest, ShardChecksum] = "/vodstore.v1.Metadata/GetShardChecksum"
)

// MemberStatus describes one metadata member.
type MemberStatus struct {
	Name   string        `json:"name"`
	Shards []ShardStatus `json:"shards"`
	// MemberAddresses are those in the identity.json with which the process was started.
	MemberAddresses []string `json:"member_addresses,omitempty"`
	// ProcessID is random, and differs after a restart.
	ProcessID string `json:"process_id,omitempty"`
	// IsDiskHung means that a write to the data directory has not returned for seconds.
	IsDiskHung bool `json:"disk_hung,omitempty"`
	// IsReplacement means that the data directory was not prepared for a new cluster, so that an empty catalog stays closed.
	IsReplacement bool `json:"replacement,omitempty"`
	// Contacts are the members that this one knows without its replicas. A release with fixed members reports none.
	Contacts []credentials.Member `json:"contacts,omitempty"`
	// HasJustStarted means that Contacts may still lack the members of an AnnounceMembers.
	HasJustStarted bool `json:"has_just_started,omitempty"`
}

// IsServing reports whether every voter of the member follows a leader or is one. An unconfirmed one must have a Refusal to wait for.
func (s *MemberStatus) IsServing() bool {
	for _, shard := range s.Shards {
		if (!shard.HasLeader || shard.IsUnconfirmed && shard.Refusal == "") && !shard.IsNonVoter {
			return false
		}
	}
	return true
}

// ShardStatus describes one member's replica of one shard.
type ShardStatus struct {
	// Started is false while the replica waits. It is true from the decision to copy or to load.
	Started bool `json:"started"`
	// Detail is the replica's role, or what it waits for.
	Detail string `json:"detail"`
	// Position is the end of the log on disk when the replica started; zero for an empty disk.
	Position LogPosition `json:"start_position"`
	// LastWrite is the last entry of that log that changes keys or members, or zero.
	LastWrite LogPosition `json:"last_write,omitzero"`
	// HasCommits means that the shard has been in use, so a newly initialized replica stands for a lost one.
	HasCommits bool `json:"has_commits,omitempty"`
	// Incarnation is the newest that the replica has applied. See cluster.Fence.
	Incarnation   uint64 `json:"incarnation"`
	HasLeader     bool   `json:"has_leader"`
	IsLeader      bool   `json:"is_leader"`
	AppliedIndex  uint64 `json:"applied_index"`
	DatabaseBytes int64  `json:"database_bytes"`
	// IsOverQuota means that the shard refuses uploads or all writes, because the database of a replica is nearly full.
	IsOverQuota bool `json:"is_over_quota,omitempty"`
	// Damage is why the replica was stopped, until some minutes after it has been replaced.
	Damage string `json:"damage,omitempty"`
	// Configuration is the newest that the replica has applied, or will apply from its own log. It is nil for an empty disk.
	Configuration *ShardConfiguration `json:"configuration,omitempty"`
	// ReplicaID is the Replica.ID to which the disk belongs, or 0.
	ReplicaID uint64 `json:"replica_id,omitempty"`
	// IsNonVoter means that the member is a learner of the shard, or has no part in it.
	IsNonVoter bool `json:"is_non_voter,omitempty"`
	// IsUnconfirmed means that the replica's history may have begun on old disks. A running one refuses clients.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// RestartPosition is the end of the newest log with which such a history began. Its elections have appended entries, but no write.
	RestartPosition LogPosition `json:"restart_position,omitzero"`
	// HasOldDisks means that a storage node or another disk has had a commit that this history lacks.
	HasOldDisks bool `json:"has_old_disks,omitempty"`
	// IsEmptied means that the replica has started empty in place of a superseded log, and so has lost no write.
	IsEmptied bool `json:"is_emptied,omitempty"`
	// Commit is the last of a running replica that is unconfirmed, or nil until it has read that through a leader.
	Commit *Commit `json:"commit,omitempty"`
	// Refusal is why such a replica has failed its last comparison with the storage nodes.
	Refusal string `json:"refusal,omitempty"`
}

// ShardChecksumRequest selects the entries of a shard up to Revision, or all for 0.
type ShardChecksumRequest struct {
	ShardIndex int
	Revision   int64
}

// ShardChecksum is equal on all intact replicas with the same CompactedRevision.
type ShardChecksum struct {
	Revision, CompactedRevision int64
	Sum                         uint64
}

// LogPosition identifies an entry of a Raft log.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsZero reports whether p stands for an empty disk.
func (p LogPosition) IsZero() bool { return p == LogPosition{} }

// Compare orders the ends of two logs as a Raft election does; the greater is the newer.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// ForceRecoveryRequest is sent to all reachable members with IsPreparation, and then without.
type ForceRecoveryRequest struct {
	// IsPreparation only makes the replicas without a leader refuse clients, until they have closed their shard.
	IsPreparation bool
	// Incarnation is the newest that a member knows. A later one belongs to this recovery.
	Incarnation uint64
}
