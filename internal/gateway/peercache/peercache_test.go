package peercache

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	gatewayCount   = 4
	objectBytes    = 2500
	objectsInCache = 100
	objectsInVideo = 20
	// workingSet fits only into the caches of all gateways together.
	workingSet = gatewayCount * objectsInCache * 3 / 4
)

// fleet connects gateways without a network. A gateway's address is its index.
type fleet struct {
	t           *testing.T
	caches      [gatewayCount]*Cache
	muxes       [gatewayCount]http.ServeMux
	isPaused    [gatewayCount]atomic.Bool
	corrupts    atomic.Bool
	lookupCount atomic.Int64
	areIdle     bool
	passCount   int
}

func (f *fleet) RoundTrip(request *http.Request) (*http.Response, error) {
	index, _ := strconv.Atoi(request.URL.Host)
	if f.isPaused[index].Load() {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	if request.URL.Path == string(lookUpProcedure) {
		f.lookupCount.Add(1)
	}
	recorder := httptest.NewRecorder()
	f.muxes[index].ServeHTTP(recorder, request)
	if f.corrupts.Load() && strings.HasPrefix(request.URL.Path, transferPath) {
		clear(recorder.Body.Bytes())
	}
	return recorder.Result(), nil
}

func testFleet(t *testing.T, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t}
		var nodes []cluster.Node
		for index := range f.caches {
			name := strconv.Itoa(index)
			nodes = append(nodes, cluster.Node{Name: name, Address: name, Role: cluster.RoleGateway})
			f.caches[index] = New(Config{Name: name, Local: segmentcache.New(objectsInCache*objectBytes, 1<<20), Client: &http.Client{Transport: f}, DirectoryBytes: 1 << 20}, &f.muxes[index])
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // for calls to paused gateways
		defer cancel()
		for _, cache := range f.caches {
			cache.SetNodes(nodes)
			go cache.Run(ctx)
		}
		synctest.Wait()
		test(t, f)
	})
}

// play requests objectCount objects with new streams, and counts the outcomes.
func (f *fleet) play(objectCount int, selectGateway func() int) (outcomes [PeerHit + 1]int) {
	f.passCount++
	for number := range objectCount {
		content := bytes.Repeat(fmt.Appendf(nil, "%5d", number), objectBytes/5)
		videoIndex, index := number/objectsInVideo, number%objectsInVideo
		entry, outcome, err := f.caches[selectGateway()].Get(f.t.Context(), &Request{
			Key:         segmentcache.Key{Version: video.Version{byte(videoIndex)}, Index: uint32(index), Length: objectBytes, Checksum: erasure.ChecksumObject(content)},
			ObjectCount: objectsInVideo, Access: reuse.Access{Object: index, Stream: uint32(1000*f.passCount + videoIndex)}, AreDisksBusy: !f.areIdle,
		}, func() (*buffer.Buffer, error) { return buffer.Copy(content), nil })
		require.NoError(f.t, err)
		require.Equal(f.t, content, entry.Bytes())
		entry.Release()
		outcomes[outcome]++
		time.Sleep(time.Millisecond)
	}
	return outcomes
}

func selectFixed(index int) func() int { return func() int { return index } }

func selectRandomly() func() int {
	random := rand.New(rand.NewPCG(1, 2))
	return func() int { return random.IntN(gatewayCount) }
}

func TestCachesAddUpWhereverRequestsArrive(t *testing.T) {
	for _, areIdle := range []bool{false, true} {
		for name, selectGateway := range map[string]func() int{"random": selectRandomly(), "one": selectFixed(0)} {
			testFleet(t, func(t *testing.T, f *fleet) {
				f.areIdle = areIdle
				require.Equal(t, workingSet, f.play(workingSet, selectGateway)[segmentcache.Miss])
				for pass := range 3 {
					time.Sleep(2 * time.Second)
					require.LessOrEqual(t, f.play(workingSet, selectGateway)[segmentcache.Miss], workingSet/50, "gateway=%s idle=%t pass=%d", name, areIdle, pass)
				}
			})
		}
	}
}

func TestHotObjectIsReplicatedIntoFullCaches(t *testing.T) {
	testFleet(t, func(t *testing.T, f *fleet) {
		selectGateway := selectRandomly()
		for range 3 {
			f.play(2*workingSet, selectGateway)
		}
		time.Sleep(time.Second)
		for range 300 {
			f.play(1, selectGateway)
		}
		for index := range gatewayCount {
			require.Equal(t, 1, f.play(1, selectFixed(index))[segmentcache.Hit])
		}
	})
}

func TestPausedGatewayCostsOneTimeoutAndRejoins(t *testing.T) {
	testFleet(t, func(t *testing.T, f *fleet) {
		f.play(3*objectsInVideo, selectFixed(1))
		f.isPaused[1].Store(true)
		startedAt := time.Now()
		require.Equal(t, objectsInVideo, f.play(objectsInVideo, selectFixed(0))[segmentcache.Miss])
		require.Less(t, time.Since(startedAt), 2*minCallTimeout)
		f.isPaused[1].Store(false)
		time.Sleep(2 * heartbeatInterval)
		require.Zero(t, f.play(3*objectsInVideo, selectFixed(0))[segmentcache.Miss])
	})
}

func TestCorruptTransferIsNotServed(t *testing.T) {
	testFleet(t, func(t *testing.T, f *fleet) {
		f.play(1, selectFixed(1))
		f.corrupts.Store(true)
		require.Equal(t, 1, f.play(1, selectFixed(0))[segmentcache.Miss])
	})
}

func TestSequentialStreamsNeedFewLookupsWhileDisksAreIdle(t *testing.T) {
	testFleet(t, func(t *testing.T, f *fleet) {
		f.areIdle = true
		const objectCount = 4 * objectsInVideo
		f.play(objectCount, selectFixed(0))
		require.LessOrEqual(t, f.lookupCount.Load(), int64(objectCount/8))
		require.Equal(t, objectCount, f.play(objectCount, selectFixed(1))[PeerHit])
	})
}

func TestReadIsForwardedToTheHomeUnlessItIsPaused(t *testing.T) {
	testFleet(t, func(t *testing.T, f *fleet) {
		content, streamID := []byte("segment"), f.caches[2].NewStreamID()
		f.caches[2].ReadForPeer = func(_ context.Context, _ *ForwardedRead, work *model.DiskWork) (*buffer.Buffer, error) {
			work.Operations = 8
			return buffer.Copy(content), nil
		}
		var work model.DiskWork
		read := &ForwardedRead{Key: segmentcache.Key{Length: uint32(len(content)), Checksum: erasure.ChecksumObject(content)}, Slack: time.Minute}
		require.Nil(t, f.caches[2].ForwardRead(t.Context(), streamID, read, &work))
		require.Equal(t, content, f.caches[0].ForwardRead(t.Context(), streamID, read, &work).Bytes())
		require.EqualValues(t, 8, work.Operations)

		f.isPaused[2].Store(true)
		startedAt := time.Now()
		require.Nil(t, f.caches[0].ForwardRead(t.Context(), streamID, read, &work))
		require.Less(t, time.Since(startedAt), 3*heartbeatInterval)
	})
}
