package cluster

import (
	"maps"

	"github.com/sovira/vodstore/internal/format/video"
)

// Roster lists the storage nodes. Each of them stores it, so a rebuild knows which nodes to wait for.
type Roster struct {
	Names map[video.NodeID]string
	// LastNodeID is the highest ID that the roster has ever listed. A lower one that is not in Names was removed.
	LastNodeID video.NodeID
}

// Add makes r, whose Names must not be nil, the union with other. An outdated roster therefore never hides a node.
func (r *Roster) Add(other Roster) {
	maps.Copy(r.Names, other.Names)
	r.LastNodeID = max(r.LastNodeID, other.LastNodeID)
}
