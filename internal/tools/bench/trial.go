// Package bench runs scenarios against a cluster, and searches for its smooth-stream capacity.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/viewer"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// Target is a running cluster whose storage nodes allow injection.
type Target struct {
	Gateways []string
	Token    string
}

// LocalOptions configure the cluster that a trial starts for itself.
type LocalOptions struct {
	// Executable is the vodstore binary of the nodes; the default is the running one.
	Executable string
	// Directory receives a temporary directory for the cluster; the default is the system's.
	Directory string
	// ClusterDirectory replaces the temporary directory. It is kept, and a later trial reopens its catalog.
	ClusterDirectory string
	BasePort         int
	// CacheBytes and StorageCacheBytes override the scenario's memory caps. They are not scaled.
	CacheBytes, StorageCacheBytes *int64
	// Keep leaves the cluster's data and logs in place.
	Keep bool
}

// trial is one run of a scenario.
type trial struct {
	scenario *scenario.Scenario
	workload *workload.Workload
	target   Target
	client   *client.Client
	local    *localcluster.Cluster // nil for a cluster that the trial did not start
	logger   *slog.Logger
	clock    viewer.Clock
	fleet    []server

	mutex    sync.Mutex // guards observed, and the process IDs of local
	observed report.Cluster
}

func rotateGateways(gateways []string, offset int) []string {
	offset %= len(gateways)
	return slices.Concat(gateways[offset:], gateways[:offset])
}

func newTrial(s *scenario.Scenario, target Target, logger *slog.Logger) (*trial, error) {
	apiClient, err := client.New(client.Config{Gateways: target.Gateways, Token: target.Token})
	return &trial{scenario: s, workload: workload.New(s), target: target, client: apiClient, logger: logger}, err
}

// RunLocal starts a cluster, uploads the catalog, runs the scenario and removes the cluster.
func RunLocal(ctx context.Context, s *scenario.Scenario, options LocalOptions, logger *slog.Logger) (*report.Report, error) {
	setupStart := time.Now()
	directory := options.ClusterDirectory
	if directory == "" {
		var err error
		if directory, err = os.MkdirTemp(options.Directory, "vodstore-bench-"); err != nil {
			return nil, err
		}
		if !options.Keep {
			defer os.RemoveAll(directory)
		}
	}
	gatewayBytes, storageBytes := s.ComputeMemoryCaps()
	storageBytes = *cmp.Or(options.StorageCacheBytes, &storageBytes)
	config := localcluster.Config{
		Executable: options.Executable, Directory: directory, BasePort: options.BasePort, AllowInjection: true,
		StorageNodes: len(s.ListInjections()), Gateways: s.Cluster.Gateways, Policy: s.Cluster.Policy,
		CacheBytes: *cmp.Or(options.CacheBytes, &gatewayBytes), ZoneCount: s.Cluster.Zones,
	}
	if s.HasPhysicalDisks() || options.StorageCacheBytes != nil || storageBytes > 0 {
		config.StorageCacheBytes = &storageBytes
	}
	applyBudgets(s, &config)
	if s.Cluster.Fill > 0 {
		disks := newLoopDisks(s, filepath.Join(directory, "disks"))
		config.PrepareProcess = func(process *localcluster.Process) error { return disks.mountDisk(ctx, process) }
		defer disks.unmountAll(logger)
	}
	if len(s.Cluster.GatewayCPUs) > 0 {
		restoreAffinity, err := pinGateways(ctx, s.Cluster.GatewayCPUs, &config)
		if err != nil {
			return nil, err
		}
		defer func() { _ = restoreAffinity() }() // The same call has just succeeded.
	}
	config.PortCount = max(localcluster.DefaultPortCount, 2*(config.StorageNodes+config.Gateways))
	logger.Info("starting a local cluster", "storage_nodes", config.StorageNodes, "policy", config.Policy, "logs", filepath.Join(directory, "logs"))
	local, err := localcluster.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	defer local.Stop()
	t, err := newTrial(s, Target{Gateways: local.Gateways, Token: local.Token}, logger)
	if err != nil {
		return nil, err
	}
	t.local, t.observed.CacheBytes, t.observed.StorageCacheBytes = local, config.CacheBytes, storageBytes
	if err := t.setUp(ctx, workload.Shard{Count: 1}); err != nil {
		return nil, err
	}
	t.observed.SetupSeconds = time.Since(setupStart).Seconds()
	return t.run(ctx, workload.Shard{Count: 1}, time.Time{})
}

// newRemoteTrial replaces the scenario's policy with that of the running cluster.
func newRemoteTrial(ctx context.Context, s *scenario.Scenario, target Target, logger *slog.Logger) (*trial, error) {
	actual := *s
	t, err := newTrial(&actual, target, logger)
	if err != nil {
		return nil, err
	}
	status, err := t.client.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's policy: %w", err)
	}
	actual.Cluster.Policy = status.Policy
	return t, nil
}

// SetUp injects the scenario's service times into a running cluster and uploads the shard's videos that
// it lacks. It leaves the nodes with extra channels, which the next Run removes.
func SetUp(ctx context.Context, s *scenario.Scenario, target Target, shard workload.Shard, logger *slog.Logger) error {
	t, err := newRemoteTrial(ctx, s, target, logger)
	if err != nil {
		return err
	}
	return t.setUp(ctx, shard)
}

// Run plays one shard of the audience against a running cluster. The preroll begins at startAt,
// which must follow SetUp; if startAt is zero, Run does the set-up and then begins. Shard 0 also applies the faults, announcements
// and uploads, and samples the cluster.
func Run(ctx context.Context, s *scenario.Scenario, target Target, shard workload.Shard, startAt time.Time, logger *slog.Logger) (*report.Report, error) {
	for _, fault := range s.Faults {
		if fault.Action != scenario.ActionSlow && fault.Action != scenario.ActionDrain {
			return nil, fmt.Errorf("fault %q needs a local cluster: on a running one, declare a window and %s the node yourself", fault.Name, fault.Action)
		}
	}
	// Each shard lists the catalog, so they begin on different gateways.
	target.Gateways = rotateGateways(target.Gateways, shard.Index)
	t, err := newRemoteTrial(ctx, s, target, logger)
	if err != nil {
		return nil, err
	}
	if startAt.IsZero() {
		if err := t.setUp(ctx, shard); err != nil {
			return nil, err
		}
	}
	return t.run(ctx, shard, startAt)
}

func (t *trial) run(ctx context.Context, shard workload.Shard, startAt time.Time) (*report.Report, error) {
	s := t.scenario
	records, err := t.listRecords(ctx)
	if err != nil {
		return nil, err
	}
	playbackPaths := map[string]string{}
	for _, video := range t.workload.Videos {
		if records[video.ID].Size != video.Size() {
			return nil, fmt.Errorf("video %s is missing or has another size: run the set-up with the same scenario and seed", video.ID)
		}
		playbackPaths[video.ID] = records[video.ID].PlaybackPath
	}
	if shard.Index == 0 && !startAt.IsZero() {
		prepareFleet := t.injectForSetUp
		if s.WaitForReplicas {
			prepareFleet = t.assignFleet // The nodes keep the models that they fitted during the set-up.
		}
		if err := prepareFleet(ctx); err != nil {
			return nil, err
		}
	}
	sessions := t.workload.ListSessions(shard, s.Duration+viewer.Grace)
	var startDelay time.Duration
	if !startAt.IsZero() {
		if startDelay = time.Until(startAt); startDelay < 0 {
			return nil, fmt.Errorf("the start time %s passed %v before this shard was ready", startAt.Format(time.RFC3339), -startDelay.Round(time.Millisecond))
		}
	}
	t.clock = viewer.Clock{Origin: time.Now().Add(startDelay + s.Preroll + s.Warmup)}
	t.logger.Info("starting the load", "load", s.Load, "initial_viewers", int(t.workload.Population), "measurement_starts", t.clock.Origin.Format(time.TimeOnly), "duration", s.Duration)

	recorder := report.NewRecorder(s, shard.Index, shard.Count)
	var coordinator sync.WaitGroup
	if shard.Index == 0 {
		coordinator.Go(func() { t.coordinate(ctx, records) })
	}
	audience := viewer.Audience{Scenario: s, Clock: t.clock, PlaybackPaths: playbackPaths, Recorder: recorder}
	for _, gateway := range t.target.Gateways {
		audience.Gateways = append(audience.Gateways, strings.TrimSuffix(gateway, "/"))
	}
	audience.Play(ctx, sessions)
	coordinator.Wait()
	if ctx.Err() != nil {
		return nil, errors.New("the run was interrupted")
	}
	result := recorder.Report()
	if shard.Index == 0 {
		if result.Cluster = &t.observed; s.HasReplicas() {
			t.recordProblem("audit the replicas", t.auditReplicas(ctx))
		}
	}
	result.Evaluate()
	return result, nil
}

// observe changes the cluster's part of the report.
func (t *trial) observe(update func(*report.Cluster)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update(&t.observed)
}

// recordProblem fails the trial if err is not nil, because the scenario was not run as written.
func (t *trial) recordProblem(operation string, err error) {
	if err != nil {
		t.observe(func(observed *report.Cluster) {
			observed.Problems = append(observed.Problems, fmt.Sprintf("%s: %v", operation, err))
		})
	}
}
