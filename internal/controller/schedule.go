package controller

import (
	"context"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func (l *leader) serveSchedule(ctx context.Context, request *control.VideoRequest) (*api.Schedule, error) {
	placement, err := l.catalog.GetVideo(ctx, request.VideoID)
	if err != nil {
		return nil, err
	}
	view, report := l.fleet.GetView(), l.planning.planner.DescribeVideo(mover.OmitDisplacedHomes(placement))
	schedule := &api.Schedule{VideoID: placement.ID, Version: placement.GetPublicVersion().String(), ReadsPerSecond: report.ReadRate}
	for index, described := range report.Copies {
		schedule.Copies = append(schedule.Copies, api.ScheduledCopy{
			Fragment: int(described.Copy.Fragment), Node: view.GetName(described.Copy.Node), Extra: index >= video.TotalFragments,
			Up: view.Get(described.Copy.Node).IsUp(), Probability: described.Probability * described.RangeShare, Utilization: described.Utilization,
		})
	}
	if bounds := report.Bounds; !bounds.Overloaded && bounds.MeanStartupSeconds > 0 {
		schedule.Bounds = &api.StallBounds{
			DeadlineSeconds: model.StartupSeconds, LateStartProbability: bounds.LateStartProbability,
			MeanStartupSeconds: bounds.MeanStartupSeconds, P99StartupSeconds: bounds.P99StartupSeconds,
			MeanStallSeconds: bounds.MeanStallSeconds, StallTailProbability: bounds.StallProbability,
		}
	}
	return schedule, nil
}
