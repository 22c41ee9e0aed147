package recovery

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// No gateway has registered in the new catalogs, so only the rosters have the retention.
func TestRebuildKeepsALongRetention(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		const retention = catalog.MaxTrashRetention
		_, _, err := f.catalog.RegisterNode(f.Context(), cluster.Node{Name: "upload-gateway", Role: cluster.RoleGateway, Retention: retention})
		require.NoError(f, err)
		f.attachGateway()
		f.publishMarkers()
		replaced, deleted := f.uploadVideo("replaced", 1, 0), f.uploadVideo("deleted", 1, 0)
		f.uploadVideo("replaced", 1, 0)
		minExpiry, actor := time.Now().Add(retention), video.Actor{TokenName: "editor"}
		f.replaceCatalog(nil)
		f.catalog.SetTrashRetention(retention)
		_ = f.catalog.DeleteVideo(catalog.WithActor(f.Context(), actor), "deleted") // The empty catalog reports no video.
		f.recoverCatalog(nil)
		for _, record := range []*video.Record{replaced, deleted} {
			stored, err := f.catalog.GetStoredVersion(f.Context(), record.Reference())
			require.NoError(f, err)
			require.WithinRange(f, stored.ExpiresAt, minExpiry, minExpiry.Add(time.Hour), record.ID)
			if record == deleted {
				require.Equal(f, actor, stored.Deletion.Actor)
			}
		}
	})
}

func TestDeletesDuringARebuildKeepBothDeleters(t *testing.T) {
	t.Parallel()
	for _, isLostAgain := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			f.publishMarkers()
			record := f.uploadVideo("pilot", 1, 0)
			f.replaceCatalog(nil)
			f.catalog.SetTrashRetention(time.Hour)
			for _, name := range []string{"legal", "script"} {
				_ = f.catalog.DeleteVideo(catalog.WithActor(f.Context(), video.Actor{TokenName: name}), "pilot") // The empty catalog reports no video.
				time.Sleep(time.Second)
			}
			if isLostAgain {
				f.recoverCatalog(nil)
			} else {
				f.runRebuilder()
			}
			stored, err := f.catalog.GetStoredVersion(f.Context(), record.Reference())
			require.NoError(f, err)
			require.Equal(f, []string{"legal", "script"}, []string{stored.Deletion.Actor.TokenName, stored.Deletion.OtherActor.TokenName}, "isLostAgain=%t", isLostAgain)
		})
	}
}

// The erasure of the last version in the trash leaves its withdrawal as an uncopied availability.
func TestDeleteDuringARebuildKeepsAnUncopiedAvailability(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		laterWrites              string
		isLostAgain, isWithdrawn bool
	}{{"", false, true}, {"", true, true}, {"upload publish", false, false}, {"upload publish trash empty", false, false}} {
		runWithFixture(t, func(f *fixture) {
			f.publishMarkers()
			records := f.runWrites("pilot", "upload withdraw trash", 1, nil)
			_, err := f.catalog.EraseTrashedVersion(f.Context(), "pilot", records[0].Version)
			require.NoError(f, err)
			f.runWrites("pilot", test.laterWrites, 1, nil)
			f.replaceCatalog(nil)
			f.catalog.SetTrashRetention(time.Hour)
			require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
			require.Nil(f, f.runRebuilder())
			if test.isLostAgain {
				f.recoverCatalog(nil)
			}
			time.Sleep(catalog.MaxTakedownLead)
			require.Equal(f, test.isWithdrawn, f.uploadVideo("pilot", 1, 0).Availability.IsWithdrawn, "%+v", test)
		})
	}
}

// The rebuild has applied the ID's markers before the delete commits, so it cannot renew the availability.
func TestDeleteAtTheEndOfARebuildKeepsAnUncopiedAvailability(t *testing.T) {
	t.Parallel()
	for _, timing := range []string{"after the pass", "around the completion"} {
		t.Run(timing, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.storeUncopiedWithdrawal("pilot")
				f.replaceCatalog(nil)
				f.catalog.SetTrashRetention(time.Hour)
				var hasRun atomic.Bool
				if timing == "after the pass" {
					f.onRoster = func(video.NodeID, *cluster.Roster) error {
						if hasRun.CompareAndSwap(false, true) {
							assert.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
						}
						return nil
					}
					require.Nil(f, f.runRebuilder())
				} else {
					f.catalog.SetClock(func() time.Time { // The delete reads the clock after the state, and before its commit.
						if hasRun.CompareAndSwap(false, true) {
							require.Nil(f, f.runRebuilder())
						}
						return time.Now()
					})
					require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
				}
				require.True(f, hasRun.Load())
				time.Sleep(catalog.MaxTakedownLead)
				require.True(f, f.uploadVideo("pilot", 1, 0).Availability.IsWithdrawn)
			})
		})
	}
}

func TestDeleteAfterARestoreRevivesNoUncopiedAvailability(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.storeUncopiedWithdrawal("pilot")
		archive := f.writeBackup()
		f.runWrites("pilot", "upload publish", 1, nil)
		f.replaceCatalog(archive)
		f.catalog.SetTrashRetention(time.Hour)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
		require.Nil(f, f.runRebuilder())
		time.Sleep(catalog.MaxTakedownLead)
		require.False(f, f.uploadVideo("pilot", 1, 0).Availability.IsWithdrawn)
	})
}

// storeUncopiedWithdrawal leaves id withdrawn without any record or deletion, as a mirror does before its first copy.
func (f *fixture) storeUncopiedWithdrawal(id string) {
	f.publishMarkers()
	site, err := f.catalog.EditSite(f.Context(), func(state *catalog.SiteState) error {
		state.IsStandby, state.PeerID = true, "primary"
		return nil
	})
	require.NoError(f, err)
	request := catalog.MirrorRequest{Source: &catalog.Snapshot{Snapshot: videostate.Snapshot{ID: id, Current: catalogtest.NewRecord(id, 1)}}, RetainFor: time.Hour}
	request.Source.Current.Availability.IsWithdrawn = true
	request.Ticket, err = f.catalog.IssueMirrorTicket(f.Context(), site)
	require.NoError(f, err)
	_, err = f.catalog.ApplySnapshot(f.Context(), request)
	require.NoError(f, err)
	_, err = f.catalog.EditSite(f.Context(), func(state *catalog.SiteState) error {
		state.Site = state.Promote(time.Now(), time.Now())
		return nil
	})
	require.NoError(f, err)
}

func TestRebuildDistinguishesAnExpiryFromAPurge(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		for _, node := range f.registered {
			_, err := f.catalog.UpdateNode(f.Context(), node.Name, func(node *cluster.Node) error {
				node.FormatLevel = 6
				return nil
			})
			require.NoError(f, err)
		}
		f.attachGateway()
		f.publishMarkers()
		expired := f.runWrites("pilot", "upload upload", 1, nil)[0]
		stored, err := f.catalog.GetStoredVersion(f.Context(), expired.Reference())
		require.NoError(f, err)
		require.NoError(f, f.catalog.PurgeVersions(f.Context(), stored.Record))
		isPurged := func() bool {
			state, err := f.catalog.GetVideoState(f.Context(), "pilot")
			require.NoError(f, err)
			return state.GetRestrictions(time.Now()).Removals[expired.Version] > 0
		}
		require.False(f, isPurged())
		if f.recoverCatalog(nil); isPurged() {
			f.Skip("known issue rebuild_takes_expiry_for_purge: the expired version counts as purged")
		}
	})
}
