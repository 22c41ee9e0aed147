package health

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// Server is a storage node at one moment. The zero value is a node that is not registered.
type Server struct {
	cluster.Node
	Liveness
	Status control.StorageStatus // from the last answered poll
	// Session increases whenever the node's files may have changed without the controller's knowledge.
	Session uint64
	// ConfirmedRevision is the newest Node.Revision that the node has received.
	ConfirmedRevision int64
	// IsOverdue means that the node has been down for the repair delay. It is then Lost, unless it is in maintenance.
	IsOverdue bool
	// unavailableCopies holds the copies of each hung or failed disk, by its index in Status.Disks.
	unavailableCopies map[int]control.KeySet
	// calls ends when the node is found down or loses a disk, which cancels the calls in progress.
	calls context.Context
}

// IsUp reports whether the node answers.
func (s *Server) IsUp() bool { return s.Level == Up }

// IsAvailable reports whether the node is not known to be down.
func (s *Server) IsAvailable() bool { return s.Level >= Unknown }

// IsFailing reports whether the last poll failed, and the node is not drained.
func (s *Server) IsFailing() bool { return s.FailureCount > 0 && s.Mode != cluster.ModeDrained }

// CanStore reports whether the node accepts a new copy of byteCount bytes.
func (s *Server) CanStore(byteCount int64) bool {
	return s.IsUp() && s.Mode == cluster.ModeActive && s.Status.FreeBytes > byteCount
}

// View is an immutable snapshot of the storage nodes.
type View struct {
	ByID       []Server
	Registered []*Server
	UpCount    int
	// ExpectedCount omits the drained nodes that do not answer, which an operator may have switched off.
	ExpectedCount int
	// FailingCount is the number of expected nodes whose last poll failed. It rises before any is found down.
	FailingCount int
	// IsSettling means that most nodes have just left or returned, and the others may follow.
	IsSettling     bool
	Topology       Topology
	CreatedAt      time.Time
	repairDelay    time.Duration
	clusterTime    time.Time
	returningZones map[string]bool
}

// Get returns the node, or the zero Server if it is not registered.
func (v *View) Get(id video.NodeID) *Server {
	if int(id) >= len(v.ByID) {
		id = 0
	}
	return &v.ByID[id]
}

// ListNodes returns the registrations.
func (v *View) ListNodes() (nodes []cluster.Node) {
	for _, server := range v.Registered {
		nodes = append(nodes, server.Node)
	}
	return nodes
}

// GetName returns the node's name, or a description if it is not registered.
func (v *View) GetName(id video.NodeID) string {
	if name := v.Get(id).Name; name != "" {
		return name
	}
	return fmt.Sprintf("removed-node-%d", id)
}

// IsMostlyDown reports that the controller is more likely cut off than the nodes are dead.
func (v *View) IsMostlyDown() bool { return 2*v.FailingCount > v.ExpectedCount }

// IsZoneReturning reports that a node of zone has just come up, so the others may follow.
func (v *View) IsZoneReturning(zone string) bool { return v.returningZones[zone] }

// GetCopyLevel returns the lower of the levels of the copy's node and of its disk.
func (v *View) GetCopyLevel(version video.Version, stored video.Copy) Level {
	server := v.Get(stored.Node)
	for diskIndex, keys := range server.unavailableCopies {
		if keys.Contains(stored.Key(version)) {
			return min(server.Level, v.getDiskLevel(server, diskIndex))
		}
	}
	return server.Level
}

// CountUnavailableDisks returns the node's hung and failed disks, and how many of them are Lost.
func (v *View) CountUnavailableDisks(server *Server) (count, lostCount int) {
	for diskIndex := range server.unavailableCopies {
		if v.getDiskLevel(server, diskIndex) == Lost {
			lostCount++
		}
	}
	return len(server.unavailableCopies), lostCount
}

// IsDownForMaintenance reports that the copies of server are not rebuilt.
func (v *View) IsDownForMaintenance(server *Server) bool {
	return !server.IsUp() && server.IsInMaintenance(v.GetClusterTime())
}

// getDiskLevel requires a disk that is unavailable.
func (v *View) getDiskLevel(server *Server, diskIndex int) Level {
	disk := &server.Status.Disks[diskIndex]
	if (disk.State == api.DiskFailed || disk.UnavailableFor >= v.repairDelay) && !v.IsDownForMaintenance(server) {
		return Lost
	}
	return Down
}

// CountWritable returns the number of nodes that accept copies.
func (v *View) CountWritable() (count int) {
	for _, server := range v.Registered {
		if server.CanStore(0) {
			count++
		}
	}
	return count
}

// GetClusterTime returns CreatedAt in the cluster's time.
func (v *View) GetClusterTime() time.Time { return cmp.Or(v.clusterTime, v.CreatedAt) }
