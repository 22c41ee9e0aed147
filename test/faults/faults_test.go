// Package faults_test records what clients send and receive while nodes fail, and checks the
// record against docs/guarantees.md.
package faults_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the faults and the requests")
	duration        = flag.Duration("duration", 30*time.Second, "how long clients run and faults are injected")
	isLong          = flag.Bool("long", false, "run for 30 minutes and require 1,000 faults")
	isSaturated     = flag.Bool("saturate", false, "inject service times at which 100 clients overload the storage nodes, and accept confirmed refusals of uploads")
	clientCount     = flag.Int("clients", 16, "number of concurrent clients")
	clientPause     = flag.Duration("client-pause", 150*time.Millisecond, "mean pause between the actions of a client")
	executableFlag  = flag.String("executable", "", "vodstore binary to test (default: built from this tree)")
	outputDirectory = flag.String("output", "", "directory that keeps history.jsonl, faults.jsonl, the media files and the cluster's files")
	gatewayList     = flag.String("gateways", "", "comma-separated gateway URLs for TestExternalCluster; the token is $VODSTORE_TOKEN")
)

const (
	// 12 storage nodes accept uploads while 4 are impaired, 1 is draining and 1 has just been undrained.
	storageNodeCount = 18
	shardCount       = 2
	repairDelay      = 3 * time.Second
	moveGrace        = time.Second
	longDuration     = 30 * time.Minute
	longFaultCount   = 1000
	historyFile      = "history.jsonl"
	faultsFile       = "faults.jsonl"
)

func newRandom(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewPCG(*seed, xxh3.HashString(purpose)+uint64(index)))
}

// runWithPartitions calls run in a child process with its own network namespace, where that is possible.
func runWithPartitions(t *testing.T, run func(executable, directory string)) {
	executable, isInNamespace := os.LookupEnv(namespaceVariable)
	if isInNamespace {
		executable = prepareNamespace(t, executable)
	} else {
		if executable = *executableFlag; executable == "" {
			executable = testcluster.BuildExecutable(t)
		}
		if runInNetworkNamespace(t, executable) {
			return
		}
	}
	directory := cmp.Or(*outputDirectory, t.TempDir())
	loadMediaFiles(t, directory)
	t.Setenv("VODSTORE_MEMORY_BYTES", gatewayMemory)
	run(executable, directory)
}

// TestLocalCluster injects faults into a cluster of 26 processes on this machine.
func TestLocalCluster(t *testing.T) {
	runWithPartitions(t, func(executable, directory string) {
		t.Setenv("VODSTORE_TRASH_RETENTION", "0s") // Deletes and expiry free space during the faults.
		started := startCluster(t, executable, directory)
		faulty := newInjector(t, started, listServiceTimes(), moveToLoopDevices(t, started))
		clients := newWorkload(t, faulty.cluster.Gateways, faulty.cluster.Token, faulty.authorities)
		if *isLong {
			*duration = longDuration
		}
		clientContext, stopClients := context.WithCancel(t.Context())
		defer stopClients()
		var group sync.WaitGroup
		group.Go(func() { clients.run(clientContext) })
		var followed []followedLog
		group.Go(func() { followed = clients.followChangeLog(clientContext) })
		cutPower := func(index int) {
			(&injection{injector: faulty, role: "cluster", random: newRandom("power-loss", index)}).inject(faultType{"power-loss", cutPowerOfAll})
		}
		// The first power loss hits a new cluster, and the last one all that the run has stored.
		time.Sleep(time.Second)
		cutPower(0)
		faultContext, stopFaults := context.WithTimeout(t.Context(), *duration)
		defer stopFaults()
		group.Go(func() { faulty.requireCounters(faultContext, "forwarded_requests") })
		faulty.run(faultContext, 0)
		cutPower(1)
		stopClients()
		group.Wait()
		checkFollowedLogs(t, followed, clients.history.list(), faulty.faults.list())
		if faults := checkLocalRun(t, faulty, clients, directory); *isLong {
			assert.GreaterOrEqual(t, len(faults), longFaultCount)
		}
	})
}

// checkLocalRun checks the final state and the history, and returns the faults.
func checkLocalRun(t *testing.T, faulty *injector, clients *workload, directory string) []fault {
	assert.Empty(t, faulty.cluster.DescribeExits())
	faulty.checkFiles()
	clients.checkRedundancy(t)
	clients.checkCollection(t)
	faulty.checkDescriptorsAreClosed()
	history, faults := clients.history.list(), slices.Concat(faulty.faults.list(), faulty.cpuShortages.list())
	writeLines(t, filepath.Join(directory, historyFile), history)
	writeLines(t, filepath.Join(directory, faultsFile), faults)
	reportResult(t, history, faults)
	return faulty.faults.list()
}

func startCluster(t *testing.T, executable, directory string) *testcluster.Cluster {
	return testcluster.Start(t, localcluster.Config{
		Executable: executable, Directory: filepath.Join(directory, "cluster"),
		StorageNodes: storageNodeCount, Gateways: 3, ShardCount: shardCount, CacheBytes: 1 << 20, AllowInjection: true,
		ExtraFlags: map[cluster.Role][]string{
			cluster.RoleController: {"--repair-delay", repairDelay.String(), "--move-grace", moveGrace.String(), "--extra-copy-fraction", "0.5"},
			cluster.RoleGateway:    {"--stream-lifetime", streamLifetime.String()},
			cluster.RoleMetadata:   {"--compaction-interval", "20s"},
		},
	})
}

func newInjector(t *testing.T, started *testcluster.Cluster, serviceTimes []api.Injection, hasLoopDevices bool) *injector {
	identity, err := credentials.Load(started.CredentialsDirectory)
	require.NoError(t, err)
	store, err := catalog.Open(identity)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	nodeClient := control.NewHTTPClient(identity.NewTLSConfig())
	authorities := varyGateways(t, started, nodeClient)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}
	admin, err := client.New(client.Config{Gateways: started.Gateways, Token: started.Token, HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	for index, name := range started.ListNames(cluster.RoleStorage) {
		require.NoError(t, admin.SetInjection(t.Context(), name, serviceTimes[index%len(serviceTimes)]))
	}
	faulty := &injector{
		t: t, cluster: started.Cluster, catalog: store, admin: admin, authorities: authorities,
		nodeClient: nodeClient, serviceTimes: serviceTimes, isBusy: map[*localcluster.Process]bool{}, hasLoopDevices: hasLoopDevices,
	}
	go faulty.recordCPUShortages(t.Context())
	if os.Getenv(namespaceVariable) != "" {
		faulty.network = newNetwork(t, started.Processes)
	}
	return faulty
}

// varyGateways makes the second gateway read without encryption, so that storage nodes use sendfile,
// and the third serve HTTPS and HTTP/2. It returns the latter's certificate.
func varyGateways(t *testing.T, started *testcluster.Cluster, nodeClient *http.Client) *x509.CertPool {
	server := httptest.NewTLSServer(nil) // Its certificate is valid for 127.0.0.1.
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(started.Directory, "https.pem")
	require.NoError(t, os.WriteFile(path, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	for name, flags := range map[string][]string{"gateway-1": {"--plaintext-reads"}, "gateway-2": {"--tls-certificate", path, "--tls-key", path}} {
		process := started.GetProcess(name)
		process.Arguments = append(process.Arguments, flags...)
		require.NoError(t, started.Restart(name))
		require.NoError(t, waitUntilReady(nodeClient, process))
	}
	started.Gateways[2] = strings.Replace(started.Gateways[2], "http:", "https:", 1)
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	return authorities
}

// TestExternalCluster runs the clients against an otherwise idle cluster into which something else
// injects faults. They must end within -duration.
func TestExternalCluster(t *testing.T) {
	if *gatewayList == "" {
		t.Skip("-gateways is not set")
	}
	require.NotEmpty(t, *outputDirectory, "-output")
	loadMediaFiles(t, *outputDirectory)
	clients := newWorkload(t, strings.Split(*gatewayList, ","), os.Getenv("VODSTORE_TOKEN"), nil)
	ctx, cancel := context.WithTimeout(t.Context(), *duration)
	defer cancel()
	var editors sync.WaitGroup
	editors.Go(func() { clients.runEditors(ctx, t) })
	clients.run(ctx)
	editors.Wait()
	clients.checkRedundancy(t)
	clients.checkCollection(t)
	history := clients.history.list()
	writeLines(t, filepath.Join(*outputDirectory, historyFile), history)
	t.Logf("to check availability too, list the faults in %s and run TestRecordedHistory", filepath.Join(*outputDirectory, faultsFile))
	reportResult(t, history, []fault{{Kind: "unknown", End: getTime(), Excuses: []string{everyGateway}}})
}

// TestRecordedHistory checks the files of an earlier run.
func TestRecordedHistory(t *testing.T) {
	if _, err := os.Stat(filepath.Join(*outputDirectory, faultsFile)); err != nil {
		t.Skipf("-output has no %s", faultsFile)
	}
	loadMediaFiles(t, *outputDirectory)
	reportResult(t, readLines[operation](t, filepath.Join(*outputDirectory, historyFile)), readLines[fault](t, filepath.Join(*outputDirectory, faultsFile)))
}

func reportResult(t *testing.T, history []operation, faults []fault) {
	faultCounts, successCounts, failureCounts := map[string]int{}, map[operationKind]int{}, map[string]int{}
	for _, injected := range faults {
		words := strings.Fields(injected.Kind)
		faultCounts[strings.Join(words[:min(2, len(words))], " ")]++
	}
	extraCopyCount := 0
	for _, past := range history {
		if past.isSuccess() {
			successCounts[past.Kind]++
		} else {
			failureCounts[fmt.Sprint(past.Kind, " ", past.Status)]++
			if strings.Contains(past.Error, "write backlog") {
				failureCounts["upload refused for backlog"]++
			}
		}
		for _, record := range past.Records {
			extraCopyCount = max(extraCopyCount, record.ExtraCopies)
		}
	}
	t.Logf("seed %d, %d faults: %v", *seed, len(faults)-faultCounts[cpuShortageKind], faultCounts)
	t.Logf("%d requests; successful: %v; others by status: %v; most extra copies of a video: %d", len(history), successCounts, failureCounts, extraCopyCount)
	for _, kind := range []operationKind{kindUpload, kindDelete, kindLookup, kindList, kindDownload, kindStart, kindPlaylist, kindSegment, kindResumable} {
		assert.Positive(t, successCounts[kind], "successful requests of kind %s", kind)
	}
	stallRatio, watchTime := (&checker{history: history, faults: faults}).computeStallRatio()
	t.Logf("stall ratio %.5f in %s of playback", stallRatio, watchTime)
	violations := checkHistory(history, faults, *isSaturated)
	for _, broken := range slices.Sorted(maps.Keys(violations)) {
		descriptions, report := violations[broken], t.Errorf
		if strings.HasPrefix(string(broken), knownIssuePrefix) {
			report = t.Logf
		}
		report("%s, %d times:\n%s", broken, len(descriptions), strings.Join(descriptions[:min(len(descriptions), 100)], "\n"))
	}
}
