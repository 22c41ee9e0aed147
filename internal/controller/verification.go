package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// presenceTimeout bounds a check that reads no block of the copy.
const presenceTimeout = 30 * time.Second

// reportDamaged queues the repair of the copies that a node has itself found to be bad.
func (l *leader) reportDamaged(server *server) {
	for _, damaged := range server.status.Damaged {
		key := damaged.Key
		if !l.findings.record(key.Version, video.Copy{Node: server.ID, Fragment: key.Fragment, ID: key.ID}, api.CopyCorrupt, server.session) {
			continue
		}
		l.logger.Warn("damaged copy", "storage_node", server.Name, "video_id", damaged.VideoID, "copy", key.String())
		if video.ValidateID(damaged.VideoID) == nil {
			l.queue.push(&task{reference: video.Reference{ID: damaged.VideoID, Version: key.Version}, priority: priorityRepair, copyCount: 1})
		} else {
			l.surveyRequested.Store(true) // Only a scan can map a version to its video ID.
		}
	}
}

// reportSuspect queues the verification of a copy that a reader could not use.
func (l *leader) reportSuspect(reference video.Reference, suspect video.Copy) {
	if l.findings.getVerdicts(reference.Version, l.fleet.getView()).get(suspect) == "" {
		l.queue.push(&task{reference: reference, priority: priorityRepair, suspects: []video.Copy{suspect}})
	}
}

// verifyCopy asks the copy's node to check it, and remembers the verdict.
func (l *leader) verifyCopy(ctx context.Context, placement *video.Placement, target video.Copy, presenceOnly bool) (api.CopyState, string) {
	timeout := presenceTimeout
	if !presenceOnly {
		timeout = getTransferTimeout(placement.ObjectCount)
	}
	session := l.fleet.getView().get(target.Node).session
	result, err := callStorage(ctx, l, target.Node, timeout, control.VerifyCopy,
		&control.VerifyRequest{Key: target.Key(placement.Version), PresenceOnly: presenceOnly})
	if err != nil {
		return api.CopyUnreachable, err.Error()
	}
	state := api.CopyHealthy
	if result.Missing {
		state = api.CopyMissing
	} else if result.Problem != "" {
		state = api.CopyCorrupt
	}
	if state != api.CopyHealthy || !presenceOnly {
		l.findings.record(placement.Version, target, state, session)
	}
	return state, result.Problem
}

// checkCopies has the task's doubtful copies checked by their own nodes, and returns all verdicts.
func (l *leader) checkCopies(ctx context.Context, placement *video.Placement, next *task, strays []video.Copy) verdicts {
	known := l.findings.getVerdicts(placement.Version, l.fleet.getView())
	copies := placement.ListCopies()
	states := make([]api.CopyState, len(copies))
	var group sync.WaitGroup
	for index, candidate := range copies {
		isSuspect := containsCopy(next.suspects, candidate)
		// A stray may be where a home went after the restored backup was taken.
		hasStray := index < video.TotalFragments && slices.ContainsFunc(strays, func(stray video.Copy) bool { return stray.Fragment == candidate.Fragment })
		if (isSuspect || hasStray || containsCopy(next.absent, candidate)) && !known.isBad(candidate) {
			group.Go(func() { states[index], _ = l.verifyCopy(ctx, placement, candidate, !isSuspect && !hasStray) })
		}
	}
	group.Wait()
	for index, state := range states {
		if isBadState(state) {
			known.set(copies[index], state)
		}
	}
	return known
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
