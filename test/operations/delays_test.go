package operations_test

import (
	"bytes"
	"net/http"
	"net/url"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestDelaysNameTheViewerAndTheDisk(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 2, AllowInjection: true}), t.Context()
	const delegatedBytes = 1 << 20 // The viewer's gateway reads a segment of this size itself.
	record, err := f.client.Upload(ctx, "pilot", bytes.NewReader(make([]byte, 3*delegatedBytes)), 3*delegatedBytes, client.UploadOptions{SegmentBytes: delegatedBytes})
	require.NoError(t, err)
	unopened, _ := f.uploadSynthetic(t, "sequel")
	segments := listSegments(t, f.cluster.Gateways[0], record.PlaybackPath)
	// The requests reach the other gateway, which forwards them.
	fetchSegment := func(index int, keys string) {
		target := f.cluster.Gateways[1] + segments[index].Path + "?CMCD=" + url.QueryEscape(keys)
		require.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, target, nil, nil).status)
	}
	findDelay := func(arguments ...string) api.Delay {
		list := decodeJSON[api.DelayList](t, f.requireSuccess(t, append([]string{"delays", "--json"}, arguments...)...))
		require.Len(t, list.Delays, 1, "%+v", list)
		return list.Delays[0]
	}
	setInjection := func(injection api.Injection) {
		for _, holders := range record.Fragments {
			require.NoError(t, f.client.SetInjection(ctx, holders[0], injection))
		}
	}

	fetchSegment(0, `bl=20000,bs,sid="slow link"`)
	require.Equal(t, api.DelayReported, findDelay("--session", "slow link").Kind)

	setInjection(api.Injection{Channels: 8, ShiftMS: 2500})
	fetchSegment(1, `bl=1000,sid="slow disk"`)
	require.Equal(t, http.StatusOK, f.callAPI(t, http.MethodGet, unopened.PlaybackPath, "").status)
	setInjection(api.Injection{})
	stall := findDelay("--session", "slow disk")
	require.Equal(t, []any{api.DelayStall, "pilot", "0/1.bin", 1.0}, []any{stall.Kind, stall.VideoID, stall.Resource, stall.BufferSeconds})
	require.Equal(t, []string{"gateway-0", "gateway-1"}, []string{stall.Gateway, stall.ReadingGateway})
	require.GreaterOrEqual(t, stall.ReadSeconds, 2.5)
	require.GreaterOrEqual(t, stall.Servers[0].ServiceSeconds, 2.0)
	require.Equal(t, f.cluster.GetProcess(stall.Servers[0].Node).DataDirectory, stall.Servers[0].Disk)
	require.Equal(t, api.DelayStart, findDelay("sequel").Kind)

	signalHomes := func(signal syscall.Signal) {
		for _, holders := range record.Fragments[:5] {
			_ = f.cluster.Signal(holders[0], signal) // The assertions below fail without it.
		}
	}
	signalHomes(syscall.SIGSTOP)
	time.AfterFunc(5*time.Second, func() { signalHomes(syscall.SIGCONT) })
	fetchSegment(2, `bl=25000,sid="paused node"`)
	// Both gateways may have tried it.
	require.Regexp(t, `slow +pilot +0/2.bin .* storage-\d+ did not answer`, f.requireSuccess(t, "delays", "--session", "paused node", "--stream", stall.Stream, "--since", "10m"))

	t.Run("SharedRead", f.testDelayOfASharedRead)

	require.NoError(t, f.cluster.Signal("gateway-1", syscall.SIGSTOP))
	result := f.runCommand(t, nil, "delays", "--gateway", f.cluster.Gateways[0], "--token", f.cluster.Token, "--kind", "stall")
	require.NoError(t, f.cluster.Signal("gateway-1", syscall.SIGCONT))
	t.Log(result.stdout, result.stderr)
	require.Contains(t, result.stdout, "for one read")
	require.Contains(t, result.stderr, "no answer from gateway-1")
	require.Equal(t, http.StatusBadRequest, f.callAPI(t, http.MethodGet, "/v1/delays?kind=late", "").status)
}

// Two viewers wait for one read, whose servers are paused for longer than their buffers last.
func (f *fixture) testDelayOfASharedRead(t *testing.T) {
	require.Eventually(t, func() bool { return f.getStallRatio(t) == 0 }, time.Minute, 100*time.Millisecond)
	record, _ := f.uploadSynthetic(t, "shared")
	signalHomes := func(signal syscall.Signal) {
		for _, holders := range record.Fragments[:5] {
			require.NoError(t, f.cluster.Signal(holders[0], signal))
		}
	}
	var targets []string
	for range 2 {
		targets = append(targets, f.cluster.Gateways[0]+listSegments(t, f.cluster.Gateways[0], record.PlaybackPath)[1].Path+"?CMCD=bl%3D1000")
	}
	signalHomes(syscall.SIGSTOP)
	var requests sync.WaitGroup
	for _, target := range targets {
		requests.Go(func() { sendRequest(t, http.MethodGet, target, nil, nil) })
	}
	assert.Eventually(t, func() bool { return f.getStallRatio(t) > 0.5 }, 12*time.Second, 100*time.Millisecond, "the stall is shown while it lasts")
	signalHomes(syscall.SIGCONT)
	requests.Wait()
	list := decodeJSON[api.DelayList](t, f.requireSuccess(t, "delays", "--json", "shared", "--kind", "stall"))
	require.Len(t, list.Delays, len(targets))
	for _, delay := range list.Delays {
		require.Regexp(t, `^storage-\d+ did not answer`, delay.Cause)
	}
}

// getStallRatio returns -1 without a status.
func (f *fixture) getStallRatio(t *testing.T) float64 {
	status, err := f.client.GetStatus(t.Context())
	if err != nil {
		return -1
	}
	return status.Playback.StallRatio
}
