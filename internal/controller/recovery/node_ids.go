package recovery

import (
	"context"
	"fmt"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// reassignNodeIDs returns IDs to the nodes that had them before the loss. An empty catalog looks like
// that of a new cluster, so it has assigned them again to nodes that started on empty directories.
func (r *Rebuilder) reassignNodeIDs(ctx context.Context, registered []cluster.Node) (hasConflict bool, err error) {
	for _, node := range registered {
		ownerName := r.findNodeIDOwner(node)
		if ownerName == node.Name {
			continue
		}
		if err := r.Catalog.ReassignNodeID(ctx, node, ownerName); err != nil {
			return true, err
		}
		r.Logger.Warn("storage node has another node's ID: restart it on empty data directories", "storage_node", node.Name, "node_id", node.ID, "owner", ownerName)
		delete(r.surveys, node.ID)
		hasConflict = true
	}
	return hasConflict, nil
}

// findNodeIDOwner returns node.Name, unless the nodes that store fragments list node.ID only under other names.
func (r *Rebuilder) findNodeIDOwner(node cluster.Node) string {
	ownerName := node.Name
	for id, survey := range r.surveys {
		switch name := survey.roster.Names[node.ID]; {
		case len(survey.isHome) == 0:
		case name == node.Name || id == node.ID:
			return node.Name
		case name != "" && name != fmt.Sprint("node-", node.ID): // measureCoverage gives that name to a node that only records know.
			ownerName = name
		}
	}
	return ownerName
}
