package transport_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const testTimeout = 20 * time.Second

// manualHandler passes its requests to the test.
type manualHandler struct {
	submitted      chan *transport.Request
	cancelledCount atomic.Int32
}

func (h *manualHandler) Submit(request *transport.Request) { h.submitted <- request }
func (h *manualHandler) Cancel(*transport.Request)         { h.cancelledCount.Add(1) }
func (h *manualHandler) GetFeedback() selection.Feedback {
	return selection.Feedback{QueueLength: 3, Channels: 2, ServiceTime: time.Millisecond}
}

type readFixture struct {
	handler *manualHandler
	proxy   *transporttest.Proxy
	client  *transport.Client
	peer    *transport.Peer
	group   *transport.Group
}

func newReadFixture(t *testing.T, plaintext bool) *readFixture {
	credentials, handler := transporttest.CreateCredentials(t), &manualHandler{submitted: make(chan *transport.Request, 1<<15)}
	proxy := transporttest.StartProxy(t, transporttest.StartServer(t, credentials, handler))
	client := transport.NewClient(transport.ClientConfig{TLS: credentials.NewTLSConfig(), Plaintext: plaintext})
	t.Cleanup(client.Close)
	fixture := &readFixture{handler, proxy, client, client.AddPeer(proxy.Address), transport.NewGroup()}
	fixture.waitForState(t, func(state *selection.Server) bool { return state.Channels == 2 })
	return fixture
}

func runInBothModes(t *testing.T, test func(*testing.T, *readFixture)) {
	for _, plaintext := range []bool{false, true} {
		t.Run(fmt.Sprintf("plaintext=%t", plaintext), func(t *testing.T) {
			t.Parallel()
			test(t, newReadFixture(t, plaintext))
		})
	}
}

func (f *readFixture) waitForState(t *testing.T, condition func(*selection.Server) bool) {
	require.Eventually(t, func() bool { return condition(new(f.peer.GetState())) }, testTimeout, time.Millisecond)
}

func (f *readFixture) sendBlockRead(length int, deadline time.Time) *transport.Call {
	call := &transport.Call{Read: transport.Read{Length: length, Deadline: deadline}, Group: f.group, Buffer: buffer.Get(length - erasure.BlockHeaderSize)}
	call.Data = call.Buffer.Bytes()
	f.peer.Send(call, time.Now())
	return call
}

func (f *readFixture) waitForCalls(t *testing.T, count int) (completed []*transport.Call) {
	for len(completed) < count {
		select {
		case <-f.group.NotifyAfter(1):
			completed = f.group.TakeCompleted(completed)
		case <-time.After(testTimeout):
			require.FailNow(t, "timeout", "%d of %d calls completed", len(completed), count)
		}
	}
	return completed
}

func generatePayload(size int) *buffer.Buffer {
	payload := buffer.Get(size)
	for index := range size {
		payload.Bytes()[index] = byte(index % 251)
	}
	return payload
}

func TestBlocksAndManifestsArriveIntact(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *readFixture) {
		for _, size := range []int{erasure.BlockHeaderSize, 2060, 256 << 10, 256<<10 + 1, 3_000_000} {
			block, manifest := f.sendBlockRead(size, time.Time{}), &transport.Call{Read: transport.Read{Manifest: true}, Group: f.group}
			f.peer.Send(manifest, time.Now())
			(<-f.handler.submitted).Respond(generatePayload(size))
			(<-f.handler.submitted).Respond(generatePayload(size))
			f.waitForCalls(t, 2)
			expected := generatePayload(size).Bytes()
			require.Equal(t, [2]transport.Status{}, [2]transport.Status{block.Status, manifest.Status})
			require.True(t, bytes.Equal(expected, append(block.Header[:], block.Data...)))
			require.True(t, bytes.Equal(expected, manifest.Data))
		}
		state := f.peer.GetState()
		require.Equal(t, selection.Feedback{QueueLength: 3, Channels: 2, ServiceTime: time.Millisecond, ClientCount: 1}, state.Feedback)
		require.Zero(t, state.Outstanding)
	})
}

func TestFailuresReachTheCaller(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *readFixture) {
		f.sendBlockRead(100, time.Time{})
		(<-f.handler.submitted).Fail(transport.StatusMissing)
		require.Equal(t, transport.StatusMissing, f.waitForCalls(t, 1)[0].Status)

		f.sendBlockRead(100, time.Time{})
		(<-f.handler.submitted).Respond(generatePayload(101))
		require.Equal(t, transport.StatusCorrupt, f.waitForCalls(t, 1)[0].Status)

		f.sendBlockRead(100, time.Time{})
		<-f.handler.submitted
		f.proxy.Kill()
		require.Equal(t, transport.StatusDisconnected, f.waitForCalls(t, 1)[0].Status)
		require.Eventually(t, func() bool { return f.handler.cancelledCount.Load() == 1 }, testTimeout, time.Millisecond)

		f.proxy.Resume()
		f.waitForState(t, func(state *selection.Server) bool { return !state.Disconnected })
	})
}

func TestUrgentResponsePassesLargeOne(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *readFixture) {
		const largeSize = 40 << 20 // More than the socket buffers hold.
		f.proxy.PauseAfter(1000)
		f.sendBlockRead(largeSize, time.Now().Add(time.Minute))
		(<-f.handler.submitted).Respond(buffer.Get(largeSize))
		urgent := f.sendBlockRead(100, time.Now())
		(<-f.handler.submitted).Respond(generatePayload(100))
		f.proxy.Resume()
		require.Same(t, urgent, f.waitForCalls(t, 2)[0])
	})
}

func TestCancelDuringReceiveKeepsBufferOutOfPool(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *readFixture) {
		const size = 200_000
		var call *transport.Call
		require.Eventually(t, func() bool {
			f.proxy.PauseAfter(size / 2)
			sentAt := time.Now()
			call = f.sendBlockRead(size, time.Time{})
			(<-f.handler.submitted).Respond(generatePayload(size))
			f.waitForState(t, func(state *selection.Server) bool { return state.ReceivedAt.After(sentAt) })
			return f.peer.Cancel(call, false)
		}, testTimeout, time.Millisecond)
		call.Buffer.Release()
		reused := buffer.Get(size)
		clear(reused.Bytes())
		f.proxy.Resume()

		next := f.sendBlockRead(100, time.Time{})
		(<-f.handler.submitted).Respond(generatePayload(100))
		require.Equal(t, []*transport.Call{next}, f.waitForCalls(t, 1))
		require.True(t, bytes.Equal(make([]byte, size), reused.Bytes()))
	})
}

func TestPausedPeerIsSuspectedAndNeverBlocks(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *readFixture) {
		f.proxy.PauseAfter(0)
		var calls []*transport.Call
		for range 20_000 {
			calls = append(calls, f.sendBlockRead(100, time.Time{}))
		}
		require.Equal(t, transport.StatusBusy, f.waitForCalls(t, 1)[0].Status)
		for _, call := range calls {
			f.peer.Cancel(call, false)
		}
		f.waitForState(t, func(state *selection.Server) bool {
			f.peer.Probe(time.Now())
			return state.GetHealth(time.Now()) == selection.Suspected
		})
		require.EqualValues(t, 1, f.client.Heartbeats.Load())
		f.proxy.Resume()
		f.waitForState(t, func(state *selection.Server) bool { return state.GetHealth(time.Now()) == selection.Healthy })
	})
}

func TestForeignClientIsRefused(t *testing.T) {
	credentials, handler := transporttest.CreateCredentials(t), &manualHandler{submitted: make(chan *transport.Request, 1)}
	address := transporttest.StartServer(t, credentials, handler)
	for _, plaintext := range []bool{false, true} {
		config := credentials.NewTLSConfig()
		config.GetClientCertificate = transporttest.CreateCredentials(t).NewTLSConfig().GetClientCertificate
		client := transport.NewClient(transport.ClientConfig{TLS: config, Plaintext: plaintext})
		f := &readFixture{peer: client.AddPeer(address), group: transport.NewGroup()}
		f.sendBlockRead(100, time.Time{})
		require.Equal(t, transport.StatusDisconnected, f.waitForCalls(t, 1)[0].Status)
		require.ErrorContains(t, f.peer.GetLastError(), "handshake")
		require.Empty(t, handler.submitted)
		client.Close()
	}
}
