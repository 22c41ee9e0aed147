package viewer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// fakeGateway serves one video over in-memory connections, on a simulated clock.
type fakeGateway struct {
	// intercept may delay or answer a request. index is -1 for a playlist.
	intercept func(writer http.ResponseWriter, request *http.Request, index int, now time.Duration) (answered bool)
	// override has additional keys of the scenario.
	override string
	// Health checks fail between unreadyAt and readyAt.
	unreadyAt, readyAt time.Duration

	clock       Clock
	video       *workload.Video
	files       []workload.File
	connections chan net.Conn
	mutex       sync.Mutex
	requests    []string // "seconds:segment:deadline"
}

func (g *fakeGateway) Addr() net.Addr { return &net.TCPAddr{} }
func (g *fakeGateway) Close() error   { close(g.connections); return nil }

func (g *fakeGateway) Accept() (net.Conn, error) {
	if connection, open := <-g.connections; open {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (g *fakeGateway) dial(_ context.Context, _, address string) (net.Conn, error) {
	if address == "dead:80" {
		return nil, errors.New("connection refused")
	}
	clientSide, serverSide := net.Pipe()
	g.connections <- serverSide
	return clientSide, nil
}

func (g *fakeGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/readyz" {
		if now := g.clock.Now(); now > g.unreadyAt && now < g.readyAt {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return
	}
	index := -1
	if _, err := fmt.Sscanf(request.URL.Path, "/0/%d.m4s", &index); err == nil {
		g.mutex.Lock()
		g.requests = append(g.requests, fmt.Sprintf("%v:%d:%v", g.clock.Now().Seconds(), index, cmcd.Read(request).Deadline.Seconds()))
		g.mutex.Unlock()
	}
	if g.intercept != nil && g.intercept(writer, request, index, g.clock.Now()) {
		return
	}
	for _, file := range g.files {
		if "/"+file.Path == request.URL.Path {
			_, _ = writer.Write(file.Generate())
		}
	}
}

// play runs one session for 60 s, with one live and one dead gateway.
func (g *fakeGateway) play(t *testing.T, session workload.Session) (result *report.Report) {
	s, err := scenario.Parse([]byte("{version: 1, load: 0.5, warmup: 0s, duration: 60s, behavior: {retries: 1}, fleet: [{servers: 12, fastest: 1ms}], catalog: {groups: [{videos: 1, length: 10m}]}}"), []byte("{"+g.override+"}"))
	require.NoError(t, err)
	g.video = workload.NewVideo(s, "video", 10*time.Minute)
	g.files = g.video.ListFiles()
	session.Video, session.Premiere = g.video, -1
	if session.Player == nil {
		session.Player = &s.Players[0]
	}
	if session.Spans == nil {
		session.Spans = []workload.Span{{Watch: 10 * time.Minute}}
	}
	synctest.Test(t, func(t *testing.T) {
		g.clock, g.connections = Clock{time.Now().Add(s.Preroll)}, make(chan net.Conn)
		server := &http.Server{Handler: g}
		go func() { _ = server.Serve(g) }()
		defer server.Close()
		audience := Audience{
			Scenario: s, Clock: g.clock, Gateways: []string{"http://dead", "http://live"},
			PlaybackPaths: map[string]string{g.video.ID: "/" + workload.MultivariantPath}, Recorder: report.NewRecorder(s, 0, 1), dial: g.dial,
		}
		audience.Play(t.Context(), []*workload.Session{&session})
		result = audience.Recorder.Report()
	})
	result.Evaluate()
	return result
}

// failSegments makes segments unavailable from start to end.
func failSegments(start, end time.Duration) *fakeGateway {
	return &fakeGateway{intercept: func(writer http.ResponseWriter, _ *http.Request, index int, now time.Duration) bool {
		isUnavailable := index >= 0 && now >= start && now < end
		if isUnavailable {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return isUnavailable
	}}
}

func TestViewerFillsItsBufferThenPacesAndSeeks(t *testing.T) {
	gateway := &fakeGateway{}
	result := gateway.play(t, workload.Session{Spans: []workload.Span{{FirstSegment: 0, Watch: 7 * time.Second}, {FirstSegment: 148, Watch: 8 * time.Second}}})
	require.Equal(t, []string{"0:0:0", "0:1:4", "0:2:8", "0:3:12", "0:4:16", "0:5:20", "0:6:24", "2:7:26", "6:8:26", "7:148:0", "7:149:4"}, gateway.requests)
	require.True(t, result.Passed, result.Failures)
	require.EqualValues(t, 1, result.Windows[0].Summary.Seeks)
	require.InDelta(t, 15, result.Windows[0].Counts.ViewingSeconds, 1e-6)
}

func TestResidentContinuesAtTheSteadyPace(t *testing.T) {
	gateway := &fakeGateway{}
	result := gateway.play(t, workload.Session{Resident: true, Elapsed: 101 * time.Second})
	require.Equal(t, []string{"1:32:26", "5:33:26"}, gateway.requests[:2])
	require.Zero(t, result.Windows[0].Summary.Starts)
	require.EqualValues(t, 15, result.Windows[0].Counts.SegmentLatency.Count())
}

func TestPausedViewerKeepsItsBufferAndSendsNoRequests(t *testing.T) {
	gateway := &fakeGateway{}
	span := workload.Span{Watch: 10 * time.Minute, Pauses: []workload.Pause{{After: 7 * time.Second, Duration: 40 * time.Second}}}
	counts := gateway.play(t, workload.Session{Spans: []workload.Span{span}}).Windows[0].Counts
	require.Equal(t, []string{"6:8:26", "50:9:26"}, gateway.requests[8:10])
	require.InDelta(t, 20, counts.ViewingSeconds, 1e-6)
	require.Zero(t, counts.StallSeconds)
}

func TestSeparateAudioDoublesRequestsButNotSegments(t *testing.T) {
	gateway := &fakeGateway{}
	result := gateway.play(t, workload.Session{Player: &scenario.Player{Buffer: 96 * time.Second, NoCMCD: true, SeparateAudio: true}, Spans: []workload.Span{{Watch: time.Second}}})
	require.Len(t, gateway.requests, 48)
	require.Equal(t, "0:23:0", gateway.requests[47])
	require.EqualValues(t, 24, result.Windows[0].Counts.SegmentLatency.Count())
}

func TestOutageLongerThanTheBufferStalls(t *testing.T) {
	// The request at 10 s has 26 s of buffer, and retries come every 2 s.
	counts := failSegments(10*time.Second, 35*time.Second).play(t, workload.Session{}).Windows[0].Counts
	require.Zero(t, counts.StalledViewers)
	counts = failSegments(10*time.Second, 42*time.Second).play(t, workload.Session{}).Windows[0].Counts
	require.EqualValues(t, 1, counts.StalledViewers)
	require.InDelta(t, 6.5, counts.StallSeconds, 0.5)
	require.InDelta(t, 26, counts.MaxStalledBufferSeconds, 1e-6)
}

func TestOutageThatOutlastsTheRunIsCounted(t *testing.T) {
	require.InDelta(t, 24, failSegments(10*time.Second, time.Hour).play(t, workload.Session{}).Windows[0].Counts.StallSeconds, 1e-6)
	require.EqualValues(t, 1, failSegments(50*time.Second, time.Hour).play(t, workload.Session{}).Windows[0].Counts.DrainedViewers)
	neverStarted := failSegments(0, time.Hour).play(t, workload.Session{}).Windows[0].Counts
	require.EqualValues(t, 1, neverStarted.Startup.NeverCount)
	require.InDelta(t, 50, neverStarted.StallSeconds, 1e-6)
}

func TestRefusedViewerIsLateAndObeysRetryAfter(t *testing.T) {
	gateway := &fakeGateway{intercept: func(writer http.ResponseWriter, _ *http.Request, _ int, now time.Duration) bool {
		if now < time.Second {
			writer.Header().Set("Retry-After", "5")
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return now < time.Second
	}}
	counts := gateway.play(t, workload.Session{}).Windows[0].Counts
	require.Equal(t, "5:0:0", gateway.requests[0])
	require.Equal(t, []int64{1, 1, 1}, []int64{counts.Refusals, counts.Startup.NeverCount, counts.Startup.Count()})
	require.Less(t, counts.AdmittedStartup.Quantile(1), time.Millisecond)
}

func TestStartupIncludesThePlaylists(t *testing.T) {
	gateway := &fakeGateway{intercept: func(http.ResponseWriter, *http.Request, int, time.Duration) bool {
		time.Sleep(700 * time.Millisecond)
		return false
	}}
	result := gateway.play(t, workload.Session{Spans: []workload.Span{{Watch: 20 * time.Second}}})
	require.InEpsilon(t, 2.1, result.Windows[0].Summary.StartupP99Seconds, 0.01)
	require.False(t, result.Passed)
}

func TestIncorrectBytesFailTheRun(t *testing.T) {
	gateway := &fakeGateway{intercept: func(writer http.ResponseWriter, _ *http.Request, index int, now time.Duration) bool {
		isCorrupt := index == 7 && now == 2*time.Second
		if isCorrupt {
			_, _ = writer.Write(make([]byte, 8192))
		}
		return isCorrupt
	}}
	result := gateway.play(t, workload.Session{})
	require.Positive(t, result.WrongSegments)
	require.False(t, result.Passed)
}

func TestLadderPlayerStartsOneRungLower(t *testing.T) {
	var videoPaths []string
	var audioCount atomic.Int32
	gateway := &fakeGateway{
		override: "byte_scale: 0.001, catalog: {bitrates: [{mbps: 1}, {mbps: 2}], ladder: {audio_mbps: 0.1}}",
		intercept: func(_ http.ResponseWriter, request *http.Request, _ int, _ time.Duration) bool {
			if strings.HasPrefix(request.URL.Path, "/2/") {
				audioCount.Add(1)
			} else {
				videoPaths = append(videoPaths, request.URL.Path)
			}
			return false
		},
	}
	result := gateway.play(t, workload.Session{Rung: 1, Spans: []workload.Span{{FirstSegment: 146, Watch: 16 * time.Second}}})
	require.True(t, result.Passed, result.Failures)
	require.Equal(t, strings.Fields("/master.m3u8 /0/media.m3u8 /0/init.mp4 /0/146.m4s /0/147.m4s /1/media.m3u8 /1/init.mp4 /1/148.m4s /1/149.m4s"), videoPaths)
	require.EqualValues(t, 2+4, audioCount.Load())
}

func TestSharedCacheServesRepeatedSegments(t *testing.T) {
	gateway, span := &fakeGateway{override: "shared_cache: {bytes: 1MB, authorize: true}"}, workload.Span{FirstSegment: 148, Watch: 8 * time.Second}
	result := gateway.play(t, workload.Session{Spans: []workload.Span{span, span}})
	require.Len(t, gateway.requests, 2)
	require.EqualValues(t, 4, result.Windows[0].Counts.SegmentLatency.Count())
}

func TestSlowlyDrainingLongBufferFailsTheRun(t *testing.T) {
	gateway := &fakeGateway{intercept: func(_ http.ResponseWriter, request *http.Request, index int, _ time.Duration) bool {
		if index >= 0 {
			wait.Sleep(request.Context(), 8*time.Second)
		}
		return false
	}}
	result := gateway.play(t, workload.Session{Resident: true, Player: &scenario.Player{BufferBytes: 12 * 8192}})
	require.Zero(t, result.Windows[0].Counts.StalledViewers)
	require.Contains(t, strings.Join(result.Failures, "\n"), "buffers shrink")
}

func TestGatewayIsEjectedWhileItFailsHealthChecks(t *testing.T) {
	gateway := &fakeGateway{unreadyAt: 40 * time.Second, readyAt: 50 * time.Second}
	result := gateway.play(t, workload.Session{Player: &scenario.Player{Buffer: 30 * time.Second, AnyGateway: true}})
	require.Equal(t, []report.Ejection{{Gateway: "http://dead", StartSeconds: -1, EndSeconds: 60}, {Gateway: "http://live", StartSeconds: 45, EndSeconds: 53}}, result.Ejections)
	for _, second := range result.Timeline[:45] {
		require.Zero(t, second.Errors, "second %d", second.Time)
	}
	require.Zero(t, result.Windows[0].Counts.StalledViewers, "requests continue while all gateways are ejected")
	require.Contains(t, result.FormatLine(), "ejections=2")
}
