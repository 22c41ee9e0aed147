package site

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// DefaultLease leaves an operator time to promote a standby. Within minLease a mirror renews one several times.
	DefaultLease, minLease, maxLease = time.Hour, 5 * time.Second, 10 * 365 * 24 * time.Hour
	maxProgressBytes                 = 1 << 20
	// A request for a video's MirrorState waits up to mirrorWaitTimeout.
	mirrorWaitTimeout, mirrorPollInterval = 10 * time.Second, 100 * time.Millisecond
)

// Server has the handlers of /v1/site and /v1/mirror.
type Server struct {
	*Monitor
	Videos         *service.Service
	GetSigningKeys func() signing.Keys

	progressReads singleflight.Group
	// patternLimitBytes, unless 0, replaces maxSnapshotPatternBytes in tests.
	patternLimitBytes int
}

// GetSite implements GET /v1/site.
func (s *Server) GetSite(writer http.ResponseWriter, request *http.Request, withMirrors bool) error {
	state, err := s.catalog.GetSite(request.Context())
	if err != nil {
		return err
	}
	return s.writeSite(writer, request, state, withMirrors)
}

func (s *Server) writeSite(writer http.ResponseWriter, request *http.Request, state catalog.SiteState, withMirrors bool) error {
	ticket, err := s.catalog.IssueMirrorTicket(request.Context(), state)
	if err != nil {
		return err
	}
	site := api.Site{
		ClusterID: s.clusterID, Role: api.RolePrimary, Epoch: state.Epoch, Revision: state.Revision, PeerID: state.PeerID, Since: state.Since.UTC(),
		NeedsMerge: state.NeedsMerge, LeaseSeconds: state.Lease.Seconds(), Time: ticket.IssuedAt.UTC(), Ticket: []byte(schema.EncodeValue(ticket)),
	}
	if recordsFacts, err := s.catalog.RecordsSiteFacts(request.Context()); err != nil {
		return err
	} else if recordsFacts {
		site.Incarnation = formatIncarnation(&state, ticket.Incarnation)
	}
	for _, key := range s.GetSigningKeys() {
		site.SigningKeys = append(site.SigningKeys, hex.EncodeToString(hmac.New(sha256.New, []byte(key)).Sum(nil)[:4]))
	}
	if withMirrors {
		if site.Mirrors, err = listProgress(request.Context(), s.catalog); err != nil {
			return err
		}
	}
	if state.IsStandby {
		if site.Role = api.RoleStandby; withMirrors {
			site.ServesUntil = getLeaseEnd(site.Mirrors, s.clusterID, &state).UTC()
		}
	}
	return httpio.WriteJSON(writer, http.StatusOK, site)
}

func formatIncarnation(state *catalog.SiteState, catalogIncarnation uint64) string {
	return fmt.Sprintf("%x-%x", catalogIncarnation, state.FollowingID)
}

// editSite applies edit to the state of expectedRevision. A repeated request succeeds if edit changes nothing.
func (s *Server) editSite(ctx context.Context, expectedRevision int64, edit func(*catalog.SiteState)) (catalog.SiteState, error) {
	return s.catalog.EditSite(ctx, func(state *catalog.SiteState) error {
		previous := *state
		if edit(state); *state != previous && previous.Revision != expectedRevision {
			return fmt.Errorf("%w: its revision is %d, expected %d", catalog.ErrSiteChanged, previous.Revision, expectedRevision)
		}
		return nil
	})
}

func (s *Server) writeEditedSite(writer http.ResponseWriter, request *http.Request, state catalog.SiteState) error {
	_ = s.Refresh(request.Context()) // The next poll repeats it.
	return s.writeSite(writer, request, state, true)
}

// Promote implements POST /v1/site/promote.
func (s *Server) Promote(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		Revision int64 `json:"revision"`
	}
	if err := httpio.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	list, err := listProgress(request.Context(), s.catalog)
	if err != nil {
		return err
	}
	recordsFacts, levelErr := s.catalog.RecordsSiteFacts(request.Context())
	fence, err := s.catalog.GetFence(request.Context())
	if err = cmp.Or(levelErr, err); err != nil {
		return err
	}
	state, err := s.editSite(request.Context(), body.Revision, func(state *catalog.SiteState) {
		if state.NeedsMerge { // Its successor lacks the writes that it has not copied from here.
			outgoing := groupMirrors(list, func(progress *api.MirrorProgress) bool {
				return s.isOutgoing(*progress) && progress.TargetID == state.PeerID
			})
			state.Site = state.Promote(s.catalog.Now(), findLatestTime(outgoing, getTakedownTime))
			state.DivergedAt = findLatestTime(outgoing, getCaughtUpTime).UTC()
		} else if state.IsStandby {
			state.Site = state.Promote(s.catalog.Now(), findLatestTime(listIncoming(list, s.clusterID, state), getSourceTime))
			if recordsFacts {
				state.BaseEpoch, state.BaseIncarnation = state.Epoch, fence.Incarnation
			}
		}
	})
	if err != nil {
		return err
	}
	return s.writeEditedSite(writer, request, state)
}

// Demote implements POST /v1/site/demote.
func (s *Server) Demote(writer http.ResponseWriter, request *http.Request) error {
	var update api.StandbyUpdate
	if err := httpio.ReadJSON(writer, request, &update); err != nil {
		return err
	} else if seconds := update.LeaseSeconds; seconds != 0 && (seconds < minLease.Seconds() || seconds > maxLease.Seconds()) {
		return api.NewProblem(http.StatusBadRequest, "lease_seconds is %g, expected %.0f to %.0f", seconds, minLease.Seconds(), maxLease.Seconds())
	} else if update.PrimaryID == s.clusterID || len(update.PrimaryID) > 128 {
		return api.NewProblem(http.StatusBadRequest, "primary_id is %.140q, expected the ID of another cluster", update.PrimaryID)
	}
	ctx := request.Context()
	list, err := listProgress(ctx, s.catalog)
	if err != nil {
		return err
	}
	var continued []mirror
	state, err := s.editSite(ctx, update.Revision, func(state *catalog.SiteState) {
		if continued = nil; state.IsStandby && !state.NeedsMerge && update.PrimaryID == state.PeerID && update.Epoch > state.Epoch {
			continued, state.Since = listIncoming(list, s.clusterID, state), getLeaseStart(list, s.clusterID, state).UTC()
		}
		s.applyUpdate(state, &update, list)
	})
	if err != nil {
		return err
	}
	for _, progress := range slices.Concat(continued...) { // The primary's log outlasts its demotion and promotion.
		if progress.Epoch = state.Epoch; progress.ShardCount > 0 {
			if err := s.storeProgress(ctx, &progress); err != nil {
				return err
			}
		}
	}
	return s.writeEditedSite(writer, request, state)
}

// applyUpdate makes state that of a standby. list has the checkpoints.
func (s *Server) applyUpdate(state *catalog.SiteState, update *api.StandbyUpdate, list []api.MirrorProgress) {
	lease := time.Duration(update.LeaseSeconds * float64(time.Second))
	beginsToFollow := !state.IsStandby || update.PrimaryID != "" && update.PrimaryID != state.PeerID
	if !state.IsStandby {
		standbys := selectActiveMirrors(list, s.clusterID, state)
		state.Site = state.Demote(s.catalog.Now())
		state.IsDemotedManually = true
		// Without a report of the promotion, a standby may have been promoted at any time since its last checkpoint.
		if latest := selectLatestMirror(standbys); update.PrimaryID == "" && latest != nil {
			update.CurrentAt = cmp.Or(update.CurrentAt, findLatestTime([]mirror{latest}, getSourceTime))
			lease = cmp.Or(lease, time.Duration(latest[0].LeaseSeconds*float64(time.Second)))
		}
	}
	if beginsToFollow {
		state.FollowingID = rand.Uint64()
	}
	if !update.CurrentAt.IsZero() && update.CurrentAt.Before(state.Since) {
		state.Since = update.CurrentAt.UTC()
	}
	state.PeerID, state.Epoch, state.NeedsMerge = cmp.Or(update.PrimaryID, state.PeerID), max(state.Epoch, update.Epoch), state.NeedsMerge && !update.IsMerged
	state.Lease, state.IsPeerSettled = cmp.Or(lease, state.Lease, DefaultLease), state.IsPeerSettled && state.NeedsMerge && update.PrimaryID == ""
	if state.IsDemotedManually = state.IsDemotedManually && state.NeedsMerge && update.PrimaryID == ""; !state.NeedsMerge {
		state.BaseEpoch, state.BaseIncarnation = 0, 0
	}
}

// PutProgress implements PUT /v1/mirror/progress.
func (s *Server) PutProgress(writer http.ResponseWriter, request *http.Request) error {
	var progress api.MirrorProgress
	if err := httpio.ReadLimitedJSON(writer, request, maxProgressBytes, &progress); err != nil {
		return err
	} else if progress.ShardIndex >= progress.ShardCount || progress.SourceID != s.clusterID && progress.TargetID != s.clusterID || len(progress.TargetID) > 128 {
		return api.NewProblem(http.StatusBadRequest, "the checkpoint is that of shard %d of %d from cluster %.40q to %.40q, expected a valid shard and cluster %q at one end",
			progress.ShardIndex, progress.ShardCount, progress.SourceID, progress.TargetID, s.clusterID)
	}
	ctx := request.Context()
	state, err := s.catalog.GetSite(ctx)
	isCurrent := true
	if err == nil && s.isOutgoing(progress) {
		err = s.recordStandby(ctx, &state, &progress)
	} else if err == nil {
		isCurrent, err = s.isOfPresentStandby(ctx, &state, &progress)
	}
	if err == nil && isCurrent {
		err = s.storeProgress(ctx, &progress)
	}
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (s *Server) storeProgress(ctx context.Context, progress *api.MirrorProgress) error {
	encoded, err := json.Marshal(progress)
	if err != nil {
		return err
	}
	return s.catalog.PutMirrorProgress(ctx, formatProgressName(progress), string(encoded))
}

// isOfPresentStandby reports whether an incoming checkpoint describes what this cluster stores. The process of any other
// sees the change at its next poll. A promoted site takes the report that its predecessor was demoted.
func (s *Server) isOfPresentStandby(ctx context.Context, state *catalog.SiteState, progress *api.MirrorProgress) (bool, error) {
	if progress.SourceID != state.PeerID || !state.IsStandby {
		return progress.SourceID == state.PeerID && progress.IsSourceDemoted, nil
	} else if progress.Epoch != state.Epoch || progress.TargetIncarnation == "" {
		return progress.Epoch == state.Epoch, nil
	}
	fence, err := s.catalog.GetFence(ctx)
	return progress.TargetIncarnation == formatIncarnation(state, fence.Incarnation), err
}

// recordStandby makes the source of progress record its repeated takedowns from now on, also after a rebuild has dropped the checkpoints.
func (s *Server) recordStandby(ctx context.Context, known *catalog.SiteState, progress *api.MirrorProgress) error {
	if known.Revision > 0 {
		if progress.Epoch < known.Epoch || progress.Phase.IsMerge() {
			return nil
		}
		return s.settlePeer(ctx, known, progress.TargetID)
	}
	_, err := s.catalog.EditSite(ctx, func(state *catalog.SiteState) error {
		state.HasStandby = state.HasStandby || state.Revision == 0
		return nil
	})
	return err
}

// settlePeer ends the wait of a promoted site for the failback of clusterID.
func (s *Server) settlePeer(ctx context.Context, known *catalog.SiteState, clusterID string) error {
	if !known.AwaitsMerge() || cmp.Or(known.PeerID, clusterID) != clusterID {
		return nil
	}
	state, err := s.catalog.EditSite(ctx, func(state *catalog.SiteState) error {
		if state.Revision == known.Revision {
			state.IsPeerSettled, state.BaseEpoch, state.BaseIncarnation = true, 0, 0
		}
		return nil
	})
	if err != nil || !state.IsPeerSettled {
		return err
	}
	return s.catalog.DeleteDivergences(ctx)
}

// DeleteProgress implements DELETE /v1/mirror/progress.
func (s *Server) DeleteProgress(writer http.ResponseWriter, request *http.Request) error {
	target := request.URL.Query().Get("target")
	if target == "" || target == s.clusterID {
		return api.NewProblem(http.StatusBadRequest, "target is %q, expected the ID of another cluster", target)
	}
	ctx := request.Context()
	if state, err := s.catalog.GetSite(ctx); err != nil {
		return err
	} else if err := cmp.Or(s.settlePeer(ctx, &state, target), s.catalog.DeleteMirrorProgress(ctx, target+"/")); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// GetMirrorState implements GET /v1/videos/{id}/mirror.
func (s *Server) GetMirrorState(writer http.ResponseWriter, request *http.Request, id string) error {
	ctx, state := request.Context(), api.MirrorState{}
	end, err := s.catalog.ListChanges(ctx, changelog.CursorNow, changelog.Filter{}, 1)
	if state.Cursor = request.URL.Query().Get("cursor"); err != nil {
		return err
	} else if !changelog.HasPassed(end.Cursor, state.Cursor, s.catalog.ShardCount()) { // It is absent or from before a rebuild.
		state.Cursor = end.Cursor
	}
	stored, err := s.catalog.GetVideoState(ctx, id)
	if err != nil {
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, mirrorWaitTimeout)
	defer cancel()
	for isWaiting := true; isWaiting; isWaiting = !state.IsMirrored && wait.Sleep(waitContext, mirrorPollInterval) {
		shared, err, _ := s.progressReads.Do("", func() (any, error) { return listProgress(context.WithoutCancel(ctx), s.catalog) })
		list, _ := shared.([]api.MirrorProgress)
		if err != nil {
			return err
		} else if !slices.ContainsFunc(list, s.isOutgoing) {
			return api.NewProblem(http.StatusConflict, "no mirror of this cluster has reported its progress: start vodstore mirror --follow")
		}
		state.IsMirrored = slices.ContainsFunc(groupMirrors(list, func(progress *api.MirrorProgress) bool { return s.isOutgoing(*progress) }), func(processes mirror) bool {
			return processes.hasMirrored(id, getWriteTime(stored), state.Cursor, s.catalog.ShardCount())
		})
	}
	return httpio.WriteJSON(writer, http.StatusOK, state)
}

func (s *Server) isOutgoing(progress api.MirrorProgress) bool {
	return progress.SourceID == s.clusterID
}

// getWriteTime returns that of the last write of a video, apart from its files.
func getWriteTime(state *catalog.VideoState) time.Time {
	record := &video.Record{Generation: state.GetLastOrder()}
	if current := state.GetCurrent(); current != nil {
		record = &current.Record
	}
	return schema.DecodeTime(record.GetCommitOrder())
}
