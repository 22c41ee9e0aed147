package playback

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// forwardingFixture has a gateway that receives the requests of a stream that another one has started. No video exists.
type forwardingFixture struct {
	sender     *Server
	starter    *forwarding.Forwarder
	store      *memoryetcd.Store
	claims     signing.Claims
	starterMux *http.ServeMux // serves the sender's calls
}

// pipeListener accepts one connection.
type pipeListener struct {
	net.Listener
	connection net.Conn
}

func (l *pipeListener) Accept() (connection net.Conn, err error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		err = net.ErrClosed
	}
	return connection, err
}

func (*pipeListener) Close() error { return nil }

func runForwardingTest(t *testing.T, run func(*testing.T, *forwardingFixture)) {
	f := &forwardingFixture{starterMux: http.NewServeMux()}
	// The caches start goroutines that would outlive the synctest bubble.
	config := forwarding.Config{
		Name: "starter", Cache: segmentcache.New(0, 1<<20), Sender: response.NewSender(response.Limits{MemoryBytes: 1 << 20}, spool.Directory(t.TempDir()), &spool.Quota{}, nil),
		Client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			client, server := net.Pipe()
			_ = http.Serve(&pipeListener{connection: server}, f.starterMux) // It returns after the first connection.
			return client, nil
		}}},
	}
	f.starter = forwarding.New(config)
	f.claims = signing.Claims{Reference: video.Reference{ID: "deleted", Version: video.Version{1}}, StreamID: f.starter.NewStreamID(&http.Request{})}
	config.Name = "sender"
	forwarder := forwarding.New(config)
	synctest.Test(t, func(t *testing.T) {
		forwarder.SetNodes([]cluster.Node{{Name: "starter", Role: cluster.RoleGateway, Address: "starter.invalid:1"}})
		f.store = memoryetcd.Start(t, 1)
		table := versions.NewTable(f.store.Connect(), nil, 1<<20, nil)
		go table.Takedowns.Run(t.Context())
		time.Sleep(time.Minute)
		f.sender = &Server{Config: Config{Versions: table, Cache: config.Cache, Sender: config.Sender, Forwarder: forwarder}}
		require.Equal(t, forwarding.Healthy, f.sender.getCondition(f.claims.ID, maxSenderPollAge))
		defer func() {
			forwarder.SetNodes(nil)
			time.Sleep(time.Minute) // The heartbeats and the delayed calls end.
		}()
		run(t, f)
	})
}

func (f *forwardingFixture) pauseStarter() {
	f.starterMux.HandleFunc("/", func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The server then notices the end of the connection.
		<-request.Context().Done()
	})
}

// pauseCatalog returns the end of the pause.
func (f *forwardingFixture) pauseCatalog(duration time.Duration) time.Time {
	resumedAt := time.Now().Add(duration)
	f.store.BeforeCall.Store(new(func(int) { time.Sleep(time.Until(resumedAt)) }))
	return resumedAt
}

func (f *forwardingFixture) authorize() error {
	request := httptest.NewRequestWithContext(response.AddConnection(context.Background(), nil), http.MethodGet, AuthorizationPath, nil)
	request.ProtoMajor = 2 // HTTP/1 would write to the socket.
	return f.sender.authorizeResource(httptest.NewRecorder(), request, f.claims, "0/0.bin", false)
}

func TestSilentOwnerLeavesTimeForALocalAuthorization(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *forwardingFixture) {
		f.pauseStarter()
		startedAt := time.Now()
		require.ErrorIs(t, f.authorize(), kv.ErrNotFound)
		require.Greater(t, authorizationTimeout-time.Since(startedAt), senderLookupTimeout)
	})
}

// The first refusal makes the sender take the starter for down, and itself for the stream's owner.
func TestUnreadyStarterServesASenderWithoutMetadata(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *forwardingFixture) {
		f.starter.Handle(f.starterMux, func() bool { return false }, func(writer http.ResponseWriter, _ *http.Request) error {
			writer.WriteHeader(http.StatusNoContent)
			return nil
		})
		require.ErrorIs(t, f.authorize(), kv.ErrNotFound, "a sender with metadata answers itself")
		time.Sleep(time.Second) // The heartbeat is refused.
		f.pauseCatalog(time.Minute)
		for startedAt := time.Now(); time.Since(startedAt) < 2*maxSenderPollAge; time.Sleep(1100 * time.Millisecond) {
			require.NoError(t, f.authorize(), "after %s", time.Since(startedAt))
		}
	})
}

func TestPausedStarterDoesNotDelayASlowLookup(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *forwardingFixture) {
		f.pauseStarter()
		require.ErrorIs(t, f.authorize(), kv.ErrNotFound)
		time.Sleep(time.Second) // The heartbeat times out.
		resumedAt := f.pauseCatalog(senderLookupTimeout + 100*time.Millisecond)
		require.ErrorIs(t, f.authorize(), kv.ErrNotFound)
		require.Equal(t, resumedAt, time.Now())
	})
}

func TestSenderWithoutMetadataRelaysOnlyALookupSinceItsLastRestriction(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *forwardingFixture) {
		store, record := f.store.Connect(), catalogtest.NewRecord("pilot", 1)
		store.SetFormatLevel(cluster.FormatLevel)
		require.NoError(t, catalogtest.Commit(t.Context(), store, record))
		setWithdrawal := func(isWithdrawn bool) {
			_, err := store.EditAvailability(t.Context(), "pilot", video.Precondition{}, func(availability *video.Availability) error {
				availability.IsWithdrawn = isWithdrawn
				return nil
			})
			require.NoError(t, err)
		}
		setWithdrawal(true)
		setWithdrawal(false)
		published, err := store.GetVideo(t.Context(), "pilot")
		require.NoError(t, err)
		var ownerOrder atomic.Uint64
		f.starter.Handle(f.starterMux, func() bool { return true }, func(writer http.ResponseWriter, request *http.Request) error {
			if order := ownerOrder.Load(); order > 0 { // An owner of v0.8.0 reports none.
				forwarding.SetVideoOrder(writer.Header(), request, order)
			}
			writer.WriteHeader(http.StatusNoContent)
			return nil
		})
		f.claims.Reference = record.Reference()
		time.Sleep(2 * time.Second)
		f.pauseCatalog(time.Minute)
		time.Sleep(maxSenderPollAge)

		for _, order := range []uint64{0, record.GetCommitOrder()} {
			ownerOrder.Store(order)
			require.Error(t, f.authorize(), "order=%d", order)
		}
		ownerOrder.Store(published.GetVideoOrder())
		require.NoError(t, f.authorize())

		var lease takedown.Lease
		recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(response.AddConnection(t.Context(), nil), http.MethodGet, "/", nil)
		request.ProtoMajor = 2
		isLocal, err := f.sender.routeToOwner(recorder, request, f.claims, "0/0.bin", &lease, false)
		require.NoError(t, err)
		require.False(t, isLocal)
		require.Equal(t, published.GetVideoOrder(), lease.CommitOrder, "the open response needs no lookup")
		require.NotContains(t, recorder.Header(), "Vodstore-Video-Order")
	})
}
