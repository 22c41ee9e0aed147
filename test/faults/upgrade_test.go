package faults_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"maps"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var (
	oldExecutable = flag.String("old-executable", "", "vodstore binary of the previous release, for TestUpgrade and TestOldData")
	upgradeOrder  = []cluster.Role{cluster.RoleMetadata, cluster.RoleController, cluster.RoleStorage, cluster.RoleGateway}
)

// TestUpgrade replaces the executable of a cluster that the previous release has filled, while the clients run.
func TestUpgrade(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("-old-executable is not set")
	}
	executable := testcluster.BuildExecutable(t)
	upgrade := func(n *injection, processes []*localcluster.Process) error {
		return n.restart(processes, func() error {
			for _, process := range processes {
				process.Arguments[0] = executable
			}
			return nil
		})
	}
	// This follows docs/operations.md.
	t.Run("rolling", func(t *testing.T) {
		runUpgrade(t, func(faulty *injector) {
			for _, role := range upgradeOrder {
				for range faulty.cluster.ListNames(role) {
					(&injection{injector: faulty, role: role}).inject(faultType{"upgrade", func(n *injection) error {
						process := n.cluster.Processes[slices.IndexFunc(n.cluster.Processes, func(process *localcluster.Process) bool {
							return process.Role == role && process.Arguments[0] != executable
						})]
						n.addTarget(process)
						n.cluster.Terminate(process.Name)
						return upgrade(n, n.claimed)
					}})
				}
			}
		})
	})
	t.Run("after-crash", func(t *testing.T) {
		runUpgrade(t, func(faulty *injector) {
			(&injection{injector: faulty, role: "cluster", random: newRandom("upgrade", 0)}).inject(faultType{"upgrade", func(n *injection) error {
				n.Excuses = []string{everyGateway}
				for _, role := range upgradeOrder {
					n.claim(role, math.MaxInt)
				}
				return upgrade(n, n.claimed)
			}})
		})
	})
}

func runUpgrade(t *testing.T, upgrade func(*injector)) {
	directory := filepath.Join(cmp.Or(*outputDirectory, t.TempDir()), t.Name())
	loadMediaFiles(t, directory)
	faulty := newInjector(t, startCluster(t, *oldExecutable, directory), hardDisks, false)
	clients := newWorkload(t, faulty.cluster.Gateways, faulty.cluster.Token, faulty.authorities)
	records := map[string]*api.Video{}
	for name, file := range mediaFiles {
		records[name] = clients.upload(clients.gateways[0], clients.newID(name), getMediaContent(name))
		require.NotNil(t, records[name], name)
		file.oldResources = clients.readResources(t, records[name], file)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { clients.run(ctx) })
	group.Go(func() { clients.runTrackEditors(ctx, t) })
	group.Go(func() { faulty.requireCounters(ctx, "replica_objects", "forwarded_requests") })
	time.Sleep(*duration)
	upgrade(faulty)
	assert.Eventually(t, func() bool {
		return slices.ContainsFunc(faulty.cluster.ListNames(cluster.RoleGateway), func(name string) bool {
			return faulty.readCounters(faulty.cluster.GetProcess(name))["replica_objects"] > 0
		})
	}, recoveryTimeout, time.Second, "no gateway has read a replica")
	time.Sleep(*duration / 2)
	cancel()
	group.Wait()
	for name, file := range mediaFiles {
		assert.True(t, maps.EqualFunc(file.oldResources, clients.readResources(t, records[name], file), bytes.Equal), "the responses for %s have changed", name)
	}
	checkLocalRun(t, faulty, clients, directory)
}

func (w *workload) readResources(t *testing.T, record *api.Video, file *mediaFile) map[string][]byte {
	started := w.startStream(w.gateways[0], record)
	require.NotNil(t, started, record.ID)
	resources := map[string][]byte{}
	for resource := range file.resources {
		next := operation{Kind: kindSegment, ID: record.ID, Gateway: w.gateways[0], Version: record.Version, Resource: resource}
		require.Empty(t, w.send(next, http.MethodGet, started.formatPath(resource), nil, func(result *operation, header http.Header, body []byte) {
			hashBody(result, header, body)
			resources[resource] = body
		}).Error)
	}
	return resources
}
