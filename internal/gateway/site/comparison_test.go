package site

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/standby"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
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

func TestStandbyRecordsTheTakedownsOfAVideoThatItHasNeverHad(t *testing.T) {
	for _, isFirstCopy := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s, mirror := startLibrary(t, 3)
			if mirror.MaxPendingCount = 1; !isFirstCopy {
				runMirror(t, mirror)
			}
			for _, id := range videoIDs {
				s.writeAll(s.primary, id, "upload", "hide", "withdraw", "delete")
			}
			runMirror(t, mirror)
			s.promoteStandby()
			for _, id := range videoIDs {
				state, err := s.standby.catalog.GetVideoState(t.Context(), id)
				require.NoError(t, err)
				require.Positive(t, state.TrashOrder)
				require.Len(t, state.DenyList.Entries, 1)
				s.writeAll(s.standby, id, "upload")
				require.Contains(t, s.describeVideo(s.standby, id), "IsWithdrawn:true")
			}
		})
	}
}

func (s *simulation) writeAll(site *modelSite, id string, kinds ...string) {
	for _, kind := range kinds {
		time.Sleep(time.Second)
		_, err := s.writeRandomly(site, id, kind)
		require.NoError(s, err)
	}
}

func TestTakeOverAppliesAnEarlierDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 0)
		s.writeAll(s.primary, "a", "upload", "delete")
		s.writeAll(s.standby, "a", "upload")
		s.writeAll(s.standby, "b", "upload")
		mirror.TakesOver = true
		runMirror(t, mirror)
		require.Equal(t, "absent", s.describeVideo(s.standby, "a"))
		require.Contains(t, s.describeVideo(s.standby, "b"), "IsWithdrawn:false")
	})
}

// No purge on the primary could name it.
func TestStandbyServesNoVersionThatThePrimaryLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 1)
		runMirror(t, mirror)
		s.promoteStandby()
		s.writeAll(s.primary, "video-0", "upload", "upload")
		mirror.Source, mirror.Target, mirror.TakesOver = mirror.Target, mirror.Source, true
		runMirror(t, mirror)
		s.requireEqualSites("video-0")
		trash, err := s.primary.catalog.ListTrash(t.Context(), catalog.TrashQuery{}, 10)
		require.NoError(t, err)
		require.Len(t, trash, 2)
	})
}

func TestMirrorCopiesAgainWhatTheStandbyCannotRead(t *testing.T) {
	for _, follows := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const id = "video-0"
			s, mirror := startLibrary(t, 1)
			defer s.stop()
			s.writeAll(s.primary, id, "upload", "publish", "hide", "withdraw")
			runMirror(t, mirror)
			for _, upload := range s.uploads[id] {
				s.standby.lostVersions.Store(s.findServedVersion(s.standby, upload).Reference(), true)
			}
			if mirror.Compares = !follows; follows {
				s.followInBackground(mirror)
				time.Sleep(time.Minute)
			} else {
				runMirror(t, mirror)
			}
			s.requireEqualSites(id)
			state, err := s.standby.catalog.GetVideoState(t.Context(), id)
			require.NoError(t, err)
			require.Len(t, state.Versions, 2)
			for _, version := range state.Versions {
				_, isLost := s.standby.lostVersions.Load(version.Reference())
				require.False(t, isLost)
			}
		})
	}
}

// forgetDeletes advances both clocks beyond the retention of the site's trash, and of its records of deletes.
func (s *simulation) forgetDeletes(site *modelSite) {
	trash, err := site.catalog.ListTrash(s.Context(), catalog.TrashQuery{}, 10)
	require.NoError(s, err)
	require.NoError(s, site.catalog.PurgeVersions(s.Context(), *trash[0]))
	for _, advanced := range []*modelSite{s.primary, s.standby} {
		advanced.catalog.SetClock(func() time.Time { return time.Now().Add(catalog.DeletionRetention + time.Hour) })
	}
	for _, shard := range site.catalog.Shards {
		_, err := shard.Txn(s.Context()).Then(clientv3.OpDelete(schema.DeletionPrefix, clientv3.WithPrefix())).Commit()
		require.NoError(s, err)
	}
}

func TestMirrorServesNoVideoWhoseDeleteIsForgotten(t *testing.T) {
	for _, deleter := range []string{"primary", "promoted", "promoted by v0.8.0", "former"} {
		t.Run(deleter, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, mirror := startLibrary(t, 2)
				defer s.stop()
				runMirror(t, mirror)
				site := s.primary
				if deleter != "primary" {
					s.omitsBases = deleter == "promoted by v0.8.0"
					s.promoteStandby()
					mirror.Source, mirror.Target = mirror.Target, mirror.Source
				}
				if strings.HasPrefix(deleter, "promoted") {
					site = s.standby
				}
				s.writeAll(site, "video-0", "delete")
				s.forgetDeletes(site)
				runMirror(t, mirror)
				for _, site := range []*modelSite{s.primary, s.standby} {
					require.Empty(t, s.readPermissions(site, "video-0"), site.clusterID)
					require.NotEmpty(t, s.readPermissions(site, "video-1"), site.clusterID)
				}
			})
		})
	}
}

// Otherwise an undelete of the last hour's deletes would undo older ones after a failover.
func TestMirroredDeleteKeepsItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 1)
		runMirror(t, mirror)
		s.writeAll(s.primary, "video-0", "delete")
		time.Sleep(2 * time.Hour)
		runMirror(t, mirror)
		trash, err := s.standby.catalog.ListTrash(t.Context(), catalog.TrashQuery{Until: time.Now().Add(-time.Hour)}, 10)
		require.NoError(t, err)
		require.Len(t, trash, 1)
	})
}

// The standby then has the only copy.
func TestStandbyKeepsAnUploadAfterADeleteThatThePrimaryHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 0)
		s.writeAll(s.primary, "a", "upload", "delete", "upload")
		runMirror(t, mirror)
		_, err := s.primary.catalog.Shards[s.primary.catalog.GetShardIndex("a")].Txn(t.Context()).Then(clientv3.OpDelete(schema.CurrentPrefix + "a")).Commit()
		require.NoError(t, err)
		mirror.Compares = true
		runMirror(t, mirror)
		require.Contains(t, s.describeVideo(s.standby, "a"), "v1 ")
	})
}
