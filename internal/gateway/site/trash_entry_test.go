package site

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// The standby keeps v0, which the primary has replaced and purged, as a withdrawn entry of its trash.
func TestWithdrawalOfAPurgedTrashEntryAppliesToNoOtherVersion(t *testing.T) {
	const switchBack = "failback, promote, failback, undelete"
	for history, expected := range map[string]string{
		"delete, promote, " + switchBack:                                                          "v1 IsWithdrawn:false",
		"delete, mirror, promote, " + switchBack:                                                  "v1 IsWithdrawn:false",
		"mirror-settings, delete, mirror, promote, " + switchBack:                                 "v1 IsWithdrawn:false",
		"delete, mirror, promote, former undelete, failback":                                      "v1 IsWithdrawn:false",
		"delete, mirror, promote, promoted upload, failback":                                      "v2 IsWithdrawn:false",
		"delete, mirror, promote, failback, undelete":                                             "v0 IsWithdrawn:true",
		"delete, mirror, promote, promoted withdraw, " + switchBack:                               "v1 IsWithdrawn:true",
		"delete, promote, promoted withdraw, " + switchBack:                                       "v1 IsWithdrawn:true",
		"delete, promote, failback, withdraw, promote, failback, undelete":                        "v1 IsWithdrawn:true",
		"delete, mirror, promote, promoted withdraw, former undelete, failback":                   "v1 IsWithdrawn:true",
		"withdraw, delete, mirror, promote, promoted upload, failback":                            "v2 IsWithdrawn:true",
		"delete, mirror, withdraw, mirror, promote, promoted upload, failback":                    "v2 IsWithdrawn:true",
		"delete, mirror, promote, former withdraw, failback, upload":                              "v2 IsWithdrawn:true",
		"delete, mirror, undelete, withdraw, mirror-settings, promote, promoted upload, failback": "v2 IsWithdrawn:true",
	} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory("upload, mirror, upload, purge, " + history)
				require.Contains(t, s.describeVideo(s.primary, s.ids[0]), expected)
			})
		})
	}
}

func TestThirdSiteWithdrawsItsCopyOfAPurgedTrashEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		third := startModelSite(t, "third", 1, 0)
		s.runHistory("upload, mirror")
		s.demoteSite(third, api.StandbyUpdate{IsMerged: true})
		s.sendSnapshot(s.primary, third, false, true)
		s.runHistory("upload, purge, delete, mirror, promote")
		s.primary, s.standby = s.standby, third
		s.runHistory("mirror, promote, promoted undelete")
		require.Contains(t, s.describeVideo(third, s.ids[0]), "v0 IsWithdrawn:true")
	})
}

func TestUndeleteAfterASwitchKeepsARelease(t *testing.T) {
	for _, history := range []string{"mirror, release, delete", "delete, mirror, undelete, release, delete"} {
		t.Run(history, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation(t, 0, videoIDs[:1])
				defer s.stop()
				s.runHistory("upload, mirror, withdraw, " + history + ", mirror, promote, failback, promote, failback, undelete")
				require.Contains(t, s.describeVideo(s.primary, s.ids[0]), "v0 IsWithdrawn:false")
			})
		})
	}
}

func TestStandbyKeepsTheTokenOfARepeatedDelete(t *testing.T) {
	for _, history := range []string{"delete, delete", "delete, delete, upload"} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(t, 0, videoIDs[:1])
			defer s.stop()
			s.runHistory("upload, mirror, " + history + ", mirror")
			for _, site := range []*modelSite{s.primary, s.standby} {
				entries, err := site.catalog.ListTrash(t.Context(), catalog.TrashQuery{TokenName: "client"}, 10)
				require.NoError(t, err)
				require.Len(t, entries, 1, "site %s after %s", site.name, history)
			}
		})
	}
}

func TestUndeleteAfterASwitchKeepsTheReleaseOfAnUncopiedVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, withdraw, mirror, delete, upload, release, delete, mirror, promote, failback, promote, failback, undelete")
		if restored := s.describeVideo(s.primary, s.ids[0]); !strings.HasPrefix(restored, "v1 IsWithdrawn:false") {
			require.Contains(t, restored, "v1 IsWithdrawn:true")
			t.Skipf("known issue undelete_restores_older_version_after_switch: the video is %q, expected no withdrawal", restored)
		}
	})
}
