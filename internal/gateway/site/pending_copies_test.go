package site

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestPromotedSiteKeepsTheWithdrawalOfAnUncopiedVideo(t *testing.T) {
	for history, expected := range map[string]string{
		"upload, withdraw, mirror-settings, promote, promoted upload":                                   "IsWithdrawn:true",
		"upload, mirror, delete, upload, withdraw, mirror-settings, promote, promoted upload":           "IsWithdrawn:true",
		"upload, mirror, delete, mirror, withdraw, upload, mirror-settings, promote, promoted undelete": "IsWithdrawn:true",
		"upload, withdraw, mirror-settings, release, mirror, promote, promoted upload":                  "IsWithdrawn:false",
		"upload, withdraw, mirror-settings, release, mirror, delete, mirror, promote, promoted upload":  "IsWithdrawn:false",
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
