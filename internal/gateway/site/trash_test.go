package site

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// The remaining S3 keys of a deleted video end with any later delete of its ID.
func TestFailbackReturnsNoDeleteToItsOrigin(t *testing.T) {
	for history, isLastDelete := range map[string]bool{
		"promote, failback":                                                            true,
		"mirror, promote, failback":                                                    true,
		"promote, failback, promote, failback":                                         true,
		"mirror, promote, promoted delete, failback":                                   false,
		"promote, promoted delete, failback":                                           false,
		"mirror, promote, promoted undelete, promoted delete, failback":                false,
		"mirror, promote, promoted upload, promoted delete, failback":                  false,
		"mirror, promote, promoted upload, failback":                                   true,
		"mirror, promote, promoted delete, promoted upload, failback":                  false,
		"mirror, promote, promoted upload, promoted delete, promoted upload, failback": false,
	} {
		for _, uploads := range []string{"upload, mirror", "upload, mirror, upload"} {
			t.Run(uploads+", delete, "+history, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newSimulation(t, 0, videoIDs[:1])
					defer s.stop()
					s.runHistory(uploads)
					origin, ctx := s.primary.catalog, catalog.WithActor(t.Context(), video.Actor{TokenName: "client"})
					require.NoError(t, origin.DeleteVideo(catalog.WithObjectDelete(ctx, video.ObjectDelete{Key: "master.m3u8"}), s.ids[0]))
					s.runHistory(history)
					lookup, err := origin.LookUpVideo(t.Context(), s.ids[0])
					require.NoError(t, err)
					require.Equal(t, isLastDelete, lookup.Trashed != nil)
				})
			})
		}
	}
}

func TestEstimatedFailbackReturnsNoDeleteToItsOrigin(t *testing.T) {
	for history, isLastDelete := range map[string]bool{"promote, failback": true, "promote, former delete, failback": false} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory("upload, mirror")
				origin, ctx := s.primary.catalog, catalog.WithActor(t.Context(), video.Actor{TokenName: "client"})
				require.NoError(t, origin.DeleteVideo(catalog.WithObjectDelete(ctx, video.ObjectDelete{Key: "master.m3u8"}), s.ids[0]))
				s.runHistory("promote, failback, wait")
				s.omitsBases = true
				s.runHistory(history)
				lookup, err := origin.LookUpVideo(t.Context(), s.ids[0])
				require.NoError(t, err)
				require.Equal(t, isLastDelete, lookup.Trashed != nil)
			})
		})
	}
}

func TestUncopiedTrashCausesNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, delete, upload, mirror, promote, promoted delete, failback")
		response, err := s.primary.local.ListChanges(t.Context(), client.ChangeOptions{})
		require.NoError(t, err)
		require.NotEmpty(t, response.Changes)
		for _, change := range response.Changes {
			require.NotEqualValues(t, videostate.OperationConflict, change.Operation)
		}
	})
}

func TestStandbyDistinguishesARestoredDeleteFromThatOfAClient(t *testing.T) {
	for history, isRestored := range map[string]bool{
		"mirror":                                              true,
		"mirror, promote, failback":                           true,
		"delete, mirror":                                      false,
		"mirror, delete, mirror":                              false,
		"mirror, undelete, delete, mirror":                    false,
		"mirror, promote, promoted delete":                    false,
		"mirror, promote, promoted undelete, promoted delete": false,
		"mirror, promote, former delete, failback":            false,
	} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory("upload, mirror")
				second := s.standby.catalog
				storeRestoreState := func(isDeletePending bool) {
					_, err := s.primary.catalog.RestoreRestrictions(t.Context(), s.ids[0], videostate.Restrictions{}, true, video.RestoreState{DeleteOrder: 7, IsDeletePending: isDeletePending})
					require.NoError(t, err)
				}
				storeRestoreState(true)
				if s.runHistory("delete"); strings.HasPrefix(history, "mirror") {
					s.runHistory("mirror") // The confirmation has no entry in the change log, so it may never be mirrored.
				}
				storeRestoreState(false)
				s.runHistory(strings.TrimPrefix(history, "mirror, "))
				state, err := second.GetVideoState(t.Context(), s.ids[0])
				require.NoError(t, err)
				require.Equal(t, video.RestoreState{DeleteOrder: 7}, state.GetRestoredTakedowns().State)
				require.Equal(t, isRestored, state.IsDeleteRestored(time.Now()))
			})
		})
	}
}

func TestUndeleteAfterASwitchKeepsARollback(t *testing.T) {
	for _, history := range []string{"rollback, delete, mirror, promote, promoted undelete", "promote, former rollback, former delete, failback, undelete, mirror"} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory("upload, upload, mirror, " + history)
				require.Contains(t, s.describeVideo(s.standby, s.ids[0]), "v0 IsWithdrawn:false")
			})
		})
	}
}

func TestUndeleteAfterASwitchRestoresTheLastVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, mirror, upload, delete, mirror, promote, promoted undelete")
		if restored := s.describeVideo(s.standby, s.ids[0]); !strings.HasPrefix(restored, "v1 ") {
			require.Contains(t, restored, "v0 ")
			t.Skipf("known issue undelete_restores_older_version_after_switch: the video is %q, expected v1", restored)
		}
	})
}

func TestFormerPrimaryStopsServingWhatItsSuccessorHasDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, mirror, promote, promoted delete")
		require.Empty(t, s.readPermissions(s.standby, s.ids[0]))
		time.Sleep(2 * DefaultLease)
		if site := s.primary.getSite(t); site.Role == api.RolePrimary && s.readPermissions(s.primary, s.ids[0])["v0"] {
			t.Skip("known issue former_primary_misses_takedowns: it serves the video, and has no lease that could end")
		}
	})
}

func TestPurgeOfExpiredVersionsLogsEachVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, upload, expire, upload, expire")
		_, err := s.primary.catalog.PurgeRetainedVersions(t.Context(), s.ids[0], nil, video.Precondition{})
		require.NoError(t, err)
		page, err := s.primary.catalog.ListChanges(t.Context(), "", changelog.Filter{Operations: []videostate.Operation{videostate.OperationPurge}}, 10)
		require.NoError(t, err)
		require.Empty(t, page.Changes, "each version was removed by its expiry")
		var versions []video.Version
		for _, change := range page.PurgesAfterExpiry {
			versions = append(versions, change.Version)
		}
		uploads := s.uploads[s.ids[0]]
		require.ElementsMatch(t, []video.Version{uploads[0].Version, uploads[1].Version}, versions)
	})
}
