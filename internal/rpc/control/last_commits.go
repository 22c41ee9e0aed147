package control

import (
	"time"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// The procedures by which a restarted catalog learns whether its disks lack commits.
const (
	// GetLastCommits is answered also by a storage node that waits for the catalog.
	GetLastCommits Procedure[Empty, LastCommits] = "/vodstore.v1.Storage/GetLastCommits"
	// ReportLastCommits reaches a metadata member whose catalog has a former address of the node.
	ReportLastCommits Procedure[LastCommits, Empty] = "/vodstore.v1.Metadata/ReportLastCommits"
	// RecordCommit durably stores a commit of shard 0 that has no marker.
	RecordCommit Procedure[Commit, Empty] = "/vodstore.v1.Storage/RecordCommit"
	// AnnounceRestart precedes a replica's start from its own disk. It makes a voter that has kept running refuse
	// clients until it is confirmed again, and returns that voter's ShardStatus.RestartPosition.
	AnnounceRestart Procedure[RestartAnnouncement, LogPosition] = "/vodstore.v1.Metadata/AnnounceRestart"
)

// LastCommits has the latest commit of each shard that a storage node has stored.
type LastCommits struct {
	NodeName string
	Shards   []Commit
	// Ages has the time since each of Shards arrived. It is 0 or absent if that is unknown.
	Ages []time.Duration `cbor:",omitempty"`
	// Fence is the latest that the node knows, or zero before its registration.
	Fence cluster.Fence
}

// RestartAnnouncement is the request of AnnounceRestart.
type RestartAnnouncement struct {
	ShardIndex int
	// Position is the end of the newest log that the caller knows.
	Position LogPosition
}
