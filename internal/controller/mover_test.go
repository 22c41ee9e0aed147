package controller

import (
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// The steps are the moments between the durable changes of a move: after its intent, after the
// copy, after the commit, and after the deletion. The fake nodes check every deletion.
func TestMoveSurvivesAFaultAtEveryStep(t *testing.T) {
	t.Parallel()
	type faultContext struct {
		*fakeCluster
		node           *fakeNode
		stopController func()
	}
	errLost := errors.New("connection lost")
	faults := map[string]func(faultContext) error{
		"call fails":       func(faultContext) error { return errLost },
		"controller dies":  func(s faultContext) error { s.stopController(); return errLost },
		"node dies":        func(s faultContext) error { s.setDown(true, s.node.ID); return nil },
		"video is deleted": func(s faultContext) error { return s.catalog.DeleteVideo(s.t.Context(), "pilot") },
		"video is replaced": func(s faultContext) error {
			s.upload("pilot", 2)
			return nil
		},
		"successor is elected": func(s faultContext) error {
			_, err := s.catalog.Campaign(s.t.Context(), cluster.Node{Name: "controller-0"})
			return err
		},
	}
	var group errgroup.Group
	group.SetLimit(6) // More cases at once saturate the cores, and the polls of all running tests then time out.
	for _, step := range []string{"before pull", "after pull", "before deletion", "after deletion"} {
		for name, fault := range faults {
			group.Go(func() error {
				t.Run(name+" "+step, func(t *testing.T) {
					c := startFakeCluster(t, 14, 1)
					c.upload("pilot", 1)
					_, stop := c.startLeader()
					injected := make(chan *fakeNode, 1)
					var once sync.Once
					onStep := func(current string, node *fakeNode) (err error) {
						if current == step {
							once.Do(func() {
								err = fault(faultContext{c, node, stop})
								injected <- node
							})
						}
						return err
					}
					c.onStep.Store(&onStep)
					c.drain(1)
					c.waitUntil(func(t *assert.CollectT) { require.Len(t, injected, 1) })
					switch name {
					case "controller dies", "successor is elected":
						c.startLeader()
					case "node dies":
						c.waitUntilConverged(0)
						c.setDown(false, (<-injected).ID)
					}
					c.waitUntilConverged(0)
				})
				return nil
			})
		}
	}
	_ = group.Wait() // The subtests report the failures.
}

func TestManyExtraCopiesOfOneVideoShareTransactions(t *testing.T) {
	t.Parallel()
	const extraCount = 300
	c := startFakeCluster(t, 16, 1)
	record := c.upload("pilot", 1)
	// Without running, the term has no planner that would remove the copies for lack of demand.
	term := c.newIdleLeader()
	applyAll := func(kind planner.ProposalKind, copies []video.Copy) {
		placement := c.getPlacement(record)
		var group sync.WaitGroup
		for _, extra := range copies {
			group.Go(func() {
				assert.NoError(t, term.planning.applyProposal(t.Context(), planner.Proposal{Kind: kind, Placement: placement, Copy: extra}))
			})
		}
		group.Wait()
	}
	var extras []video.Copy
	for index := range extraCount {
		extras = append(extras, video.Copy{
			Node: video.NodeID(13 + index%4), Fragment: uint8(index % 12), ID: video.NewCopyID(), Range: video.ObjectRange{First: uint32(index / 12), Count: 1},
		})
	}
	applyAll(planner.AddExtra, extras)
	placement := c.getPlacement(record)
	require.ElementsMatch(t, extras, placement.Extras)
	require.Less(t, placement.Generation-record.Generation, uint64(extraCount))
	c.waitUntilConverged(0)

	applyAll(planner.RemoveExtra, extras)
	require.Empty(t, c.getPlacement(record).Extras)
	c.runUntilCleanup(term.collector.Run)
	c.waitUntilConverged(0)
}

func TestMoveProposedForAnOldPlacementIsRefused(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 14, 1)
	placement := c.getPlacement(c.upload("pilot", 1))
	term := c.newIdleLeader()
	moveTo := func(fragment uint8) error {
		target := video.Copy{Node: 13, Fragment: fragment, ID: video.NewCopyID()}
		return term.planning.applyProposal(t.Context(), planner.Proposal{Kind: planner.MoveHome, Placement: placement, Copy: target})
	}
	require.NoError(t, moveTo(0))
	require.ErrorIs(t, moveTo(1), catalog.ErrEditConflict)
}
