package ingest

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/optimizer"
	"github.com/sovira/vodstore/internal/transport"
	"github.com/sovira/vodstore/internal/video"
)

func TestServersWithABacklogAreChosenLast(t *testing.T) {
	var servers []Server
	for node := range video.NodeID(15) {
		servers = append(servers, Server{Candidate: optimizer.Candidate{Node: node + 1, Weight: 1}})
	}
	state := &upload{
		Uploader:      &Uploader{Logger: slog.New(slog.DiscardHandler), ListServers: func() []Server { return servers }},
		failureCounts: map[video.NodeID]int{}, hasBacklog: map[video.NodeID]bool{},
	}
	const backlogCount = 4
	for index := range backlogCount {
		state.targets[index] = target{Server: servers[index], err: transport.ErrWriteBacklog}
	}
	state.releaseFailedTargets()
	require.Empty(t, state.failureCounts)
	const drawCount = 1000
	waitingCount := 0
	for range drawCount {
		chosen, err := state.chooseServers(t.Context(), video.TotalFragments)
		require.NoError(t, err)
		waitingCount += len(slices.DeleteFunc(chosen, func(server Server) bool { return state.isOptional(server.Node) }))
	}
	// One of them is needed, and an equal draw would choose 3.2.
	require.InDelta(t, 1, float64(waitingCount)/drawCount, 0.25)
	require.Equal(t, preferredWait, state.getMaxWait(servers[backlogCount].Node))
	require.Equal(t, maxAdmissionWait, state.getMaxWait(servers[0].Node))
	state.sentObjectCount.Add(1)
	require.Zero(t, state.getMaxWait(servers[0].Node), "an admitted upload is not refused")

	for range maxServerFailures {
		for index := range backlogCount {
			state.targets[index] = target{Server: servers[index], err: transport.ErrWriteBacklog}
		}
		state.releaseFailedTargets()
	}
	_, err := state.chooseServers(t.Context(), video.TotalFragments)
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorIs(t, err, transport.ErrWriteBacklog)
}

func TestWriteTimeoutGrowsWithSentObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		var stalled upload
		startedAt := time.Now()
		go stalled.enforceWriteTimeout(ctx, cancel)
		time.Sleep(time.Minute)
		stalled.sentObjectCount.Add(100)
		<-ctx.Done()
		require.ErrorIs(t, context.Cause(ctx), ErrUnavailable)
		require.Equal(t, baseWriteTimeout+100*objectWriteTimeout, time.Since(startedAt))
	})
}

func TestCommitsOfOneIDRunInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue commitQueue
		var group sync.WaitGroup
		startedAt := time.Now()
		for _, commit := range []struct {
			id                     string
			duration, expectedWait time.Duration
		}{{"a", time.Second, 0}, {"a", time.Hour, time.Second}, {"b", 0, 0}, {"a", 0, resolveTimeout}} {
			group.Go(func() {
				defer queue.enter(t.Context(), commit.id)()
				assert.Equal(t, commit.expectedWait, time.Since(startedAt))
				time.Sleep(commit.duration)
			})
			synctest.Wait()
		}
		group.Wait()
		require.Empty(t, queue.tails)
	})
}
