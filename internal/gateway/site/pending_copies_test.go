package site

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

func TestPromotedSiteKeepsTheWithdrawalOfAnUncopiedVideo(t *testing.T) {
	for history, expected := range map[string]string{
		"upload, withdraw, mirror-settings, promote, promoted upload":                                                                      "IsWithdrawn:true",
		"upload, mirror, delete, upload, withdraw, mirror-settings, promote, promoted upload":                                              "IsWithdrawn:true",
		"upload, mirror, delete, mirror, withdraw, upload, mirror-settings, promote, promoted undelete":                                    "IsWithdrawn:true",
		"upload, withdraw, mirror-settings, promote, promoted delete, promoted delete, promoted upload":                                    "IsWithdrawn:true",
		"upload, mirror, delete, upload, withdraw, mirror-settings, promote, promoted delete, promoted upload":                             "IsWithdrawn:true",
		"upload, withdraw, mirror-settings, promote, promoted upload, promoted release, promoted delete, promoted delete, promoted upload": "IsWithdrawn:false",
		"upload, withdraw, mirror-settings, release, mirror, promote, promoted upload":                                                     "IsWithdrawn:false",
		"upload, withdraw, mirror-settings, release, mirror, delete, mirror, promote, promoted upload":                                     "IsWithdrawn:false",
	} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory(history)
				require.Contains(t, s.describeVideo(s.standby, s.ids[0]), expected)
			})
		})
	}
}

// A restore reads the restrictions before it sets its own period, and may record a delete first.
func TestRestrictionsOfAPromotedSiteHaveTheWithdrawalOfAnUncopiedVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, withdraw, mirror-settings, promote")
		for _, isDeleted := range []bool{false, true} {
			_, err := s.standby.catalog.RestoreRestrictions(t.Context(), s.ids[0], videostate.Restrictions{}, isDeleted, video.RestoreState{})
			require.NoError(t, err)
			state, err := s.standby.catalog.GetVideoState(t.Context(), s.ids[0])
			require.NoError(t, err)
			require.True(t, state.GetRestrictions(time.Now()).Availability.IsWithdrawn, "isDeleted=%t", isDeleted)
		}
	})
}

func TestMergeAfterARevertedFailoverKeepsTheWritesOfBothSites(t *testing.T) {
	for history, expected := range map[string]string{
		"upload, mirror, delete, wait, mirror, promote, former undelete": "v0 IsWithdrawn:false",
		"upload, wait, mirror, promote, promoted upload":                 "v1 IsWithdrawn:false",
		"upload, mirror, delete, wait, mirror, promote, promoted upload": "v1 IsWithdrawn:false",
		"upload, wait, mirror, promote, promoted withdraw":               "v0 IsWithdrawn:true",
	} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory(history)
				s.demoteSite(s.standby, api.StandbyUpdate{})
				s.sendSnapshot(s.standby, s.primary, true, true)
				require.Contains(t, s.describeVideo(s.primary, s.ids[0]), expected)
			})
		})
	}
}
