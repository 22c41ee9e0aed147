// Package cluster defines the membership types that the catalog stores and all processes share.
package cluster

import (
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// Role is the job of a process.
type Role string

// The roles.
const (
	RoleMetadata   Role = "metadata"
	RoleStorage    Role = "storage"
	RoleGateway    Role = "gateway"
	RoleController Role = "controller"
)

// Mode is the operator's setting for a storage node.
type Mode string

// A node that is not active serves reads and refuses new copies.
const (
	ModeActive   Mode = "active"
	ModeDraining Mode = "draining"
	ModeDrained  Mode = "drained"
	// ModeRetired is that of a RetiredNode that has returned. None of its files is deleted until an operator drains it.
	ModeRetired Mode = "retired"
)

// FormatLevel increases with each release that adds stored formats.
const FormatLevel = 6

// Node is the registration of a storage node, gateway or controller.
type Node struct {
	Name    string
	Role    Role
	Address string // host:port of the mutual TLS listener
	// FormatLevel is that of the process.
	FormatLevel uint8 `cbor:",omitempty"`
	// Retention is how long a gateway keeps a replaced version.
	Retention time.Duration `cbor:",omitempty"`
	// The following fields apply to storage nodes only.
	ID             video.NodeID
	Zone           string
	Mode           Mode
	AllowInjection bool
	Injection      Injection
	// MaintenanceEnd is the Unix time until which the node's fragments are not rebuilt while it is down.
	MaintenanceEnd int64 `cbor:",omitempty"`
	// DrainingDisk is the path of a data directory whose content the node moves to its others.
	DrainingDisk string `cbor:",omitempty"`
	// IsUnlisted means that the rosters may omit the node, so its markers count toward no quorum.
	IsUnlisted bool `cbor:",omitempty"`
	// IsRetired, which implies IsUnlisted, means that the node is a RetiredNode.
	IsRetired bool `cbor:",omitempty"`
	// MayMissDrain means that the node had not confirmed the end of its drain, so it may still tell a gateway that it is in the ranges.
	MayMissDrain bool `cbor:",omitempty"`
	// Revision is the catalog revision of this value; the higher of two is the newer.
	Revision int64
}

// GetLowestFormatLevel returns the level of the formats that all nodes read. A retired node receives no new data.
func GetLowestFormatLevel(nodes []Node) uint8 {
	level := uint8(FormatLevel)
	for index := range nodes {
		if !nodes[index].IsRetired {
			level = min(level, nodes[index].FormatLevel)
		}
	}
	return level
}

// GetLongestRetention returns 0 unless a gateway has registered one.
func GetLongestRetention(nodes []Node) (longest time.Duration) {
	for index := range nodes {
		longest = max(longest, nodes[index].Retention)
	}
	return longest
}

// IsInMaintenance reports whether now precedes MaintenanceEnd.
func (n *Node) IsInMaintenance(now time.Time) bool { return now.Unix() < n.MaintenanceEnd }

// IsLeaving reports whether the node is draining, drained or retired.
func (n *Node) IsLeaving() bool {
	return n.Mode == ModeDraining || n.Mode == ModeDrained || n.Mode == ModeRetired
}

// Injection is an artificial service time that stands in for disks. Channels 0 disables it.
type Injection = api.Injection

// Fence orders controllers. Incarnation increases with each restore of a backup, and Epoch with
// each election.
type Fence struct {
	Incarnation uint64
	Epoch       uint64
}

// Precedes reports whether f belongs to an earlier controller than other.
func (f Fence) Precedes(other Fence) bool {
	if f.Incarnation != other.Incarnation {
		return f.Incarnation < other.Incarnation
	}
	return f.Epoch < other.Epoch
}
