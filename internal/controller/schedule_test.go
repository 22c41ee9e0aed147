package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestScheduleWithPartialCopiesAddsUpToEight(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	record, term := c.upload("pilot", 1), c.newIdleLeader()
	extra := video.Copy{Node: 13, ID: video.NewCopyID(), Range: video.ObjectRange{Count: 10}}
	require.NoError(t, term.planning.applyProposal(t.Context(), planner.Proposal{Kind: planner.AddExtra, Placement: c.getPlacement(record), Copy: extra}))
	term.planning.planner.Step(term.planning.takeInput(term.fleet.GetView()))

	schedule, err := term.serveSchedule(t.Context(), &control.VideoRequest{VideoID: "pilot"})
	require.NoError(t, err)
	require.Len(t, schedule.Copies, video.TotalFragments+1)
	require.Positive(t, schedule.Copies[video.TotalFragments].Probability)
	var total float64
	for _, entry := range schedule.Copies {
		total += entry.Probability
	}
	require.InDelta(t, video.DataFragments, total, 1e-6)
}
