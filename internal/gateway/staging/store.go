// Package staging stores the objects of the S3 endpoint, and turns them into videos (journal/s3-endpoint.md).
//
// The keys of one video form a directory. Its writes are a log of packs, which are the versions of an internal ID,
// so they are coded, ordered, repaired and rebuilt like any video's. Refusals are api.Problem values or the errors below.
package staging

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/platform/pause"
)

// The errors that S3 tells apart.
var (
	ErrNoBucket       = errors.New("the bucket does not exist")
	ErrBucketNotEmpty = errors.New("the bucket is not empty")
	ErrNoObject       = errors.New("the key does not exist")
	ErrNoUpload       = errors.New("the multipart upload does not exist")
	ErrInvalidPart    = errors.New("a part does not exist or has another ETag")
	ErrPartOrder      = errors.New("the parts are not in ascending order")
	ErrPartTooSmall   = errors.New("a part other than the last has under 5 MiB")
)

const (
	// packRetention is only stored: the controller expires no pack.
	packRetention = 100 * 365 * 24 * time.Hour
	// maxBodyCount bounds the spool files. Further requests wait.
	maxBodyCount = 512
	// historyFormatLevel is that from which all nodes know a video.ObjectDelete and the snapshots of retained versions.
	historyFormatLevel = 6
)

// Config has the parts of the gateway that a store uses.
type Config struct {
	Videos *service.Service
	// CheckReady fails until the gateway knows the nodes, the cluster's time and that the catalog is complete.
	CheckReady func(context.Context) error
	// CheckWritable fails on a standby site.
	CheckWritable func(context.Context) error
	// WaitForRequests waits until the endpoint has begun each write under a pathPrefix that was sent to it.
	WaitForRequests func(ctx context.Context, pathPrefix string) error
	// SettlePeerWrites calls SettleWrites on the other gateways.
	SettlePeerWrites func(ctx context.Context, pathPrefix string) error
	// HasPeerPendingFile calls HasPendingFile on the other gateways.
	HasPeerPendingFile func(ctx context.Context, videoID string) bool
	ServesS3           bool
	// IntentDirectory belongs to this gateway. It is created when needed.
	IntentDirectory string
	// Pauses tells how long a commit may have waited in a paused process.
	Pauses *pause.Clock
	// MemoryBytes bounds the packs being written, and once more the cached logs. Packs have memory of their own, because a commit writes one during its upload.
	MemoryBytes int64
}

// Store is safe for concurrent use.
type Store struct {
	Config
	ctx                      context.Context
	uploader                 *ingest.Uploader
	logs                     *otter.Cache[logKey, *cachedLog]
	bodySlots, lateFileSlots *semaphore.Weighted
	// bucketWriteSlot keeps this gateway's conditional writes of buckets from conflicting.
	bucketWriteSlot *semaphore.Weighted
	arrivals        arrivals
	plainWrites     arrivals
	usage           atomic.Pointer[usage]
	packCount       prometheus.Counter
	syncPaths       func(...string) error
	// recentBuckets has a recentBucket for each name.
	recentBuckets sync.Map
	// historyIDs has the last logKey.historyID that was read from each shard, by its index.
	historyIDs sync.Map

	mutex sync.Mutex
	// commits and compactions are by log ID. Each queue has a goroutine, and each channel is closed at the end of a commit.
	queues      map[queueKey]*writeQueue
	commits     map[string]chan struct{}
	compactions map[string]*time.Timer
	// unloggedLosses has the failed unattended writes by the path of their intent.
	unloggedLosses map[string]writeIntent
}

// New returns a store whose background work ends with ctx.
func New(ctx context.Context, config Config) *Store {
	shared, factory := config.Videos.Uploader, promauto.With(config.Videos.Metrics)
	s := &Store{
		Config: config, ctx: ctx, bodySlots: semaphore.NewWeighted(maxBodyCount), lateFileSlots: semaphore.NewWeighted(maxLateFileCount), bucketWriteSlot: semaphore.NewWeighted(1),
		uploader: &ingest.Uploader{
			Catalog: shared.Catalog, Client: shared.Client, Logger: shared.Logger, ListServers: shared.ListServers,
			Memory: ingest.NewMemory(config.MemoryBytes), RetainReplacedFor: packRetention,
		},
		logs: otter.Must(&otter.Options[logKey, *cachedLog]{
			MaximumWeight: uint64(config.MemoryBytes / bytesPerEntry),
			Weigher:       func(_ logKey, log *cachedLog) uint32 { return uint32(min(log.entryCount.Load()+2, math.MaxUint32)) },
		}),
		packCount: factory.NewCounter(prometheus.CounterOpts{Name: "staged_packs_total", Help: "Batches of S3 writes that this gateway has stored."}),
		queues:    map[queueKey]*writeQueue{}, commits: map[string]chan struct{}{}, compactions: map[string]*time.Timer{},
		unloggedLosses: map[string]writeIntent{}, syncPaths: fsync.SyncPaths,
	}
	if err := s.loadIntents(); err != nil {
		config.Videos.Logger.Warn("the writes of encoders that the last process has lost are unknown", "error", err)
	}
	go s.runLossLogging(ctx)
	s.usage.Store(&usage{})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "staged_bytes", Help: "Bytes of the cluster's uncommitted S3 objects; 0 without --s3-listen."}, func() float64 {
		return float64(s.usage.Load().totalBytes)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "oldest_staged_seconds", Help: "Age of the cluster's oldest uncommitted S3 object; 0 without --s3-listen."}, func() float64 {
		return s.usage.Load().oldestAge.Seconds()
	})
	return s
}

// keepsHistory reports whether the keys of versions other than the current one are stored.
func (s *Store) keepsHistory() bool { return s.Videos.Catalog.GetFormatLevel() >= historyFormatLevel }

// getTime has the resolution of Last-Modified, so that listings and headers agree.
func (s *Store) getTime() time.Time { return s.Videos.Catalog.Now().UTC().Truncate(time.Second) }
