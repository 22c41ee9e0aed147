package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/viewer"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

const (
	// setupChannelFactor multiplies every node's channels until the warm-up. Uploads then take
	// seconds, while the estimator and the placement see the real service times and speed ratios.
	setupChannelFactor = 64
	maxChannels        = 1024
	uploadsPerGateway  = 96
	// localUploads saturate a few cores. Many more starve the busiest nodes of CPU time until
	// uploads replace them, which distorts the placement.
	localUploads = 20
	// largeSegmentBytes is the size above which as few uploads saturate a running cluster too.
	largeSegmentBytes = 100_000
	// calibrationWrites is the mean number of writes from which a node's speed is measured before
	// the catalog is placed.
	calibrationWrites          = 1500
	calibrationLength          = 4 * time.Minute
	maxCalibrationSegmentBytes = 8192
	// planDelay lets the controller poll the nodes and deliver a plan to the gateways.
	planDelay          = 2500 * time.Millisecond
	uploadRetryTimeout = 5 * time.Minute
)

// server is a storage node with its injected service time.
type server struct {
	name      string
	injection api.Injection
	// segmentRate is the node's part of the roofline.
	segmentRate float64
}

// orderFleet returns the index in the scenario's fleet of each storage node, in the order of their names.
func orderFleet(s *scenario.Scenario) []int {
	return rand.New(rand.NewPCG(s.Seed, 0)).Perm(len(s.ListInjections()))
}

// assignFleet pairs the scenario's service times with the storage nodes.
func (t *trial) assignFleet(ctx context.Context) error {
	nodes, err := t.client.ListNodes(ctx)
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(node api.Node) bool { return node.Role != string(cluster.RoleStorage) })
	injections := t.scenario.ListInjections()
	if len(nodes) != len(injections) {
		return fmt.Errorf("the cluster has %d storage nodes, but the scenario's fleet has %d", len(nodes), len(injections))
	}
	slices.SortFunc(nodes, func(a, b api.Node) int { return strings.Compare(a.Name, b.Name) })
	for nodeIndex, injectionIndex := range orderFleet(t.scenario) {
		t.fleet = append(t.fleet, server{nodes[nodeIndex].Name, injections[injectionIndex], t.scenario.ComputeSegmentRate(injections[injectionIndex])})
	}
	return nil
}

// injectForSetUp makes uploads fast. Physical disks are not injected yet, because their number
// decides where files lie.
func (t *trial) injectForSetUp(ctx context.Context) error {
	if t.scenario.HasPhysicalDisks() {
		return t.injectServiceTimes(ctx, 0)
	}
	return t.injectServiceTimes(ctx, setupChannelFactor)
}

func (t *trial) injectServiceTimes(ctx context.Context, channelFactor int) error {
	if t.fleet == nil {
		if err := t.assignFleet(ctx); err != nil {
			return err
		}
	}
	if t.scenario.Cluster.NoInjection {
		return nil
	}
	// One factor for all nodes preserves the ratios of their rates.
	for _, server := range t.fleet {
		channelFactor = min(channelFactor, maxChannels/server.injection.Channels)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, server := range t.fleet {
		server.injection.Channels *= channelFactor
		group.Go(func() error { return t.client.SetInjection(ctx, server.name, server.injection) })
	}
	return group.Wait()
}

// listRecords returns the scenario's videos that the cluster has, by ID.
func (t *trial) listRecords(ctx context.Context) (map[string]api.Video, error) {
	records := map[string]api.Video{}
	for record, err := range t.client.ListVideos(ctx, client.ListOptions{Prefix: workload.GetIDPrefix(t.scenario)}) {
		if err != nil {
			return nil, fmt.Errorf("list the catalog: %w", err)
		}
		records[record.ID] = record
	}
	return records, nil
}

// setUp builds no replicas for one of several shards, because they depend on the whole catalog.
func (t *trial) setUp(ctx context.Context, shard workload.Shard) error {
	if err := t.uploadCatalog(ctx, shard); err != nil || shard.Count > 1 || !t.scenario.WaitForReplicas {
		return err
	}
	if t.scenario.HasReplicas() {
		if err := t.buildReplicas(ctx); err != nil {
			return err
		}
	}
	// Nodes that have been running know their disks. Those that do not read short windows at first.
	return t.measureDisks(ctx)
}

func (t *trial) uploadCatalog(ctx context.Context, shard workload.Shard) error {
	if shard.Index == 0 {
		if err := t.injectForSetUp(ctx); err != nil {
			return fmt.Errorf("inject service times: %w", err)
		}
	}
	records, err := t.listRecords(ctx)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(shard.SelectVideos(t.workload.Videos), func(video *workload.Video) bool { return records[video.ID].Size == video.Size() })
	if len(missing) == 0 {
		return nil
	}
	// The upload order must not reveal popularity. The longest videos go first, because one
	// upload's writes are sequential.
	rand.New(rand.NewPCG(t.scenario.Seed, 1)).Shuffle(len(missing), func(a, b int) { missing[a], missing[b] = missing[b], missing[a] })
	slices.SortStableFunc(missing, func(a, b *workload.Video) int { return b.SegmentCount - a.SegmentCount })

	for _, videos := range [][]*workload.Video{shard.SelectVideos(t.listCalibrationVideos()), missing} {
		if len(videos) == 0 {
			continue
		}
		if !(viewer.Clock{Origin: time.Now()}).SleepUntil(ctx, planDelay) {
			return ctx.Err()
		}
		t.logger.Info("uploading", "videos", len(videos))
		if err := t.uploadVideos(ctx, videos, shard.Count); err != nil {
			return err
		}
	}
	return nil
}

// listCalibrationVideos returns videos that give the estimators their first samples. Nobody watches them.
func (t *trial) listCalibrationVideos() []*workload.Video {
	if t.scenario.HasPhysicalDisks() {
		return nil
	}
	s := *t.scenario
	s.Catalog = scenario.Catalog{SegmentBytes: min(s.ComputeMeanSegmentBytes(), maxCalibrationSegmentBytes)}
	videos := make([]*workload.Video, len(t.fleet)*calibrationWrites/video.TotalFragments/scenario.CountSegments(calibrationLength))
	for index := range videos {
		videos[index] = workload.NewVideo(&s, fmt.Sprintf("calibration-%d", index), calibrationLength)
	}
	return videos
}

func uploadVideo(ctx context.Context, apiClient *client.Client, video *workload.Video) error {
	source, options := video.OpenSource(), client.UploadOptions{}
	if !video.IsLadder() {
		options.SegmentBytes = video.Renditions[0].SegmentBytes
	}
	if _, err := apiClient.Upload(ctx, video.ID, source, source.Size(), options); err != nil {
		return fmt.Errorf("upload %s: %w", video.ID, err)
	}
	return nil
}

// uploadVideos spreads the uploads over all gateways.
func (t *trial) uploadVideos(ctx context.Context, videos []*workload.Video, shardCount int) error {
	gateways := t.target.Gateways
	clients := make([]*client.Client, len(gateways))
	for index := range clients {
		var err error
		config := client.Config{Gateways: rotateGateways(gateways, index), Token: t.target.Token, RetryTimeout: uploadRetryTimeout, IdleTimeout: uploadRetryTimeout}
		if clients[index], err = client.New(config); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	if group.SetLimit(max(1, uploadsPerGateway*len(gateways)/shardCount)); t.local != nil || t.scenario.ComputeMeanSegmentBytes() > largeSegmentBytes {
		group.SetLimit(localUploads)
	}
	for index, video := range videos {
		group.Go(func() error { return uploadVideo(ctx, clients[index%len(clients)], video) })
	}
	return group.Wait()
}
