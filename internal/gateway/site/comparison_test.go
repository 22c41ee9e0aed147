package site

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/standby"
)

// startLibrary uploads videoCount videos, and returns a mirror without faults whose mean round trip is 80 ms.
func startLibrary(t *testing.T, videoCount int) (*simulation, *standby.Mirror) {
	s := newSimulation(t, 0, nil)
	for index := range videoCount {
		_, err := s.writeRandomly(s.primary, fmt.Sprint("video-", index), "upload")
		require.NoError(t, err)
	}
	return s, &standby.Mirror{
		Source: s.primary.remote, Target: s.standby.remote, Parallel: 8, ShardCount: 1,
		OnWarning: func(string) {}, OnResult: func(string, standby.Outcome, string) {},
	}
}

func TestFailbackMergesTheHidesOfAVideoThatBothSitesHaveDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 1)
		const id = "video-0"
		_, err := mirror.Run(t.Context())
		require.NoError(t, err)
		partition := s.promoteStandby()
		partition.write(s.primary, id, "hide")
		partition.write(s.primary, id, "delete")
		partition.write(s.standby, id, "delete")
		mirror.Source, mirror.Target = mirror.Target, mirror.Source
		_, err = mirror.Run(t.Context())
		require.NoError(t, err)
		state, err := s.standby.catalog.GetVideoState(t.Context(), id)
		require.NoError(t, err)
		require.NotNil(t, state.DenyList)
		require.Len(t, state.DenyList.Entries, 1)
	})
}

// That of a large library takes longer than the lease.
func TestRequestedComparisonRenewsTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 60)
		_, err := mirror.Run(t.Context())
		require.NoError(t, err)
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		mirror.Compares, mirror.Follows, mirror.MaxPendingCount = true, true, 1
		_, err = mirror.Run(ctx)
		require.NoError(t, err)
		site, err := s.standby.local.GetSite(t.Context(), true)
		require.NoError(t, err)
		require.EqualValues(t, "takedowns", site.Mirrors[0].Phase)
		require.Greater(t, site.ServesUntil.Sub(startedAt), DefaultLease+2*time.Second)
	})
}

func TestLeaseOfAFormerPrimaryDoesNotDependOnTheOtherClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 1)
		s.setClockSkew(-3 * time.Hour)
		_, err := mirror.Run(t.Context())
		require.NoError(t, err)
		partition := s.promoteStandby()
		time.Sleep(10 * time.Minute)
		_, err = mirror.Run(t.Context())
		require.ErrorContains(t, err, "has been promoted")
		former, err := s.primary.local.GetSite(t.Context(), true)
		require.NoError(t, err)
		require.WithinDuration(t, partition.promotedAt[s.primary].Add(DefaultLease), former.ServesUntil, time.Second)
	})
}

// unreadableSite refuses the bytes of all videos before readableAt.
type unreadableSite struct {
	standby.Site
	readableAt time.Time
}

func (u unreadableSite) OpenStoredVersion(ctx context.Context, gatewayNumber int, id, version string) (io.ReadCloser, error) {
	if time.Now().Before(u.readableAt) {
		return nil, errLinkFault
	}
	return u.Site.OpenStoredVersion(ctx, gatewayNumber, id, version)
}

func TestTransfersResumeSoonAfterALongFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 10)
		defer s.stop()
		mirror.Source, mirror.Follows = unreadableSite{mirror.Source, time.Now().Add(3 * time.Minute)}, true
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute+15*time.Second)
		defer cancel()
		_, err := mirror.Run(ctx)
		require.NoError(t, err)
		for id := range s.uploads {
			require.Equal(t, s.describeVideo(s.primary, id), s.describeVideo(s.standby, id), "video %s", id)
		}
	})
}

// A snapshot without a takedown leaves no guard. One with a takedown must still supersede it.
func TestDelayedFirstCopyUndoesNoTakedown(t *testing.T) {
	for _, takedown := range []string{"withdraw", "hide", "delete"} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := startLibrary(t, 1)
			ctx, ids := t.Context(), []string{"video-0"}
			s.demoteSite(s.standby, api.StandbyUpdate{IsMerged: true})
			applySnapshot := func() *api.SnapshotList {
				target, err := s.standby.local.GetSite(ctx, false)
				require.NoError(t, err)
				list, err := s.primary.local.GetSnapshots(ctx, ids)
				require.NoError(t, err)
				list.Ticket = target.Ticket
				_, err = s.standby.local.ApplySnapshots(ctx, list)
				require.NoError(t, err)
				return list
			}
			delayed := applySnapshot()
			_, err := s.writeRandomly(s.primary, ids[0], takedown)
			require.NoError(t, err)
			applySnapshot()
			sibling, err := s.standby.beginCopy(ctx, s.uploads[ids[0]][0])
			require.NoError(t, err)
			result, isCommitted, err := s.standby.applySnapshot(ctx, delayed, 0, sibling)
			require.NoError(t, err)
			require.True(t, result.IsSuperseded && !isCommitted, takedown)
		})
	}
}
