package model_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
	"github.com/sovira/vodstore/internal/testutil/memorynet"
)

const (
	repairDelay    = 5 * time.Second
	controllerName = "controller"
)

var videoIDs = []string{"a", "b", "c"}

// simulation is a cluster in simulated time, with its reference model. One goroutine runs the steps.
type simulation struct {
	t         *testing.T
	startedAt time.Time
	network   memorynet.Network
	store     *memoryetcd.Store
	observer  atomic.Pointer[catalog.Catalog] // the storage nodes' client, for their checks
	videos    map[string]*videoModel

	controller *process
	gateways   [2]*gateway
	fleet      fleet

	// trueTimeOffset is the right time minus time.Now. Unless it is 0, code that bypasses its
	// node's clock, as an operator's command does, has a wrong one.
	trueTimeOffset time.Duration
	wrongClock     atomic.Pointer[wrongClock]
	isHookDown     atomic.Bool
	trashRetention time.Duration
	follower       changeFollower
	// duringPause runs between the commit and the markers of a client's next write.
	duringPause func()
	isWriting   bool

	backups     [][]byte
	memberDisk  memoryetcd.History // of a metadata member that has stopped
	stoppedAt   time.Time          // when storage nodes were last stopped
	lostAt      time.Time          // when the catalog was last lost
	cutOffAt    time.Time          // the first of the losses between which a gateway may not have polled the catalog
	availableAt time.Time          // since when the catalog answers; zero during a recovery

	logMutex  sync.Mutex // guards log and violation
	log       strings.Builder
	violation string
}

type wrongClock struct {
	nodeName string
	skew     time.Duration
}

func startSimulation(t *testing.T, trueTimeOffset, trashRetention time.Duration) *simulation {
	s := &simulation{
		t: t, startedAt: time.Now(), availableAt: time.Now(), store: memoryetcd.Start(t, 2), videos: map[string]*videoModel{}, trueTimeOffset: trueTimeOffset,
		trashRetention: trashRetention,
	}
	s.wrongClock.Store(&wrongClock{})
	s.observer.Store(s.store.Connect())
	s.fleet.wasWiped, s.fleet.wasPulled = map[fragmentKey]bool{}, map[video.CopyKey]bool{}
	for _, id := range videoIDs {
		s.videos[id] = newVideoModel(id)
	}
	s.addStorageNodes(*storageNodeCount)
	s.startController()
	s.startGateways()
	return s
}

// Write appends to the log, which also receives the nodes' messages.
func (s *simulation) Write(line []byte) (int, error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	fmt.Fprintf(&s.log, "%8.3f %s", time.Since(s.startedAt).Seconds(), line)
	return len(line), nil
}

func (s *simulation) logEvent(format string, arguments ...any) {
	fmt.Fprintf(s, format+"\n", arguments...)
}

// reportViolation ends the schedule after the current step.
func (s *simulation) reportViolation(format string, arguments ...any) {
	s.logEvent("VIOLATION: "+format, arguments...)
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if s.violation == "" {
		s.violation = fmt.Sprintf(format, arguments...)
	}
}

func (s *simulation) getViolation() string {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	return s.violation
}

// process is one run of a node.
type process struct {
	*node.Node
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func (s *simulation) newProcess(name string, role cluster.Role) *process {
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	p := &process{Node: &node.Node{
		Name: name, Role: role, Address: name + ":1", Credentials: &credentials.Credentials{}, Mux: http.NewServeMux(), Client: s.network.NewClient(),
		Logger: slog.New(slog.NewTextHandler(s, &slog.HandlerOptions{ReplaceAttr: omitTime})).With("node", name),
		ReadWallClock: func() time.Time {
			now := time.Now().Add(s.trueTimeOffset)
			if wrong := s.wrongClock.Load(); wrong.nodeName == name {
				return now.Add(wrong.skew)
			}
			return now
		},
	}}
	p.ctx, p.cancel = context.WithCancel(s.t.Context())
	return p
}

func (s *simulation) serveProcess(p *process, handler http.Handler) {
	s.network.Serve(p.ctx, p.Address, handler, p.ReadWallClock)
}

func (p *process) startTasks(tasks ...func(context.Context)) {
	for _, task := range tasks {
		p.tasks.Go(func() { task(p.ctx) })
	}
}

func (p *process) isRunning() bool { return p.ctx.Err() == nil }

func (p *process) stop() {
	p.cancel()
	p.tasks.Wait()
}

func (s *simulation) startController() {
	settings := controller.Settings{
		Planner: planner.DefaultConfig, RepairDelay: repairDelay, MoveGrace: 2 * time.Second, AuditInterval: time.Hour, TombstoneRetention: time.Hour,
	}
	require.NoError(s.t, settings.Policy.UnmarshalText([]byte("full")))
	s.controller = s.newProcess(controllerName, cluster.RoleController)
	s.controller.Metrics = prometheus.NewRegistry()
	terms := controller.New(s.controller.Node, s.store.Connect(), settings)
	s.serveProcess(s.controller, s.controller.Mux)
	s.controller.startTasks(func(ctx context.Context) {
		if err := terms.RunTerms(ctx); ctx.Err() == nil {
			s.reportViolation("the controller exited: %v", err)
		}
	})
}

func (s *simulation) stopAllProcesses() {
	s.controller.stop()
	for _, running := range s.gateways {
		running.stop()
	}
	s.stopStorageNodes(s.fleet.nodes)
}
