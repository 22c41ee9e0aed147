package forwarding

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// testGateway answers with its name, unless the test has replaced answerForwarded.
type testGateway struct {
	*Forwarder
	public, internal *httptest.Server
	condition        atomic.Uint32
	// intercept, if set, replaces the whole internal listener, and answerForwarded only the response.
	intercept, answerForwarded atomic.Pointer[http.HandlerFunc]
}

func newServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Listener, server.Config.ConnContext = nonblock.Listener{Listener: server.Listener}, response.AddConnection
	t.Cleanup(server.Close)
	return server
}

func parseStreamID(request *http.Request) uint64 {
	streamID, _ := strconv.ParseUint(request.URL.Path[1:], 10, 64)
	return streamID
}

func startGateway(t *testing.T, name string) *testGateway {
	g, mux := &testGateway{}, http.NewServeMux()
	g.internal = newServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if intercept := g.intercept.Load(); intercept != nil {
			intercept.ServeHTTP(writer, request)
		} else {
			mux.ServeHTTP(writer, request)
		}
	})
	g.internal.StartTLS()
	g.Forwarder = New(Config{
		Name: name, Client: g.internal.Client(), Cache: segmentcache.New(0, 1<<20),
		Sender: response.NewSender(response.Limits{MemoryBytes: 1 << 30}, spool.Directory(t.TempDir()), &spool.Quota{}, nil),
	})
	g.Handle(mux, func() bool { return true }, func(writer http.ResponseWriter, request *http.Request) error {
		if err := g.Accept(writer, request, parseStreamID(request), Condition(g.condition.Load())); err != nil {
			return err
		}
		if answer := g.answerForwarded.Load(); answer != nil {
			answer.ServeHTTP(writer, request)
		} else {
			fmt.Fprint(writer, name)
		}
		return nil
	})
	g.public = newServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if route, isRemote := g.RouteRequest(parseStreamID(request)); !isRemote || !g.Relay(writer, request, route, Condition(g.condition.Load())) {
			fmt.Fprint(writer, name)
		}
	})
	g.public.Start()
	return g
}

// startGateways returns gateways named "0", "1" and so on, and a stream of the first.
func startGateways(t *testing.T, count int) (gateways []*testGateway, streamID uint64) {
	t.Parallel()
	var nodes []cluster.Node
	for index := range count {
		started := startGateway(t, strconv.Itoa(index))
		gateways, nodes = append(gateways, started), append(nodes, cluster.Node{Name: started.Name, Role: cluster.RoleGateway, Address: started.internal.Listener.Addr().String()})
	}
	for _, started := range gateways {
		started.SetNodes(nodes)
	}
	return gateways, gateways[0].NewStreamID(&http.Request{})
}

func (g *testGateway) get(t require.TestingT, streamID uint64) string {
	received, err := http.Get(fmt.Sprint(g.public.URL, "/", streamID))
	require.NoError(t, err)
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return string(body)
}

func TestOwnerAnswersThroughEveryGateway(t *testing.T) {
	gateways, streamID := startGateways(t, 3)
	content := make([]byte, 3<<20) // It exceeds the limit on the bytes in transit.
	rand.Read(content)
	gateways[0].answerForwarded.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(silenceThreshold + 2*heartbeatTimeout) // A slow read is no failure.
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	})))
	require.Equal(t, "0", gateways[0].get(t, streamID))
	for _, other := range gateways[1:] {
		require.True(t, string(content) == other.get(t, streamID))
	}
}

func TestUnavailableOwnerHasOneSuccessorUntilItReturns(t *testing.T) {
	for name, failure := range map[string]http.HandlerFunc{
		"paused": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
			panic(http.ErrAbortHandler) // A return would send 200, which the sender can read until it closes its socket.
		},
		"dead":          func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"older release": http.NotFound,
	} {
		t.Run(name, func(t *testing.T) {
			gateways, streamID := startGateways(t, 3)
			gateways[0].intercept.Store(&failure)
			require.Equal(t, "1", gateways[1].get(t, streamID))
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				require.Equal(t, gateways[1].get(t, streamID), gateways[2].get(t, streamID))
			}, time.Minute, 100*time.Millisecond)
			gateways[0].intercept.Store(nil)
			// Requests through only the first gateway that notices the return would hand the stream over to it.
			require.Eventually(t, func() bool {
				return !slices.ContainsFunc(gateways[1:], func(g *testGateway) bool { return !(*g.peers.Load())[gateways[0].id].isUp() })
			}, time.Minute, 10*time.Millisecond)
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				require.Equal(t, "00", gateways[1].get(t, streamID)+gateways[2].get(t, streamID))
			}, time.Minute, 100*time.Millisecond)
		})
	}
}

func TestIncompleteResponseNeverReachesTheViewer(t *testing.T) {
	gateways, streamID := startGateways(t, 2)
	for _, hangs := range []bool{false, true} {
		gateways[0].answerForwarded.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", "100000")
			_, _ = writer.Write(make([]byte, 50_000))
			if hangs {
				<-request.Context().Done()
			}
		})))
		require.Equal(t, "1", gateways[1].get(t, streamID))
	}
}

func TestSlowTransferCompletesAndIsThenAvoided(t *testing.T) {
	gateways, streamID := startGateways(t, 2)
	const chunkCount = 20
	gateways[0].answerForwarded.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(chunkCount*progressBytes))
		for range chunkCount {
			time.Sleep(idleTimeout / (chunkCount - 3))
			_, _ = writer.Write(make([]byte, progressBytes))
		}
	})))
	require.Equal(t, chunkCount*progressBytes, len(gateways[1].get(t, streamID)))
	require.Equal(t, "1", gateways[1].get(t, streamID))
}

func TestRequestsShareConnectionsWhileHandshakesAreSlow(t *testing.T) {
	gateways, streamID := startGateways(t, 2)
	sender, handshakes := gateways[1], gateways[1].findOwner(streamID).handshakes
	require.True(t, handshakes.TryAcquire(maxHandshakesPerPeer))
	require.Equal(t, "1", sender.get(t, streamID), "without a connection the sender answers")
	handshakes.Release(maxHandshakesPerPeer)
	require.Equal(t, "0", sender.get(t, streamID))
	require.True(t, handshakes.TryAcquire(maxHandshakesPerPeer), "a finished handshake releases its slot")
	var requests sync.WaitGroup
	for range 4 {
		requests.Go(func() { assert.Equal(t, "0", sender.get(t, streamID)) })
	}
	requests.Wait()
}

func TestOwnerDeclinesOnlyIfTheSenderIsInBetterCondition(t *testing.T) {
	gateways, streamID := startGateways(t, 2)
	for _, test := range []struct {
		owner, sender Condition
		expected      string
	}{{Congested, MetadataUnreachable, "0"}, {Congested, Healthy, "1"}, {Congested, Congested, "0"}, {MetadataUnreachable, Congested, "1"}, {MetadataUnreachable, MetadataUnreachable, "0"}, {Healthy, Congested, "0"}} {
		gateways[0].condition.Store(uint32(test.owner))
		gateways[1].condition.Store(uint32(test.sender))
		require.Equal(t, test.expected, gateways[1].get(t, streamID), "%+v", test)
	}
}

func TestStreamFollowsAStickyBalancer(t *testing.T) {
	gateways, streamID := startGateways(t, 3)
	for _, interrupting := range []int{0, 2, 1} {
		for range handoverRequestCount - 1 {
			require.Equal(t, "0", gateways[1].get(t, streamID))
		}
		require.Equal(t, "0", gateways[interrupting].get(t, streamID))
	}
	require.Equal(t, "1", gateways[1].get(t, streamID))
	gateways[1].condition.Store(uint32(MetadataUnreachable))
	require.Equal(t, "0", gateways[1].get(t, streamID), "only the former owner may have the manifest")
}

func TestTokenContainsTheBalancerKey(t *testing.T) {
	forwarder := New(Config{Name: "gateway", Client: &http.Client{Transport: &http.Transport{}}})
	for _, key := range []string{"AA", "3f", "_-", "", "too long", "\xff!"} {
		streamID := forwarder.NewStreamID(&http.Request{Header: http.Header{BalancerKeyHeader: {key}}})
		require.EqualValues(t, forwarder.id, streamID>>randomBits%(1<<gatewayIDBits))
		if len(key) == 2 && utf8.ValidString(key) {
			require.Equal(t, key, signing.Keys{"secret"}.Sign(signing.Claims{StreamID: streamID})[12:14])
		}
	}
}

func TestFirstRequestAfterTheReturnOfAnOwnerReachesIt(t *testing.T) {
	gateways, streamID := startGateways(t, 2)
	gateways[0].intercept.Store(new(http.HandlerFunc(http.NotFound)))
	owner := gateways[1].findOwner(streamID)
	require.False(t, owner.checkLiveness())
	gateways[0].intercept.Store(nil)
	require.Eventually(t, owner.isUp, 10*retryInterval, 10*time.Millisecond, "no heartbeat was sent without a request")
	gateways[1].condition.Store(uint32(MetadataUnreachable))
	require.Equal(t, "0", gateways[1].get(t, streamID))
}
