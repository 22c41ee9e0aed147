package repair

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
)

// ReportDamaged queues the repair of the copies that a node has itself found to be bad.
func (r *Repairer) ReportDamaged(server *health.Server) {
	for _, damaged := range server.Status.Damaged {
		key := damaged.Key
		if !r.config.Verifier.RecordState(key.Version, video.Copy{Node: server.ID, Fragment: key.Fragment, ID: key.ID}, api.CopyCorrupt, server.Session) {
			continue
		}
		r.config.Logger.Warn("damaged copy", "storage_node", server.Name, "video_id", damaged.VideoID, "copy", key.String())
		if video.ValidateStoredID(damaged.VideoID) == nil {
			r.queue.push(&task{reference: video.Reference{ID: damaged.VideoID, Version: key.Version}, priority: priorityRepair, copyCount: 1})
		}
		r.isScanRequested.Store(true) // A scan counts the version while its task waits, and finds it without a video ID.
	}
}

// ReportSuspect queues the verification of a copy that a reader could not use.
func (r *Repairer) ReportSuspect(reference video.Reference, suspect video.Copy) {
	if r.config.Verifier.GetStates(reference.Version, r.config.Fleet.GetView()).Get(suspect) == "" {
		r.queue.push(&task{reference: reference, priority: priorityRepair, suspects: []video.Copy{suspect}})
	}
}

// checkCopies has the task's suspected copies checked by their own nodes, and returns all known states.
func (r *Repairer) checkCopies(ctx context.Context, placement *video.Placement, next *task) health.CopyStates {
	known := r.config.Verifier.GetStates(placement.Version, r.config.Fleet.GetView())
	copies := placement.ListCopies()
	states := make([]api.CopyState, len(copies))
	var group sync.WaitGroup
	for index, candidate := range copies {
		isSuspect := containsCopy(next.suspects, candidate)
		// An unreferenced copy may be where a home went after the restored backup was taken.
		hasOtherFile := index < video.TotalFragments && slices.ContainsFunc(next.unreferenced, func(other video.Copy) bool { return other.Fragment == candidate.Fragment })
		if (isSuspect || hasOtherFile || containsCopy(next.absent, candidate)) && !known.IsBad(candidate) {
			group.Go(func() {
				states[index], _ = r.config.Verifier.VerifyCopy(ctx, placement, candidate, !isSuspect && !hasOtherFile)
			})
		}
	}
	group.Wait()
	for index, state := range states {
		if health.IsBadState(state) {
			known.Set(copies[index], state)
		}
	}
	return known
}

// VerifyVideo checks every block of every copy of a video, and queues the repair of the bad copies.
func (r *Repairer) VerifyVideo(ctx context.Context, videoID string) (*api.Verification, error) {
	placement, err := r.config.Catalog.GetVideo(ctx, videoID)
	if err != nil {
		return nil, err
	}
	view, copies := r.config.Fleet.GetView(), placement.ListCopies()
	verification := &api.Verification{VideoID: placement.ID, Version: placement.GetPublicVersion().String(), Copies: make([]api.VerifiedCopy, len(copies))}
	var group errgroup.Group
	group.SetLimit(loop.ConcurrentCalls)
	for index, target := range copies {
		group.Go(func() error {
			state, detail := r.config.Verifier.VerifyCopy(ctx, placement, target, false)
			verification.Copies[index] = api.VerifiedCopy{
				Fragment: int(target.Fragment), Node: view.GetName(target.Node), Extra: index >= video.TotalFragments, Replica: target.IsReplica(),
				State: state, Detail: detail,
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	badCount := 0
	for _, verified := range verification.Copies {
		if health.IsBadState(verified.State) {
			badCount++
		} else if verified.State == api.CopyHealthy && !verified.Extra {
			verification.HealthyFragments++
		}
	}
	if badCount > 0 {
		r.queue.push(&task{
			reference: placement.Reference(), priority: getRepairPriority(video.TotalFragments - verification.HealthyFragments), copyCount: badCount,
		})
	}
	return verification, nil
}
