package controller

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/control"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/video"
)

func (l *leader) serveSchedule(ctx context.Context, request *control.VideoRequest) (*api.Schedule, error) {
	placement, err := l.catalog.GetVideo(ctx, request.VideoID)
	if err != nil {
		return nil, err
	}
	view, report := l.fleet.getView(), l.planner.DescribeVideo(placement)
	schedule := &api.Schedule{VideoID: placement.ID, Version: placement.Version.String(), ReadsPerSecond: report.ReadRate}
	for index, described := range report.Copies {
		schedule.Copies = append(schedule.Copies, api.ScheduledCopy{
			Fragment: int(described.Copy.Fragment), Node: view.getName(described.Copy.Node), Extra: index >= video.TotalFragments,
			Up: view.get(described.Copy.Node).isUp(), Probability: described.Probability, Utilization: described.Utilization,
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

func (l *leader) serveVerification(ctx context.Context, request *control.VideoRequest) (*api.Verification, error) {
	placement, err := l.catalog.GetVideo(ctx, request.VideoID)
	if err != nil {
		return nil, err
	}
	view, copies := l.fleet.getView(), placement.ListCopies()
	verification := &api.Verification{VideoID: placement.ID, Version: placement.Version.String(), Copies: make([]api.VerifiedCopy, len(copies))}
	var group errgroup.Group
	group.SetLimit(concurrentCalls)
	for index, target := range copies {
		group.Go(func() error {
			state, detail := l.verifyCopy(ctx, placement, target, false)
			verification.Copies[index] = api.VerifiedCopy{
				Fragment: int(target.Fragment), Node: view.getName(target.Node), Extra: index >= video.TotalFragments, State: state, Detail: detail,
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	badCount := 0
	for _, verified := range verification.Copies {
		if isBadState(verified.State) {
			badCount++
		} else if verified.State == api.CopyHealthy && !verified.Extra {
			verification.HealthyFragments++
		}
	}
	if badCount > 0 {
		l.queue.push(&task{
			reference: placement.Reference(), priority: getRepairPriority(video.TotalFragments - verification.HealthyFragments), copyCount: badCount,
		})
	}
	return verification, nil
}
