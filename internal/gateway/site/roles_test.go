package site

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/standby"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func runMirror(t *testing.T, mirror *standby.Mirror) {
	failureCount, err := mirror.Run(t.Context())
	require.NoError(t, err)
	require.Zero(t, failureCount)
}

// followInBackground runs mirror until s stops.
func (s *simulation) followInBackground(mirror *standby.Mirror) {
	ctx, cancel := context.WithCancel(s.Context())
	s.stopMirrors, mirror.Follows = cancel, true
	s.mirrors.Go(func() { _, _ = mirror.Run(ctx) })
}

func (s *modelSite) getSite(t *testing.T) *api.Site {
	site, err := s.local.GetSite(t.Context(), true)
	require.NoError(t, err)
	return site
}

func (s *modelSite) demoteManually(t *testing.T) {
	_, err := s.local.DemoteSite(t.Context(), api.StandbyUpdate{Revision: s.getSite(t).Revision})
	require.NoError(t, err)
}

func (s *modelSite) promote(t *testing.T) {
	_, err := s.local.PromoteSite(t.Context(), s.getSite(t).Revision)
	require.NoError(t, err)
}

// cancelSwitch demotes and promotes the site. v0.8.0 raises the epoch with that.
func (s *modelSite) cancelSwitch(t *testing.T, raisesEpoch bool) {
	s.demoteManually(t)
	time.Sleep(2 * time.Second)
	_, err := s.catalog.EditSite(t.Context(), func(state *catalog.SiteState) error {
		state.IsDemotedManually = state.IsDemotedManually && !raisesEpoch
		return nil
	})
	require.NoError(t, err)
	s.promote(t)
}

func (s *modelSite) describeHealth(t *testing.T) string {
	time.Sleep(progressInterval)
	require.NoError(t, s.Refresh(t.Context()))
	return fmt.Sprint(s.ListConditions())
}

// replaceableSite is the address of a cluster that is installed again.
type replaceableSite struct{ atomic.Pointer[modelSite] }

func (r *replaceableSite) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.Load().RoundTrip(request)
}

func TestMirrorFillsAStandbyThatIsInstalledAgain(t *testing.T) {
	for _, isDemoted := range []bool{false, true} { // Another process of the mirror may be the first to reach it.
		for delay := range 8 {
			synctest.Test(t, func(t *testing.T) {
				s, mirror := startLibrary(t, 3)
				defer s.stop()
				var address replaceableSite
				address.Store(s.standby)
				target, err := client.New(client.Config{Gateways: []string{"http://second"}, HTTPClient: &http.Client{Transport: &address}})
				require.NoError(t, err)
				mirror.Target = target
				s.followInBackground(mirror)
				time.Sleep(20*time.Second + time.Duration(delay)*130*time.Millisecond)
				if s.standby = startModelSite(t, "second", 1, s.standby.seed); isDemoted {
					s.demoteSite(s.standby, api.StandbyUpdate{IsMerged: true})
				}
				address.Store(s.standby)
				time.Sleep(20 * time.Second)
				for id := range s.uploads {
					require.Equal(t, s.describeVideo(s.primary, id), s.describeVideo(s.standby, id), "video %s", id)
				}
			})
		}
	}
}

func TestHealthReportsAMirrorProcessThatHasNeverRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 4)
		mirror.ShardCount = 2
		runMirror(t, mirror)
		require.Contains(t, s.primary.describeHealth(t), "has not caught up")
		mirror.ShardIndex = 1
		runMirror(t, mirror)
		require.Equal(t, "[]", s.primary.describeHealth(t))
	})
}

func TestHealthOfAPromotedSiteReportsItsPredecessor(t *testing.T) {
	for _, end := range []string{"fence", "failback", "forget", "planned switch"} {
		synctest.Test(t, func(t *testing.T) {
			s, mirror := startLibrary(t, 1)
			if runMirror(t, mirror); end == "planned switch" {
				s.primary.demoteManually(t)
				runMirror(t, mirror)
			}
			if s.promoteStandby(); end != "planned switch" {
				require.Contains(t, s.standby.describeHealth(t), "the former primary first may still accept writes")
			}
			switch end {
			case "fence":
				_, err := mirror.Run(t.Context())
				require.ErrorContains(t, err, "has been promoted")
			case "failback":
				mirror.Source, mirror.Target = mirror.Target, mirror.Source
				runMirror(t, mirror)
			case "forget":
				require.NoError(t, s.standby.local.ForgetStandby(t.Context(), "first"))
			}
			require.Equal(t, "[]", s.standby.describeHealth(t), end)
		})
	}
}

func TestFormerPrimaryGetsTheLeaseOfItsMirror(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, mirror := startLibrary(t, 1)
			mirror.Lease = time.Minute
			runMirror(t, mirror)
			s.promoteStandby()
			promotedAt := time.Now()
			if time.Sleep(10 * time.Minute); isManual {
				s.primary.demoteManually(t)
			} else {
				_, err := mirror.Run(t.Context())
				require.ErrorContains(t, err, "has been promoted")
			}
			require.WithinDuration(t, promotedAt.Add(mirror.Lease), s.primary.getSite(t).ServesUntil, 2*time.Second)
		})
	}
}

func TestCancelledSwitchKeepsTheLeaseAndTheCheckpoint(t *testing.T) {
	for _, raisesEpoch := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, mirror := startLibrary(t, 20)
			defer s.stop()
			mirror.Lease, mirror.MaxPendingCount = 10*time.Second, 1
			s.followInBackground(mirror)
			time.Sleep(2 * time.Minute)
			s.primary.cancelSwitch(t, raisesEpoch)
			for range 200 {
				time.Sleep(100 * time.Millisecond)
				site := s.standby.getSite(t)
				require.True(t, site.ServesUntil.After(site.Time), "the lease has ended: %+v", site)
				require.Empty(t, site.Mirrors[0].Phase)
			}
		})
	}
}

// writeOnFormerPrimary overwrites, deletes and withdraws one video each of startLibrary.
func (s *simulation) writeOnFormerPrimary(p *partition) {
	for index, kind := range []string{"upload", "delete", "withdraw"} {
		s.ids = append(s.ids, fmt.Sprint("video-", index))
		p.write(p.former, s.ids[index], kind)
	}
	p.recordStates()
}

func TestFailbackAfterARevertedSwitch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 3)
		defer s.stop()
		runMirror(t, mirror)
		s.primary.demoteManually(t)
		p := s.promoteStandby()
		p.former, p.promoted = p.promoted, p.former
		s.writeOnFormerPrimary(p)
		s.standby.demoteManually(t)
		s.primary.promote(t)
		runMirror(t, mirror)
		p.checkFailback()
	})
}

func TestFailoverAfterCancelledSwitches(t *testing.T) {
	for _, raisesEpochs := range [][]bool{{false}, {false, false}, {true}} {
		synctest.Test(t, func(t *testing.T) {
			s, mirror := startLibrary(t, 3)
			defer s.stop()
			runMirror(t, mirror)
			for _, raisesEpoch := range raisesEpochs {
				s.primary.cancelSwitch(t, raisesEpoch)
			}
			p := s.promoteStandby()
			s.writeOnFormerPrimary(p)
			_, err := mirror.Run(t.Context())
			require.ErrorContains(t, err, "has been promoted")
			mirror.Source, mirror.Target = mirror.Target, mirror.Source
			runMirror(t, mirror)
			p.checkFailback()
		})
	}
}
