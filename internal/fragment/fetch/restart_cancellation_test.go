package fetch_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
)

func TestCancelledReadDoesNotWaitForARestart(t *testing.T) {
	const restartTimeout, maxTrialCount = 4 * time.Second, 3 // A slow machine may delay one trial as long.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range maxTrialCount {
		f, _ := newWindowFixture(t)
		placement, replica := *f.placement, video.NewReplica(video.TotalFragments+1, 1, video.ObjectRange{Count: 4})
		placement.Extras = []video.Copy{replica}
		killedAt := time.Now()
		f.nodes[replica.Node-1].proxy.Kill()
		require.Eventually(t, func() bool { return f.reader.GetServerState(replica.Node).Disconnected }, testTimeout, time.Millisecond)
		object, _ := f.reader.ReadObject(ctx, &placement, f.layout, 0, fetch.Priority{Deadline: time.Now().Add(time.Minute)})
		if object.Release(); time.Since(killedAt) < restartTimeout {
			return
		}
	}
	t.Fatalf("each of %d cancelled reads waited for %v", maxTrialCount, restartTimeout)
}
