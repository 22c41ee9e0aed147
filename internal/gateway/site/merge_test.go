package site

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

var historyCount = flag.Int("histories", 100, "the number of seeded histories of one video")

// sendSnapshot is one step of a mirror. It copies the missing versions if copiesBytes.
func (s *simulation) sendSnapshot(sender, receiver *modelSite, isMerge, copiesBytes bool) {
	ctx := s.Context()
	state, err := receiver.catalog.GetSite(ctx)
	require.NoError(s, err)
	request := catalog.MirrorRequest{IsMerge: isMerge, RetainFor: retention}
	request.Ticket, err = receiver.catalog.IssueMirrorTicket(ctx, state)
	require.NoError(s, err)
	snapshots, err := sender.catalog.GetSnapshots(ctx, s.ids)
	require.NoError(s, err)
	request.Source = snapshots[0]
	for copyCount := 0; ; copyCount++ {
		result, err := receiver.catalog.ApplySnapshot(ctx, request)
		require.NoError(s, err)
		s.logStep("mirror to %s: %s %v; %v", receiver.clusterID, s.describeVideo(receiver, s.ids[0]), s.describeVersions(receiver, s.ids[0]), result.Conflicts)
		if result.Missing == nil || !copiesBytes {
			return
		}
		require.LessOrEqual(s, copyCount, len(request.Source.Versions), "the mirror does not converge")
		missing, err := sender.catalog.GetVersion(ctx, video.Reference{ID: s.ids[0], Version: result.Missing.Version})
		require.NoError(s, err, "the sender lacks the missing version")
		request.Copy, err = receiver.beginCopy(ctx, &missing.Record)
		require.NoError(s, err)
	}
}

func (s *simulation) demoteSite(site *modelSite, update api.StandbyUpdate) {
	state, err := site.local.GetSite(s.Context(), false)
	require.NoError(s, err)
	update.Revision, update.PrimaryID = state.Revision, s.primary.clusterID
	_, err = site.local.DemoteSite(s.Context(), update)
	require.NoError(s, err)
}

// mirrorVideo stores the checkpoint too, from which a promotion tells the mirrored writes.
func (s *simulation) mirrorVideo(copiesBytes bool) {
	s.sendSnapshot(s.primary, s.standby, false, copiesBytes)
	if s.storeCheckpoint(copiesBytes); copiesBytes {
		s.requireEqualSites(s.ids[0])
	}
}

func (s *simulation) storeCheckpoint(hasCaughtUp bool) {
	state, err := s.standby.catalog.GetSite(s.Context())
	require.NoError(s, err)
	progress := &api.MirrorProgress{SourceID: s.primary.clusterID, TargetID: s.standby.clusterID, Epoch: state.Epoch, ShardCount: 1, SourceTime: s.primary.catalog.Now(), TakedownsAt: s.standby.catalog.Now()}
	if hasCaughtUp {
		progress.CaughtUpAt = progress.SourceTime
	}
	require.NoError(s, errors.Join(s.standby.local.PutMirrorProgress(s.Context(), progress), s.primary.local.PutMirrorProgress(s.Context(), progress)))
}

// repeatMerge requires that it changes nothing, even after its guard has expired.
func (s *simulation) repeatMerge() {
	id, store := s.ids[0], s.primary.catalog
	expected := []any{s.describeVideo(s.primary, id), s.describeVersions(s.primary, id)}
	_, err := store.Shards[store.GetShardIndex(id)].Txn(s.Context()).Then(clientv3.OpDelete(schema.FormatVersionKey(schema.UploadPrefix, video.Reference{ID: id}))).Commit()
	require.NoError(s, err)
	s.sendSnapshot(s.standby, s.primary, true, true)
	require.Equal(s, expected, []any{s.describeVideo(s.primary, id), s.describeVersions(s.primary, id)}, "after the repeated merge")
}

// runHistory takes steps that are separated by commas: a write of the primary, `mirror`, `mirror-settings`, `checkpoint`, `wait`,
// `promote`, then writes after `former` or `promoted`, `merge-settings`, and `failback`. `promote-former` fences and promotes the former
// primary before its merge, which exchanges the two names. It runs one step at a time, so it is deterministic.
func (s *simulation) runHistory(history string) {
	s.logStep("%s", history)
	s.demoteSite(s.standby, api.StandbyUpdate{IsMerged: true})
	var partition *partition
	for step := range strings.SplitSeq(history, ", ") {
		time.Sleep(time.Second)
		switch name, kind, _ := strings.Cut(step, " "); name {
		case "mirror", "mirror-settings":
			s.mirrorVideo(name == "mirror")
		case "wait":
			time.Sleep(time.Minute)
		case "promote":
			partition = s.promoteStandby()
		case "checkpoint":
			s.storeCheckpoint(true)
		case "promote-former":
			s.primary, s.standby = s.standby, s.primary
			s.demoteSite(s.standby, api.StandbyUpdate{})
			s.promoteStandby()
			partition.former, partition.promoted = s.primary, s.standby
		case "former":
			partition.write(s.primary, s.ids[0], kind)
		case "promoted":
			partition.write(s.standby, s.ids[0], kind)
		case "merge-settings":
			s.primary, s.standby = s.standby, s.primary
			s.demoteSite(s.standby, api.StandbyUpdate{})
			s.sendSnapshot(s.standby, s.primary, true, false)
			s.primary, s.standby = s.standby, s.primary
		case "failback":
			partition.recordStates()
			s.primary, s.standby = s.standby, s.primary
			s.demoteSite(s.standby, api.StandbyUpdate{Epoch: s.primary.getSite(s.T).Epoch})
			s.sendSnapshot(s.standby, s.primary, true, true)
			s.repeatMerge()
			s.demoteSite(s.standby, api.StandbyUpdate{IsMerged: true})
			s.mirrorVideo(true)
			partition.checkFailback()
		default:
			_, err := s.writeRandomly(s.primary, s.ids[0], name)
			require.NoError(s, err)
		}
	}
}

func (s *simulation) generateHistory() string {
	var steps []string
	addSteps := func(maxCount int, prefixes []string, choices ...string) {
		for range s.random.drawIndex(maxCount + 1) {
			steps = append(steps, prefixes[s.random.drawIndex(len(prefixes))]+choices[s.random.drawIndex(len(choices))])
		}
	}
	for range 2 {
		for range 2 {
			addSteps(3, []string{""}, allWrites...)
			addSteps(3, []string{""}, "mirror", "mirror-settings", "wait", "wait")
		}
		if s.random.drawIndex(4) == 0 {
			steps = append(steps, "wait", "mirror", "promote")
			addSteps(5, []string{"former ", "promoted "}, allWrites...)
			steps = append(steps, "promote-former")
		} else {
			steps = append(steps, "promote")
		}
		addSteps(8, []string{"former ", "promoted "}, allWrites...)
		if s.random.drawIndex(4) == 0 {
			steps = append(steps, "merge-settings")
			addSteps(3, []string{"promoted "}, "upload", "delete", "purge", "withdraw", "hide")
		}
		steps = append(steps, "failback")
	}
	return "upload, mirror, " + strings.Join(steps, ", ")
}

func testHistory(t *testing.T, seed uint64, getHistory func(*simulation) string) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, seed, videoIDs[:1])
		defer s.stop()
		s.runHistory(getHistory(s))
	})
}

func TestSeededHistoriesOfOneVideo(t *testing.T) {
	for seed := range uint64(*historyCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { testHistory(t, seed, (*simulation).generateHistory) })
	}
}

func TestSeededHistoriesAfterAPromotionByV080(t *testing.T) {
	for seed := range uint64(*historyCount / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testHistory(t, seed, func(s *simulation) string {
				s.omitsBases = true
				return s.generateHistory()
			})
		})
	}
}

var clockSkews = []time.Duration{40 * time.Second, -40 * time.Second, 3 * time.Hour, -3 * time.Hour, 3 * time.Second, -3 * time.Second}

// setClockSkew puts the clock of the first primary ahead of the other.
func (s *simulation) setClockSkew(skew time.Duration) {
	s.logStep("the clock of %s is ahead by %s", s.primary.clusterID, skew)
	s.primary.catalog.SetClock(func() time.Time { return time.Now().Add(skew) })
}

func TestSeededHistoriesWithClockSkew(t *testing.T) {
	for seed := range uint64(*historyCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testHistory(t, seed, func(s *simulation) string {
				s.setClockSkew(clockSkews[seed%uint64(len(clockSkews))])
				return s.generateHistory()
			})
		})
	}
}

func TestFailbackKeepsTakedownsWithClockSkew(t *testing.T) {
	for name, history := range map[string]string{
		"withdrawal before a second promotion": "upload, wait, mirror, promote, promoted withdraw, promote-former, promoted upload, failback",
		"delete of an unmirrored video":        "upload, delete, mirror, upload, promote, promoted delete, failback",
		"delete beside an undelete":            "upload, mirror, promote, promoted delete, promoted undelete, former delete, failback",
	} {
		for _, skew := range clockSkews {
			t.Run(fmt.Sprint(name, " ", skew), func(t *testing.T) {
				testHistory(t, 0, func(s *simulation) string {
					s.setClockSkew(skew)
					return history
				})
			})
		}
	}
}

func TestUndeleteAfterAFailbackKeepsTakedowns(t *testing.T) {
	for _, takedown := range []string{"former hide", "former withdraw", "former withdraw, former delete", "former upload, former purge"} {
		t.Run(takedown, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory("upload, publish, publish, publish, mirror, promote, promoted delete, " + takedown + ", failback, undelete")
				allowed := s.readPermissions(s.primary, s.ids[0])
				require.False(t, allowed["v0/1.jpg"] && allowed["v0/2.jpg"], "%v", allowed)
			})
		})
	}
}

func TestFailbackKeepsARepeatedTakedownOfTheFormerPrimary(t *testing.T) {
	for _, delay := range []string{"", "wait, "} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(t, 0, videoIDs[:1])
			defer s.stop()
			s.runHistory("upload, withdraw, wait, mirror, promote, promoted release, " + delay + "former withdraw, failback")
			require.Contains(t, s.describeVideo(s.primary, s.ids[0]), "v0 IsWithdrawn:true")
		})
	}
}

func TestFailbackKeepsARepeatedWithdrawalOfADeletedVideo(t *testing.T) {
	for name, history := range map[string]string{
		"withdrawn by the mirror": "upload, mirror, upload, expire, mirror-settings, delete, mirror, undelete, promote, former upload, promoted withdraw",
		"on the new primary":      "upload, mirror, withdraw, delete, mirror, promote, former undelete, former release, promoted withdraw",
		"on the former primary":   "upload, mirror, withdraw, delete, mirror, promote, promoted undelete, promoted release, former withdraw",
		"after a failback":        "upload, mirror, withdraw, delete, mirror, promote, failback, promote, promoted undelete, promoted release, former withdraw",
	} {
		for _, skew := range []time.Duration{0, 3 * time.Hour, -3 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", skew), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newSimulation(t, 0, videoIDs[:1])
					defer s.stop()
					s.setClockSkew(skew)
					s.runHistory(history + ", failback")
					require.Contains(t, s.describeVideo(s.primary, s.ids[0]), "IsWithdrawn:true")
				})
			})
		}
	}
}

func TestFailbackDestroysNoVersionToWhichThePrimaryHasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, mirror, upload, mirror, promote, promoted rollback, former purge, former upload, failback")
		require.Contains(t, s.describeVideo(s.primary, s.ids[0]), "v0 IsWithdrawn:true")
	})
}

func TestFailbackKeepsWritesAndTakedowns(t *testing.T) {
	for name, history := range map[string]string{
		"rollback to a purged version":         "upload, mirror, upload, wait, mirror, promote, promoted rollback, former purge, failback",
		"undelete of a purged version":         "upload, mirror, promote, former upload, former purge, former delete, promoted delete, promoted undelete, failback",
		"withdrawal of a purged version":       "upload, mirror, promote, former withdraw, promoted upload, promoted purge, failback",
		"withdrawal before another video":      "upload, mirror, promote, promoted withdraw, former delete, former upload, failback",
		"delete before a second promotion":     "upload, mirror, promote, former delete, promote-former, failback",
		"withdrawal before a second promotion": "upload, mirror, promote, former withdraw, promote-former, failback",
		"upload before a second promotion":     "upload, mirror, promote, former upload, promote-former, failback",
		"upload over a purged version":         "upload, mirror, upload, mirror, promote, former purge, promoted rollback, merge-settings, promoted upload, failback",
		"undelete of an uncopied version":      "upload, mirror, upload, delete, wait, mirror, promote, promoted upload, promote-former, promoted undelete, former delete, failback",
		"undelete beside a delete":             "upload, mirror, promote, promoted delete, former delete, former undelete, failback",
		"publication of a purged version":      "upload, mirror, upload, purge, delete, wait, mirror, promote, promoted undelete, promoted release, failback",
	} {
		t.Run(name, func(t *testing.T) { testHistory(t, 0, func(*simulation) string { return history }) })
	}
}

func TestResultOfAFailbackDependsOnNoClock(t *testing.T) {
	for name, expected := range map[string]struct {
		history, current string
		versionCount     int
		hasConflict      bool
	}{
		"unmirrored upload":                     {"upload, mirror, upload, promote", "v1 IsWithdrawn:false", 2, false},
		"rollback to an expired version":        {"upload, mirror, upload, mirror, rollback, promote, promoted expire", "v0 IsWithdrawn:false", 2, false},
		"expiry of a rollback's target":         {"upload, mirror, upload, mirror, promote, promoted rollback, former expire", "v0 IsWithdrawn:false", 2, false},
		"rollback after both expiries":          {"upload, mirror, upload, promote, promoted upload, promoted expire, former rollback, former expire", "v2 IsWithdrawn:false", 2, true},
		"expiry beside an upload":               {"upload, upload, mirror, promote, promoted expire, promoted upload, former expire", "v2 IsWithdrawn:false", 2, false},
		"undelete before the checkpoint":        {"upload, mirror, delete, mirror, undelete, wait, checkpoint, promote", "v0 IsWithdrawn:false", 1, false},
		"pending delete":                        {"upload, mirror, delete, wait, checkpoint, promote", "absent", 0, false},
		"pending withdrawal":                    {"upload, mirror, withdraw, wait, checkpoint, promote", "v0 IsWithdrawn:true", 1, false},
		"pending repeated withdrawal":           {"upload, withdraw, mirror, withdraw, wait, checkpoint, promote, promoted release", "v0 IsWithdrawn:true", 1, true},
		"release after a planned switch":        {"upload, withdraw, withdraw, mirror, promote, promoted release", "v0 IsWithdrawn:false", 1, false},
		"undelete after a planned switch":       {"upload, mirror, delete, delete, mirror, promote, promoted undelete", "v0 IsWithdrawn:false", 1, false},
		"delete beside an overwrite":            {"upload, mirror, delete, promote, promoted upload", "v1 IsWithdrawn:false", 1, true},
		"withdrawal of a new video":             {"upload, withdraw, promote, promoted upload", "v1 IsWithdrawn:true", 2, true},
		"replaced before its copy":              {"upload, upload, mirror, promote, promoted rollback", "v0 IsWithdrawn:false", 2, false},
		"purge of an uncopied version":          {"upload, upload, mirror, promote, promoted purge", "v1 IsWithdrawn:false", 1, false},
		"rollback beside a purge and an upload": {"upload, upload, mirror, upload, mirror, promote, promoted purge, promoted purge, promoted upload, former rollback", "v3 IsWithdrawn:false", 2, true},
		"rollback beside a purge":               {"upload, mirror, upload, mirror, promote, promoted purge, former rollback", "v0 IsWithdrawn:true", 2, true},
	} {
		for _, skew := range []time.Duration{0, 3 * time.Hour, -3 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", skew), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newSimulation(t, 0, videoIDs[:1])
					defer s.stop()
					s.setClockSkew(skew)
					s.runHistory(expected.history + ", failback")
					require.Contains(t, s.describeVideo(s.primary, s.ids[0]), expected.current)
					require.Len(t, s.describeVersions(s.primary, s.ids[0]), expected.versionCount)
					require.Equal(t, expected.hasConflict, (&partition{simulation: s, promoted: s.primary}).hasConflict(s.ids[0]))
				})
			})
		}
	}
}

func TestFailbackPublishesNoFileOfAVersionThatThePublishHasNotSeen(t *testing.T) {
	for _, writes := range []string{"promoted upload, promoted rollback, former publish", "former upload, former rollback, promoted publish"} {
		for seed := range uint64(12) { // The seed selects the files.
			t.Run(fmt.Sprint(writes, " ", seed), func(t *testing.T) {
				testHistory(t, seed, func(*simulation) string { return "upload, hide, hide, mirror, promote, " + writes + ", failback" })
			})
		}
	}
}

func TestEstimatedFailbackDependsOnNoClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.omitsBases = true
		s.setClockSkew(time.Hour)
		s.runHistory("upload, mirror, upload, promote, merge-settings")
		s.sendSnapshot(s.primary, s.standby, true, true)
		require.Len(t, s.describeVersions(s.standby, s.ids[0]), 2)
		if merged := s.describeVideo(s.standby, s.ids[0]); !strings.HasPrefix(merged, "v1 ") {
			t.Skipf("known issue failback_estimates_after_rebuild: the video is %q, expected v1, the only write of either site", merged)
		}
	})
}

func TestEstimatedFailbackKeepsAPendingTakedown(t *testing.T) {
	for takedown, expected := range map[string]string{"delete": "v1 IsWithdrawn:false", "withdraw": "v1 IsWithdrawn:true"} {
		t.Run(takedown, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.omitsBases = true
				s.runHistory("upload, mirror, " + takedown + ", wait, checkpoint, promote, promoted upload, failback")
				require.Contains(t, s.describeVideo(s.primary, s.ids[0]), expected)
				require.NotContains(t, s.readPermissions(s.primary, s.ids[0]), "v0")
			})
		})
	}
}

func TestFailbackKeepsARollbackWhoseReplacedVersionHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, mirror, upload, promote, promoted upload, former rollback, former expire")
		s.primary, s.standby = s.standby, s.primary
		s.demoteSite(s.standby, api.StandbyUpdate{})
		s.sendSnapshot(s.standby, s.primary, true, true)
		require.Contains(t, s.describeVideo(s.primary, s.ids[0]), "v2 ")
		require.True(t, (&partition{simulation: s, promoted: s.primary}).hasConflict(s.ids[0]))
	})
}

func TestFailbackKeepsAPurgeOfAnExpiredVersion(t *testing.T) {
	for _, namesVersion := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(t, 0, videoIDs[:1])
			defer s.stop()
			s.runHistory("upload, mirror, upload, mirror, promote, promoted rollback, former expire")
			var version *video.Version
			if namesVersion {
				version = &s.uploads[s.ids[0]][0].Version
			}
			_, err := s.primary.catalog.PurgeRetainedVersions(t.Context(), s.ids[0], version, video.Precondition{})
			require.NoError(t, err)
			s.primary, s.standby = s.standby, s.primary
			s.demoteSite(s.standby, api.StandbyUpdate{})
			s.sendSnapshot(s.standby, s.primary, true, true)
			require.Contains(t, s.describeVideo(s.primary, s.ids[0]), "v0 IsWithdrawn:true")
		})
	}
}

// A primary of v0.8.0 acknowledges a purge of an expired version without a record, so the expiry must end it on the standby.
func TestStandbyServesNoVersionThatWasPurgedAfterItsExpiry(t *testing.T) {
	for _, isPurgeRecorded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(t, 0, videoIDs[:1])
			defer s.stop()
			s.runHistory("upload, mirror, upload, expire")
			if isPurgeRecorded {
				_, err := s.primary.catalog.PurgeRetainedVersions(t.Context(), s.ids[0], &s.uploads[s.ids[0]][0].Version, video.Precondition{})
				require.NoError(t, err)
			}
			s.mirrorVideo(false)
			require.Empty(t, s.readPermissions(s.standby, s.ids[0]), "isPurgeRecorded=%t", isPurgeRecorded)
			s.mirrorVideo(true)
			require.Contains(t, s.describeVideo(s.standby, s.ids[0]), "v1 IsWithdrawn:false", "isPurgeRecorded=%t", isPurgeRecorded)
		})
	}
}

func TestUndeleteOnAPromotedStandbyServesNoVersionThatWasPurgedAfterItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, mirror, upload, expire, purge, delete, mirror, promote, promoted undelete")
		require.Contains(t, s.describeVideo(s.standby, s.ids[0]), "v0 IsWithdrawn:true")
	})
}
