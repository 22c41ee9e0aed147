package faults_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	viewCountInterval = 20 * time.Second
	// popularStartCount starts suffice for replicas on flash (docs/design.md).
	popularStartCount = 16
	replicaTimeout    = 10 * time.Second
)

func isReplicaKey(key string) bool {
	return strings.Contains(key, fmt.Sprintf("-%d-", video.ReplicaFragment)) && !strings.HasSuffix(key, ".tmp")
}

// listReplicaFiles returns the paths of the read replicas on all nodes.
func (i *injector) listReplicaFiles() map[storedFile]string {
	files := map[storedFile]string{}
	for _, name := range i.cluster.ListNames(cluster.RoleStorage) {
		for key, path := range listCopyFiles(i.cluster.GetProcess(name)) {
			if isReplicaKey(key) {
				files[storedFile{name, key}] = path
			}
		}
	}
	return files
}

// corruptReplicas damages read replicas and flash on all nodes at once. They never count for
// durability, so it claims no node, and comes on top of the 4 impaired ones.
func corruptReplicas(n *injection) error {
	kind, share := chooseOne(n.random, slices.Sorted(maps.Keys(corruptions))), chooseOne(n.random, []float64{0.3, 1})
	n.Kind += " " + kind
	n.mountMutex.RLock()
	defer n.mountMutex.RUnlock()
	files := n.listReplicaFiles()
	paths := slices.Sorted(maps.Values(files))
	for file, path := range files {
		if n.random.Float64() >= share {
			continue
		}
		if n.damagedFiles.Store(file, nil); corruptFile(n.random, kind, path, chooseOne(n.random, paths)) && !slices.Contains(n.Targets, file.node) {
			n.Targets = append(n.Targets, file.node)
			corruptFlash(n.random, kind, n.cluster.GetProcess(file.node))
		}
	}
	return nil
}

// loadViewCounts keeps the popular videos on top and reorders the others, so that replicas are
// displaced while they are read.
func (w *workload) loadViewCounts(ctx context.Context, random *rand.Rand) {
	counts := api.ViewCounts{PeriodSeconds: (7 * 24 * time.Hour).Seconds()}
	for index := range w.archiveCount.Load() {
		views := 1 << random.IntN(8)
		if index < popularCount {
			views = 1000
		}
		counts.Views = append(counts.Views, api.VideoViews{ID: w.getArchiveID(index), Views: float64(views)})
	}
	_ = w.admin.LoadViewCounts(ctx, counts) // A lost request only means fewer changes.
}

// makePopular starts a video often, and waits a limited time for a replica of all of it.
func (w *workload) makePopular(ctx context.Context, random *rand.Rand, id string) {
	for range popularStartCount {
		w.openStream(ctx, chooseOne(random, w.gateways), id)
	}
	for deadline := time.Now().Add(replicaTimeout); time.Now().Before(deadline) && wait.Sleep(ctx, time.Second); {
		if record := w.lookUp(chooseOne(random, w.gateways), id); record != nil && record.ReplicaBytes >= record.Size {
			return
		}
	}
}
