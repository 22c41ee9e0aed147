package faults_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// Contended IDs are overwritten and deleted concurrently. Archive IDs are written once.
	contendedCount      = 8
	initialArchiveCount = 40
	archiveInterval     = 2 * time.Second
	popularCount        = 3
	segmentDuration     = 4 * time.Second
	maxVideoBytes       = 20 << 20
	// A viewer stops after maxStreamAge, so that no request outlives streamLifetime.
	maxStreamAge   = 20 * time.Second
	streamLifetime = maxStreamAge + requestTimeout + 5*time.Second
)

// workload is the clients of one run. All its video IDs start with prefix.
type workload struct {
	*requester
	prefix       string
	admin        *client.Client // for operator requests, which are not recorded
	archiveCount atomic.Int64
	lastRecords  sync.Map // the *api.Video of the last upload, by video ID
	// largeVideos holds the latest *largeVideo of each kind.
	largeVideos sync.Map
}

func newWorkload(t *testing.T, gateways []string, token string, authorities *x509.CertPool) *workload {
	w := &workload{requester: newRequester(gateways, token, authorities), prefix: fmt.Sprintf("faults%d.", time.Now().Unix())}
	var err error
	w.admin, err = client.New(client.Config{Gateways: gateways, Token: token, HTTPClient: &http.Client{Transport: w.httpClient.Transport}})
	require.NoError(t, err)
	t.Cleanup(w.httpClient.CloseIdleConnections)
	t.Cleanup(w.viewerClient.CloseIdleConnections)
	var group errgroup.Group
	group.SetLimit(8)
	for name := range mediaFiles {
		group.Go(func() error {
			w.replaceLargeVideo(newRandom(name, 0), name)
			return nil
		})
	}
	for index := range initialArchiveCount {
		group.Go(func() error {
			w.uploadArchive(newRandom("archive", index))
			return nil
		})
	}
	require.NoError(t, group.Wait())
	return w
}

func chooseOne[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

func (w *workload) getArchiveID(index int64) string {
	return fmt.Sprintf("%sarchive-%d", w.prefix, index)
}

func (w *workload) chooseContendedID(random *rand.Rand) string {
	return fmt.Sprintf("%scontended-%d", w.prefix, random.IntN(contendedCount))
}

// chooseID is skewed, so that the planner makes moves and extra copies.
func (w *workload) chooseID(random *rand.Rand) string {
	switch random.IntN(4) {
	case 0:
		return w.chooseContendedID(random)
	case 1:
		return w.getArchiveID(random.Int64N(popularCount))
	default:
		return w.getArchiveID(random.Int64N(w.archiveCount.Load()))
	}
}

// uploadRandom uses few segment sizes, so that a stale block often has the expected length.
func (w *workload) uploadRandom(random *rand.Rand, id string) {
	segmentBytes := chooseOne(random, []int{1001, 4096, 4096, 16384, 16384, 16384})
	if random.IntN(20) == 0 {
		segmentBytes = 200_000
	}
	size := 64 + random.IntN(segmentBytes*20)
	if record := w.upload(chooseOne(random, w.gateways), id, w.newContent(size, segmentBytes)); record != nil {
		w.lastRecords.Store(id, record)
	}
}

func (w *workload) uploadArchive(random *rand.Rand) {
	w.uploadRandom(random, w.getArchiveID(w.archiveCount.Add(1)-1))
}

// run sends requests until ctx ends, and waits for their responses.
func (w *workload) run(ctx context.Context) {
	var group sync.WaitGroup
	repeat := func(random *rand.Rand, meanPause time.Duration, act func(*rand.Rand)) {
		group.Go(func() {
			for ; ctx.Err() == nil; wait.Sleep(ctx, drawDuration(random, 0, 2*meanPause)) {
				act(random)
			}
		})
	}
	repeat(newRandom("archiver", 0), archiveInterval, w.uploadArchive)
	// A large body is stored while it arrives, and has blocks of several frames.
	repeat(newRandom("large", 0), 15*time.Second, func(random *rand.Rand) {
		w.upload(chooseOne(random, w.gateways), w.prefix+"large", w.newContent(maxVideoBytes-random.IntN(1000), 3<<20))
		w.download(chooseOne(random, w.gateways), w.prefix+"large", 0, 0)
		w.deleteVideo(chooseOne(random, w.gateways), w.prefix+"large")
	})
	// The source of a remuxed video is reassembled from parts of several objects.
	demo := getMediaContent(demoName)
	w.upload(w.gateways[0], w.prefix+"demo", demo)
	repeat(newRandom("demo", 0), 2*time.Second, func(random *rand.Rand) {
		w.download(chooseOne(random, w.gateways), w.prefix+"demo", random.IntN(demo.Size), 1+random.IntN(demo.Size))
	})
	repeat(newRandom("large-uploader", 0), 4*time.Second, func(random *rand.Rand) { w.replaceLargeVideo(random, chooseMediaName(random)) })
	repeat(newRandom("large-reader", 0), time.Second, w.readLargeVideo)
	repeat(newRandom("slow-viewers", 0), 8*time.Second, w.readSlowly)
	for index := range 3 {
		repeat(newRandom("resumable", index), time.Second, w.uploadAndDeleteResumable)
	}
	for index := range (*clientCount + 3) / 4 {
		repeat(newRandom("viewer", index), *clientPause, func(random *rand.Rand) { w.watch(ctx, random) })
	}
	repeat(newRandom("announcer", 0), 10*time.Second, func(random *rand.Rand) {
		premiere := api.Premiere{StartsAt: time.Now().Add(5 * time.Second), RampSeconds: 10, ExpectedViewers: 4000 << random.IntN(9)}
		// A lost announcement only means fewer extra copies.
		_ = w.admin.AnnouncePremiere(ctx, w.getArchiveID(random.Int64N(popularCount)), premiere)
	})
	repeat(newRandom("view-counts", 0), viewCountInterval, func(random *rand.Rand) { w.loadViewCounts(ctx, random) })
	for index := range *clientCount {
		repeat(newRandom("client", index), *clientPause, func(random *rand.Rand) { w.act(ctx, random) })
	}
	group.Wait()
}

func (w *workload) act(ctx context.Context, random *rand.Rand) {
	gateway := chooseOne(random, w.gateways)
	switch draw := random.IntN(100); {
	case draw < 12:
		id := w.chooseContendedID(random)
		w.uploadRandom(random, id)
		w.lookUp(gateway, id) // A lagging replica is most likely to show at once.
	case draw < 16:
		w.deleteVideo(gateway, w.chooseContendedID(random))
	case draw < 36:
		w.lookUp(gateway, w.chooseContendedID(random))
	case draw < 44:
		w.lookUp(gateway, w.chooseID(random))
	case draw < 52:
		w.listVideos(gateway, w.prefix+"contended-")
	case draw < 66:
		w.download(gateway, w.chooseID(random), 0, 0)
	case draw < 72:
		w.download(gateway, w.chooseID(random), random.IntN(64), 1+random.IntN(50_000))
	default:
		w.play(ctx, random, gateway, w.chooseID(random))
	}
}

// openStream starts a synthetic video and reads its media playlist. It returns nil after a failure.
func (w *workload) openStream(ctx context.Context, gateway, id string) *stream {
	record, isKnown := w.lastRecords.Load(id)
	if !isKnown {
		return nil
	}
	started := w.startStream(gateway, record.(*api.Video))
	if started == nil || ctx.Err() != nil {
		return nil
	}
	if result := w.readPlaylist(gateway, started); !result.isSuccess() {
		return nil
	}
	return started
}

// watch plays a video in real time with a buffer of one segment: it requests each segment when the
// previous one starts to play.
func (w *workload) watch(ctx context.Context, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, maxStreamAge)
	defer cancel()
	gateway := chooseOne(random, w.gateways)
	started := w.openStream(ctx, gateway, w.chooseID(random))
	if started == nil {
		return
	}
	var deadline int64
	for index := 0; index < len(started.segmentPaths) && ctx.Err() == nil; index++ {
		result := w.readSegment(gateway, started, operation{Index: index, Deadline: deadline})
		if !result.isSuccess() {
			return
		}
		playedAt := max(deadline, result.Return)
		deadline = playedAt + int64(segmentDuration)
		wait.Sleep(ctx, time.Duration(playedAt-getTime()))
	}
}

// play reads one stream to its end. It changes gateways and seeks at random, and sometimes pauses
// long enough for its version to be moved or replaced.
func (w *workload) play(ctx context.Context, random *rand.Rand, gateway, id string) {
	ctx, cancel := context.WithTimeout(ctx, maxStreamAge)
	defer cancel()
	started := w.openStream(ctx, gateway, id)
	if started == nil {
		return
	}
	for index := 0; index < len(started.segmentPaths) && ctx.Err() == nil; index++ {
		result := w.readSegment(gateway, started, operation{Index: index})
		switch draw := random.IntN(100); {
		case result.Status == http.StatusNotFound:
			return
		case !result.isSuccess() || draw < 15:
			gateway = chooseOne(random, w.gateways)
		case draw < 18:
			index = random.IntN(len(started.segmentPaths)) - 1
		case draw < 19:
			wait.Sleep(ctx, drawDuration(random, time.Second, 6*time.Second))
		}
		wait.Sleep(ctx, *clientPause/10)
	}
}
