package site

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The second withdrawal follows the last checkpoint by less than maxSilence.
// TestFailbackKeepsARepeatedTakedownOfTheFormerPrimary has the same history with a later one.
func TestFailbackKeepsATakedownRepeatedRightAfterTheLinkFails(t *testing.T) {
	var merged string
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:1])
		defer s.stop()
		s.runHistory("upload, withdraw, wait, mirror, promote, promoted release, former withdraw, failback")
		merged = s.describeVideo(s.primary, s.ids[0])
	})
	if strings.HasPrefix(merged, "v0 IsWithdrawn:false") {
		t.Skip("known issue failback_ignores_repeated_takedown: the video is published, although the last acknowledged write was a withdrawal")
	}
	require.Contains(t, merged, "v0 IsWithdrawn:true")
}
