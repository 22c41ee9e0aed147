package model_test

import (
	"errors"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// addExtraCopy gives the current version a read replica, or an extra copy of a fragment or of its
// start. The simulation has no viewers, so it takes the mover's steps in a term of its own.
func (c client) addExtraCopy(current step) {
	placement, err := c.catalog.GetVideo(c.ctx, c.model.id)
	nodes := drawNodes(c.fleet.listNodes(true), 1, current.number)
	if err != nil || len(nodes) == 0 {
		return
	}
	target := []video.Copy{
		video.NewReplica(nodes[0].id, video.NewCopyID(), video.ObjectRange{Count: 10}),
		video.NewReplica(nodes[0].id, video.NewCopyID(), video.ObjectRange{Count: uint32(placement.ObjectCount)}),
		{Node: nodes[0].id, ID: video.NewCopyID(), Fragment: 3},
		{Node: nodes[0].id, ID: video.NewCopyID(), Fragment: 3, Range: video.ObjectRange{Count: 10}},
	}[current.number%4]

	c.controller.stop()
	defer c.startController()
	ctx := c.t.Context()
	term, err := c.catalog.Campaign(ctx, cluster.Node{Name: controllerName})
	require.NoError(c.t, err)
	applyEdit := func(kind catalog.EditKind) error {
		_, results, err := term.EditPlacement(ctx, placement.Reference(), []catalog.Edit{{Kind: kind, Copy: target, Home: placement.GetHome(target)}}, 0)
		return errors.Join(append(results, err)...)
	}
	if err = applyEdit(catalog.BeginCopy); err == nil {
		request := &control.PullRequest{Fence: term.Fence, Placement: *placement, Target: target}
		if request.PatternMarkers, err = c.catalog.ListPatternMarkers(ctx, placement.Reference()); err == nil {
			_, err = control.PullCopy.Call(ctx, c.Client, nodes[0].Address, request)
		}
	}
	if err == nil {
		err = applyEdit(catalog.CommitExtra)
	}
	c.logEvent("extra copy %s on %s: %v", target.Key(placement.Version), nodes[0].Name, err)
}

// checkExtraCopies reports a read replica or an extra copy that was not made from the record's version.
func (c client) checkExtraCopies(record *video.Record) {
	placement, err := c.catalog.GetVersion(c.ctx, record.Reference())
	if !c.isAnswer(err) || placement == nil {
		return
	}
	c.fleet.update(func() {
		for _, extra := range placement.Extras {
			if !c.fleet.wasPulled[extra.Key(record.Version)] {
				c.reportViolation("stale copy: v%d of video %s names %+v", c.model.findVersion(record.Version), record.ID, extra)
			}
		}
	})
}
