package replicas

import (
	"context"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
)

var catalogSize = flag.Int("catalog-size", 1_000_000, "videos in the catalog of the benchmarks")

const videosPerShard = 2_500_000

// syntheticCatalog generates ladders with a mean of 15 views under Zipf 0.8, and stores none of them.
type syntheticCatalog struct {
	*Optimizer
	view                   *health.View
	videoCount, shardCount int
	ladders                []assessedVersion
	// Only the knownRunCount most viewed videos have runs.
	knownRunCount int
	// applied, unless nil, is the ranking that the videos' replicas match. files caches its results.
	applied   *ranking
	files     sync.Map
	readCount atomic.Int64
}

var replicaFraction = flag.Float64("replica-fraction", 0.05, "space for replicas in the benchmarks, as a fraction of the stored bytes")

func newSyntheticCatalog(videoCount, shardCount, nodeCount int) *syntheticCatalog {
	c := &syntheticCatalog{
		Optimizer: New(Config{IsEnabled: true, BudgetFraction: replicaFraction, GetCrowdBytes: func() int64 { return 0 }}),
		view:      newView(nodeCount), videoCount: videoCount, shardCount: shardCount, ladders: newLibrary(6).versions, knownRunCount: videoCount,
	}
	c.scanner, c.getView = c, func() *health.View { return c.view }
	for _, ladder := range c.ladders {
		ladder.Homes, ladder.CreatedAt = catalogtest.NewRecord("", 1).Homes, time.Unix(1, 0)
	}
	c.popularity.setDisk(hardDisk)
	c.fleet.Store(&fleetState{fleetSummary: fleetSummary{spaceBytes: math.Inf(1)}})
	counts := api.ViewCounts{PeriodSeconds: viewLifetime.Seconds()}
	for index := range videoCount {
		if counts.Views = append(counts.Views, api.VideoViews{ID: formatVideoID(index), Views: c.getViews(index)}); len(counts.Views) == api.MaxViewCounts || index == videoCount-1 {
			c.popularity.loadViewCounts(time.Now(), &counts)
			counts.Views = counts.Views[:0]
		}
	}
	return c
}

func formatVideoID(index int) string { return "video-" + strconv.Itoa(index) }

func (c *syntheticCatalog) getViews(index int) float64 {
	return math.Round(3.1 * math.Pow(float64(c.videoCount)/float64(index+1), 0.8))
}

func (c *syntheticCatalog) generatePlacement(index int) *video.Placement {
	random := rand.NewPCG(uint64(index), 1)
	placement := *c.ladders[random.Uint64()%uint64(len(c.ladders))].Placement
	placement.ID = formatVideoID(index)
	binary.LittleEndian.PutUint64(placement.Version[:], random.Uint64())
	if index >= c.knownRunCount {
		placement.Runs = nil
	}
	if c.applied == nil {
		return &placement
	}
	key := [3]int64{int64(c.getViews(index)), int64(placement.Duration), int64(placement.Version[2])}
	files, found := c.files.Load(key)
	if !found {
		files = c.applied.listFiles(&placement, c.applied.listRanges(nil, &placement), c.popularity.estimateViews(&placement.Record, c.videoCount))
		c.files.Store(key, files)
	}
	for _, file := range files.([]video.Copy) {
		file.Node = c.view.Registered[random.Uint64()%uint64(len(c.view.Registered))].ID
		file.ID = video.CopyID(random.Uint64()>>32|3) - min(file.ID, 1) // It is even for an alternate.
		placement.Extras = append(placement.Extras, file)
	}
	return &placement
}

func (c *syntheticCatalog) ShardCount() int { return c.shardCount }

func (c *syntheticCatalog) ScanPlacements(_ context.Context, shardIndex int, visit func(*video.Placement) error) (err error) {
	for index := shardIndex; index < c.videoCount && err == nil; index += c.shardCount {
		c.readCount.Add(1)
		err = visit(c.generatePlacement(index * 7919 % c.videoCount)) // A prime mixes the ranks.
	}
	return err
}

func (c *syntheticCatalog) rankVideos(t testing.TB, previous *ranking) *ranking {
	ranked, err := c.rankCatalog(t.Context(), *previous, summarizeFleet(c.view, hardDisk))
	require.NoError(t, err)
	return ranked
}

// newFullSizeCatalog returns catalogSize videos with their replicas on 1,800 nodes, with flash for 1.5% of the source bytes.
func newFullSizeCatalog(b *testing.B) *syntheticCatalog {
	c := newSyntheticCatalog(*catalogSize, (*catalogSize-1)/videosPerShard+1, 1800)
	for _, server := range c.view.Registered {
		server.Status.FlashBytes = 650e9 / 40e6 * int64(c.videoCount)
	}
	c.applied = c.rankVideos(b, c.lastPass.Load().ranking)
	return c
}

// measureStep reports the wall time and the CPU time of run, and the peak memory so far.
func measureStep(b *testing.B, name string, run func()) {
	process, err := procfs.Self()
	require.NoError(b, err)
	getCPUSeconds := func() float64 {
		statistics, err := process.Stat()
		require.NoError(b, err)
		return statistics.CPUTime()
	}
	startedAt, cpuSeconds := time.Now(), getCPUSeconds()
	run()
	b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
	b.ReportMetric(getCPUSeconds()-cpuSeconds, name+"-cpu-s")
	memory, err := process.NewStatus()
	require.NoError(b, err)
	b.ReportMetric(float64(memory.VmHWM)/1e6, "peak-MB")
}

func (c *syntheticCatalog) comparePass(t testing.TB, ranked *ranking) *comparison {
	compared, err := c.compareCatalog(t.Context(), taskFinder{ranking: ranked, view: c.view, canCreate: true}, newMovePlanner(c.view, nil, usageTable{}, nil))
	require.NoError(t, err)
	c.caches.setLists(compared.cacheLists, ranked.cacheThreshold/cacheSlack)
	return compared
}

func (c *syntheticCatalog) measurePass(b *testing.B) {
	measureStep(b, "pass", func() {
		ranked := c.rankVideos(b, c.applied)
		compared := c.comparePass(b, ranked)
		b.ReportMetric(float64(len(compared.tasks)), "tasks")
		b.ReportMetric(float64(compared.used.total.count), "replicas")
		b.ReportMetric(float64(compared.used.total.bytes)/float64(ranked.budgetBytes), "budget-use")
	})
}

// BenchmarkSyntheticPass measures a pass without the catalog's reads. Run it with -benchtime 1x.
func BenchmarkSyntheticPass(b *testing.B) {
	c := newFullSizeCatalog(b)
	b.ReportMetric(float64(c.readCount.Swap(0)), "first-ranking-records")
	c.measurePass(b)
	var memory runtime.MemStats
	c.files.Clear()
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "retained-MB")
	b.ReportMetric(float64(c.readCount.Load()), "records")
	const sampleCount = 10_000
	sectionBytes := 0
	for index := range sampleCount {
		sectionBytes += len(schema.EncodeReplicaSection(c.generatePlacement(index * (c.videoCount / sampleCount))))
	}
	b.ReportMetric(float64(sectionBytes)/sampleCount, "section-bytes")
}

// BenchmarkStoredPass measures a pass together with a metadata member in the same process. Run it with -benchtime 1x.
func BenchmarkStoredPass(b *testing.B) {
	c := newFullSizeCatalog(b)
	store := catalogtest.Start(b, c.shardCount)
	require.NoError(b, backup.LoadRecords(b.Context(), store, func(yield func(*video.Record) bool) {
		for index := range c.videoCount {
			placement := c.generatePlacement(index)
			placement.ReplicaSection = schema.EncodeReplicaSection(placement)
			if !yield(&placement.Record) {
				return
			}
		}
	}))
	c.scanner = store
	c.measurePass(b)
}

// BenchmarkViewCounts loads, saves and restores a count for every video. Run it with -benchtime 1x.
func BenchmarkViewCounts(b *testing.B) {
	leadership, err := catalogtest.Start(b, 4).Campaign(b.Context(), cluster.Node{Name: "controller"})
	require.NoError(b, err)
	var c *syntheticCatalog
	measureStep(b, "load", func() { c = newSyntheticCatalog(*catalogSize, 1, 1) })
	measureStep(b, "decay", func() { c.popularity.decayCounts(decayInterval) })

	counts, isLoaded := api.ViewCounts{PeriodSeconds: viewLifetime.Seconds()}, atomic.Bool{}
	for index := range api.MaxViewCounts {
		counts.Views = append(counts.Views, api.VideoViews{ID: formatVideoID(-1 - index), Views: 100})
	}
	go func() {
		c.popularity.loadViewCounts(time.Now(), &counts)
		isLoaded.Store(true)
	}()
	var longestDelay time.Duration
	for ; !isLoaded.Load(); time.Sleep(time.Millisecond) {
		startedAt := time.Now()
		c.popularity.addViewing(startedAt, &model.Viewing{}, minRisingViews)
		longestDelay = max(longestDelay, time.Since(startedAt))
	}
	b.ReportMetric(longestDelay.Seconds(), "report-delay-s")

	measureStep(b, "save", func() {
		for isComplete := false; !isComplete; {
			var parts map[string][]byte
			parts, isComplete = c.popularity.takeUnsavedParts(saveBatchBytes)
			require.NoError(b, leadership.SavePopularity(b.Context(), parts))
		}
	})
	successor := New(Config{Catalog: leadership})
	measureStep(b, "restore", func() { successor.restorePopularity(b.Context()) })
	require.Equal(b, c.popularity.counts.getViews(formatVideoID(0)), successor.popularity.counts.getViews(formatVideoID(0)))
}
