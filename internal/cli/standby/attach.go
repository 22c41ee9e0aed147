// Package standby keeps a second cluster equal to the first, and changes their roles (docs/second-site.md).
package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const retryInterval = time.Second

// errRoleChanged ends a session, and begins the next.
var errRoleChanged = errors.New("the role of a site has changed")

// refusalError is a pair of sites that no retry makes mirrorable.
type refusalError struct{ error }

// Site is the part of client.Client that a Mirror uses for either cluster.
type Site interface {
	siteRoles
	siteVideos
}

type siteRoles interface {
	GetSite(ctx context.Context, withMirrors bool) (*api.Site, error)
	DemoteSite(context.Context, api.StandbyUpdate) (*api.Site, error)
	PutMirrorProgress(context.Context, *api.MirrorProgress) error
}

// Mirror is one process of `vodstore mirror` whose target is a cluster.
type Mirror struct {
	Source, Target         Site
	Parallel               int
	ShardIndex, ShardCount uint64
	// MaxPendingCount, unless 0, replaces defaultPendingCount.
	MaxPendingCount int
	// Lease is 0 to keep the target's.
	Lease time.Duration
	// TakesOver accepts a target with videos that is no standby of the source, and omits the merge of a former primary.
	Follows, Compares, TakesOver bool
	// OnResult receives the outcome of a video, and OnWarning anything else. Both are called concurrently.
	OnResult  func(id string, outcome Outcome, reason string)
	OnWarning func(string)
	// BeforeTransfer, unless nil, may delay the start of a video's transfer. A test orders the concurrent ones with it.
	BeforeTransfer func(id string)

	// wasComparisonRequested is Compares at the start.
	wasComparisonRequested bool
}

// Outcome is what a Mirror has done for one video.
type Outcome string

// The outcomes.
const (
	OutcomeCopied   Outcome = "copied"
	OutcomeUpdated  Outcome = "updated"
	OutcomeMerged   Outcome = "merged"
	OutcomeConflict Outcome = "conflict"
	OutcomeFailed   Outcome = "failed"
)

// Run returns the number of videos that have failed, once the target has caught up or, with Follows, ctx has ended.
func (m *Mirror) Run(ctx context.Context) (failureCount int, _ error) {
	for m.wasComparisonRequested = m.Compares; ; {
		source, target, err := m.attach(ctx)
		if err == nil {
			next := newSession(m, source, target)
			m.Compares, m.TakesOver = m.Compares && target.NeedsMerge, false
			failureCount, err = next.run(ctx)
		}
		switch {
		case m.Follows && ctx.Err() != nil:
			return failureCount, nil
		case errors.Is(err, errRoleChanged):
		case err == nil || m.isFatal(err):
			return failureCount, err
		default:
			m.OnWarning("retrying: " + err.Error())
			wait.Sleep(ctx, retryInterval)
		}
	}
}

func (m *Mirror) isFatal(err error) bool {
	_, isRefusal := errors.AsType[refusalError](err)
	return !m.Follows || isRefusal || errors.Is(err, errRoleChanged) || client.HasStatus(err, http.StatusUnauthorized) || client.HasStatus(err, http.StatusForbidden) || client.HasStatus(err, http.StatusBadRequest)
}

func (m *Mirror) readSites(ctx context.Context, withMirrors bool) (source, target *api.Site, err error) {
	var reads errgroup.Group
	reads.Go(func() (err error) {
		source, err = m.Source.GetSite(ctx, false)
		return wrapSiteError("source", err)
	})
	reads.Go(func() (err error) {
		target, err = m.Target.GetSite(ctx, withMirrors)
		return wrapSiteError("target", err)
	})
	err = reads.Wait()
	return source, target, err
}

func wrapSiteError(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s cluster: %w", name, err)
	}
	return nil
}

// attach makes the target a standby of the source, or fences the source if the target has succeeded it.
func (m *Mirror) attach(ctx context.Context) (source, target *api.Site, err error) {
	if source, target, err = m.readSites(ctx, true); err != nil {
		return nil, nil, err
	}
	update := api.StandbyUpdate{Revision: target.Revision, PrimaryID: source.ClusterID, Epoch: max(source.Epoch, target.Epoch), LeaseSeconds: m.Lease.Seconds(), IsMerged: m.TakesOver}
	isFollowing := target.Role == api.RoleStandby && target.PeerID == source.ClusterID
	// Only a site that has followed the other names it, which decides between equal epochs.
	namesSource, namesTarget := target.PeerID == source.ClusterID, source.PeerID == target.ClusterID
	switch {
	case source.ClusterID == target.ClusterID:
		return nil, nil, refusalError{fmt.Errorf("the source and the target are both cluster %s", source.ClusterID)}
	case target.Role == api.RolePrimary && namesSource && (target.Epoch > source.Epoch || target.Epoch == source.Epoch && !namesTarget):
		return nil, nil, m.fenceSource(ctx, source, target)
	case target.Role == api.RolePrimary && namesSource && source.Role == api.RoleStandby && namesTarget:
		return nil, nil, m.reportDemotion(ctx, source, target)
	case isFollowing && !target.NeedsMerge && (source.Role == api.RolePrimary || source.NeedsMerge): // A demoted source completes a planned switch.
	case source.Role != api.RolePrimary:
		return nil, nil, refusalError{fmt.Errorf("the source, cluster %s, is a standby: mirror its primary, or promote it", source.ClusterID)}
	case isFollowing: // Its promotion was reverted, and it has writes to merge.
	case namesTarget && (target.Role == api.RoleStandby || source.Epoch > target.Epoch || source.Epoch == target.Epoch && !namesSource):
		update.CurrentAt = getPromotionTime(source, target)
		if target.Role == api.RolePrimary {
			update.LeaseSeconds = cmp.Or(update.LeaseSeconds, source.LeaseSeconds)
		}
	case (namesSource || namesTarget) && target.Role == api.RolePrimary && !m.TakesOver:
		return nil, nil, refusalError{fmt.Errorf(
			"clusters %s and %s have mirrored each other, and both are primaries, with the epochs %d and %d: run vodstore site demote on one, and mirror the other to it",
			source.ClusterID, target.ClusterID, source.Epoch, target.Epoch)}
	default:
		if update.IsMerged = true; target.Revision > 0 { // The checkpoints of its earlier roles must not apply.
			update.Epoch = max(source.Epoch, target.Epoch+1)
		}
		if err := m.checkTargetIsEmpty(ctx, target); err != nil {
			return nil, nil, err
		}
	}
	if source.Revision == 0 { // Its first checkpoint tells it that it has a standby, and must precede any copy.
		first := &api.MirrorProgress{SourceID: source.ClusterID, TargetID: target.ClusterID, Epoch: update.Epoch, ShardIndex: m.ShardIndex, ShardCount: m.ShardCount, Phase: api.PhaseTakedowns}
		return nil, nil, cmp.Or(wrapSiteError("source", m.Source.PutMirrorProgress(ctx, first)), errRoleChanged)
	}
	if !isFollowing || update.Epoch != target.Epoch || m.Lease > 0 && update.LeaseSeconds != target.LeaseSeconds || update.IsMerged && target.NeedsMerge {
		if target, err = m.Target.DemoteSite(ctx, update); err != nil {
			return nil, nil, m.explainConflict(ctx, m.Target, update.Revision, wrapSiteError("target", err))
		}
	}
	if !haveCommonSigningKeys(source, target) {
		m.OnWarning("the sites have different signing keys, so the links of one do not work on the other: copy the file signing-keys to the standby's gateways")
	}
	return source, target, nil
}

// explainConflict returns errRoleChanged if site no longer has revision, as after the same request of another process.
func (m *Mirror) explainConflict(ctx context.Context, site Site, revision int64, err error) error {
	if latest, readErr := site.GetSite(ctx, false); readErr == nil && latest.Revision != revision {
		return errRoleChanged
	}
	return err
}

func (m *Mirror) checkTargetIsEmpty(ctx context.Context, target *api.Site) error {
	if m.TakesOver {
		return nil
	}
	ids, err := listIDs(ctx, m.Target, "", 1)
	if err == nil && len(ids) > 0 {
		err = m.explainConflict(ctx, m.Target, target.Revision, refusalError{fmt.Errorf(
			"the target, cluster %s, has videos and is no standby of the source: --take-over makes it one, and replaces its videos that have the source's IDs", target.ClusterID)})
	}
	return err
}

// fenceSource returns an error that ends the mirror, unless the fence must be repeated.
func (m *Mirror) fenceSource(ctx context.Context, source, target *api.Site) error {
	_, err := m.Source.DemoteSite(ctx, api.StandbyUpdate{
		Revision: source.Revision, PrimaryID: target.ClusterID, Epoch: target.Epoch,
		CurrentAt: getPromotionTime(target, source), LeaseSeconds: cmp.Or(m.Lease.Seconds(), target.LeaseSeconds),
	})
	if err != nil {
		return m.explainConflict(ctx, m.Source, source.Revision, fmt.Errorf("the target has been promoted, but the source still accepts writes: %w", err))
	}
	return m.reportDemotion(ctx, source, target)
}

// reportDemotion tells the promoted target that the source accepts no writes. It returns an error as fenceSource does.
func (m *Mirror) reportDemotion(ctx context.Context, source, target *api.Site) error {
	if target.Incarnation != "" {
		report := &api.MirrorProgress{SourceID: source.ClusterID, TargetID: target.ClusterID, Epoch: target.Epoch - 1, ShardIndex: m.ShardIndex, ShardCount: m.ShardCount, Phase: api.PhaseTakedowns, IsSourceDemoted: true}
		if err := m.Target.PutMirrorProgress(ctx, report); err != nil {
			return fmt.Errorf("report the demotion of the source to the promoted target: %w", err)
		}
	}
	return refusalError{fmt.Errorf("the target, cluster %s, has been promoted, so cluster %s is now a standby: run the mirror in the other direction", target.ClusterID, source.ClusterID)}
}

// getPromotionTime returns that of promoted by the clock of former, which measures its lease from then.
func getPromotionTime(promoted, former *api.Site) time.Time {
	return former.Time.Add(promoted.Since.Sub(promoted.Time))
}

// haveCommonSigningKeys reports whether each site accepts the key with which the other signs.
func haveCommonSigningKeys(source, target *api.Site) bool {
	isAccepted := func(signer, verifier *api.Site) bool {
		return len(signer.SigningKeys) > 0 && slices.Contains(verifier.SigningKeys, signer.SigningKeys[0])
	}
	return isAccepted(source, target) && isAccepted(target, source)
}
