package adminapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const retirementTimeout = 5 * time.Second

// recordRetirements keeps a rebuild from waiting for a removed node, if the catalog is lost before the controller has sent the next
// roster. The removal is committed, so a failure is only logged: a rebuild cannot end either while so many nodes are down.
func (s *Server) recordRetirements(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retirementTimeout)
	defer cancel()
	fence, fenceErr := s.Catalog.GetFence(ctx)
	retired, retiredErr := s.Catalog.ListRetiredNodes(ctx)
	nodes, err := s.Catalog.ListNodes(ctx)
	var storedCount atomic.Int32
	if err = cmp.Or(fenceErr, retiredErr, err); err == nil {
		roster := &cluster.Roster{Retired: retired, RebuiltIncarnation: &fence.Incarnation}
		nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool {
			return node.Role != cluster.RoleStorage || node.IsLeaving() || node.IsUnlisted
		})
		for batch := range slices.Chunk(nodes, video.TotalFragments) {
			callContext, cancel := context.WithTimeout(ctx, ProbeTimeout)
			var calls sync.WaitGroup
			for _, node := range batch {
				calls.Go(func() {
					if _, err := control.RecordRetirements.CallNode(callContext, s.Node.Client, node.ID, node.Address, roster); err == nil {
						storedCount.Add(1)
					}
				})
			}
			calls.Wait()
			if cancel(); storedCount.Load() > markers.MaxUnreadNodes {
				return
			}
		}
	}
	s.Node.Logger.Warn("the removal awaits the controller's next roster", "node_count", storedCount.Load(), "error", err)
}
