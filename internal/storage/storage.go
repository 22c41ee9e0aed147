// Package storage is the storage node: it serves reads, accepts uploads, pulls copies from its
// peers on the controller's request, and scrubs its disks.
package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/platform/machine"
	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/node"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/markerstore"
	"github.com/sovira/vodstore/internal/storage/readahead"
)

const (
	measureInterval = time.Second
	maxDiskChannels = 1024
	// An open file takes about 2 KiB with its inode, so by default they get an eighth of the memory.
	memoryPerOpenFile = 16 << 10
)

// Config holds the flags of a storage node.
type Config struct {
	node.Config `embed:""`
	DataDir     []string `required:"" type:"path" help:"Data directory, prepared by vodstore storage format. Repeat it, once for each disk."`
	// AutoFormat is off because a node cannot tell a new disk from the mount point of a missing one (journal/explicit-identity.md).
	AutoFormat        bool   `help:"Format data directories that are not formatted, although one may be the mount point of a missing disk. For local clusters and tests."`
	RequireEncryption bool   `help:"Use no data or flash directory that is not on dm-crypt."`
	Zone              string `help:"Failure domain, such as a rack. A video's fragments are spread evenly over the zones."`
	// AllowInjection lets benchmarks emulate disks. It is off because an API client could then slow
	// the node down (journal/benchmark-method.md).
	AllowInjection bool          `help:"Accept injected service times, which slow the node down. For tests and benchmarks only."`
	DiskChannels   int           `help:"Concurrent operations on each disk (default: 1 for a disk that is measured to be serial, otherwise 8)."`
	ReserveBytes   bytesize.Size `help:"Bytes to leave free on each disk (default: 2% of the disk, at most 4 GiB)."`
	ScrubRate      bytesize.Size `default:"8MiB" help:"Bytes per second that the checksum scrub reads from each disk of an idle node. 0 turns it off."`
	MaxOpenFiles   int           `help:"Most fragment files to keep open for reads (default: half of the limit on open files, and at most one for each 16 KiB of memory)."`
	// StorageCacheBytes is nil for the default. Read it with GetCacheBytes.
	StorageCacheBytes *bytesize.Size `help:"Cap on cached and read-ahead video bytes; 0 turns both off (default: three quarters of the memory, and down to half below 16 GiB)."`
	FlashDir          []string       `type:"path" help:"Directory on flash that caches the most played ranges of the hard disks. Repeat it, once for each device."`
	FlashBytes        bytesize.Size  `help:"Capacity of each flash directory, and limit on its writes in a day (default: 90% of its free space)."`
}

// GetCacheBytes returns the cap on cached and read-ahead video bytes.
func (c *Config) GetCacheBytes() (int64, error) {
	if c.StorageCacheBytes != nil {
		return int64(*c.StorageCacheBytes), nil
	}
	memoryBytes, err := machine.GetMemoryBytes()
	return computeDefaultCacheBytes(memoryBytes), err
}

// computeDefaultCacheBytes leaves a quarter of the memory for open files, indexes and buffers, and more on a small machine.
func computeDefaultCacheBytes(memoryBytes int64) int64 {
	const minRemainingBytes = 4 << 30
	return max(memoryBytes/2, min(memoryBytes/4*3, memoryBytes-minRemainingBytes))
}

func (c *Config) getMaxOpenFiles() (int, error) {
	if c.MaxOpenFiles > 0 {
		return c.MaxOpenFiles, nil
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	memoryBytes, err := machine.GetMemoryBytes()
	return int(min(limit.Cur/2, uint64(memoryBytes)/memoryPerOpenFile)), err
}

func (c *Config) validate() error {
	if c.DiskChannels < 0 || c.DiskChannels > maxDiskChannels {
		return fmt.Errorf("--disk-channels is %d, expected 0 to %d", c.DiskChannels, maxDiskChannels)
	}
	if c.ReserveBytes < 0 || c.ScrubRate < 0 || c.MaxOpenFiles < 0 {
		return fmt.Errorf("--reserve-bytes=%d, --scrub-rate=%d and --max-open-files=%d must not be negative", c.ReserveBytes, c.ScrubRate, c.MaxOpenFiles)
	}
	return nil
}

type server struct {
	*node.Node
	config       Config
	queue        *diskqueue.Queue
	windows      *readahead.Reader
	memoryTier   cacheTier
	flashDevices []*flashDevice
	peers        *fetch.Reader
	metrics      metrics
	// store may be used only once Ready is set.
	store   *fragmentstore.Store
	markers *markerstore.Store

	recordedDirectories directoryRecord // used only by recordDirectories

	fragmentReads  atomic.Uint64
	prefersWindows atomic.Bool
	wasPolled      atomic.Bool // by a controller, since keepRegistration last checked
	uploadSlots    *semaphore.Weighted
	uploadMemory   *semaphore.Weighted
	pullSlots      *semaphore.Weighted

	mutex        sync.Mutex
	registration cluster.Node
	fence        cluster.Fence
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	server, err := newServer(config)
	if err != nil {
		return err
	}
	return server.run(ctx, fragmentstore.OSFileSystem{})
}

func newServer(config Config) (*server, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	fullPolicy, err := policy.Parse("full")
	if err != nil {
		return nil, err
	}
	cacheBytes, err := config.GetCacheBytes()
	if err != nil {
		return nil, err
	}
	process, err := node.New(cluster.RoleStorage, config.Config)
	if err != nil {
		return nil, err
	}
	s := &server{
		Node:         process,
		config:       config,
		queue:        diskqueue.New(len(config.DataDir), config.DiskChannels),
		peers:        fetch.NewReader(fetch.Config{Credentials: process.Credentials, Policy: fullPolicy, Lazy: true}),
		uploadSlots:  semaphore.NewWeighted(maxUploads),
		uploadMemory: semaphore.NewWeighted(uploadMemoryBytes),
		pullSlots:    semaphore.NewWeighted(maxPulls),
	}
	s.queue.Sleep = nonblock.Sleep
	s.windows = s.newWindowReader(cacheBytes)
	s.memoryTier.getCache = func() assignableCache { return memoryCache{s.windows.Cache} }
	s.flashDevices = s.newFlashDevices(config.FlashDir)
	s.registerMetrics()
	s.handleProcedures()
	s.handleMarkerProcedures()
	transport.HandleWrites(s.Mux, s.openUpload)
	transport.Serve(s.Node, (*readHandler)(s))
	s.Server.TLSConfig.GetConfigForClient = s.refuseEarlyReaders
	return s, nil
}

// run answers health checks at once, and everything else after the disks are indexed and the
// catalog has confirmed the node's identity and the controller's fence.
func (s *server) run(ctx context.Context, fileSystem fragmentstore.FileSystem) error {
	defer s.peers.Close()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.Serve(groupContext) })
	go s.reportLastCommits(groupContext)
	group.Go(func() error {
		if err := s.start(groupContext, fileSystem); err != nil && ctx.Err() == nil {
			return err
		}
		s.maintain(groupContext)
		return nil
	})
	err := group.Wait()
	if s.store != nil {
		err = errors.Join(err, s.store.Close())
	}
	return err
}

func (s *server) start(ctx context.Context, fileSystem fragmentstore.FileSystem) error {
	maxOpenFiles, err := s.config.getMaxOpenFiles()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	// Opening comes first, so that a process with a locked or foreign directory never registers.
	s.store, err = fragmentstore.Open(fragmentstore.Config{
		FileSystem: fileSystem, Directories: s.config.DataDir, AutoFormat: s.config.AutoFormat, Logger: s.Logger,
		Owner:        fragmentstore.Owner{ClusterID: s.Credentials.ClusterID, NodeName: s.Name},
		ReserveBytes: int64(s.config.ReserveBytes), MaxOpenFiles: maxOpenFiles, ScheduleMetadataRead: s.scheduleMetadataRead,
		RetireReplicas: s.retireReplicas, RequireEncryption: s.config.RequireEncryption,
		LoadKnownDirectories: func(hasNodeID func() bool) (map[string]cluster.DataDirectory, error) {
			defer func() { startedAt = time.Now() }()
			return s.loadDirectories(ctx, hasNodeID)
		},
	})
	if err != nil {
		return err
	}
	indexTime := time.Since(startedAt)
	registration, fence, err := s.register(ctx)
	if err != nil {
		return err
	}
	s.store.SetNodeID(registration.ID)
	s.mutex.Lock()
	s.fence = fence
	s.applyRegistration(registration)
	s.mutex.Unlock()
	if err := s.recordDirectories(ctx); err != nil {
		return err
	}
	s.Ready.Store(true)
	s.Logger.Info("storage node is ready", "node_id", registration.ID, "address", s.Address,
		"copy_count", s.store.GetStatus().CopyCount, "index_seconds", indexTime.Seconds())
	return nil
}

// applyRegistration requires the mutex.
func (s *server) applyRegistration(registration cluster.Node) {
	s.registration = registration
	s.markers.SetDrained(registration.Mode == cluster.ModeDrained || registration.IsRetired)
	s.applyDiskDrain(registration.DrainingDisk)
	if s.config.AllowInjection {
		s.queue.SetInjection(registration.Injection)
		for _, device := range s.flashDevices {
			device.setInjection(registration.Injection)
		}
	}
}

// maintain runs the periodic tasks until ctx ends. It does not wait for those that use a disk,
// so that a hung disk cannot prevent a shutdown.
func (s *server) maintain(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	for diskIndex := range s.config.DataDir {
		go s.maintainDisk(ctx, diskIndex)
	}
	go s.markers.Run(ctx)
	go s.keepRegistration(ctx, s.getIncarnation())
	go wait.Repeat(ctx, directoryRecordInterval, func() { _ = s.recordDirectories(ctx) }) // The next call repeats what fails.
	go wait.Repeat(ctx, commitReportInterval, func() { s.markers.SaveObservedCommit(ctx) })
	go s.maintainWindows(ctx)
	go wait.Repeat(ctx, measureInterval, s.queue.Measure)
	context.AfterFunc(ctx, func() { s.Ready.Store(false) })
	s.maintainCaches(ctx)
}
