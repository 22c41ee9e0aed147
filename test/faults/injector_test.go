package faults_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	// recoveryTimeout bounds a restart, a repair or a drain, which other faults may delay.
	recoveryTimeout = 3 * time.Minute
	// A node that answers again counts as impaired for settleTime, in which its peers reconnect.
	settleTime = 2 * time.Second
)

// injector applies faults to a local cluster. Each worker applies one fault at a time and waits until
// its targets have recovered, so the number of workers bounds the number of impaired nodes.
type injector struct {
	t            *testing.T
	cluster      *localcluster.Cluster
	network      *network // nil without a network namespace
	catalog      *catalog.Catalog
	nodeClient   *http.Client
	admin        *client.Client
	authorities  *x509.CertPool // of the HTTPS gateway
	serviceTimes []api.Injection
	faults       recorder[fault]
	cpuShortages recorder[fault]
	// hasLoopDevices means that each node has its own file system. mountMutex is write-locked while one is unmounted.
	hasLoopDevices bool
	mountMutex     sync.RWMutex
	// damagedFiles is the set of storedFile that a fault may have removed.
	damagedFiles sync.Map
	failedDisks  sync.Map // the set of node names whose data directory is removed

	mutex  sync.Mutex
	isBusy map[*localcluster.Process]bool
}

// faultType is one kind of fault. apply returns once the fault has been undone.
type faultType struct {
	name  string
	apply func(*injection) error
}

// injection is one fault in progress.
type injection struct {
	*injector
	fault
	ctx     context.Context // ends with the run; recovery continues after it
	random  *rand.Rand
	role    cluster.Role
	claimed []*localcluster.Process
}

func (i *injector) run(ctx context.Context, round int) {
	var group sync.WaitGroup
	startWorkers := func(name string, role cluster.Role, workerCount int, maxPause time.Duration, types []faultType) {
		for index := range workerCount {
			group.Go(func() { i.runWorker(ctx, newRandom(name, round*workerCount+index), role, maxPause, types) })
		}
	}
	startWorkers("storage", cluster.RoleStorage, video.ParityFragments, 200*time.Millisecond, storageFaults)
	startWorkers("metadata", cluster.RoleMetadata, 1, 2*time.Second, metadataFaults)
	startWorkers("gateway", cluster.RoleGateway, 1, 3*time.Second, slices.Concat(processFaults, powerFaults))
	startWorkers("controller", cluster.RoleController, 2, 10*time.Second, processFaults)
	startWorkers("operator", cluster.RoleStorage, 1, 3*time.Second, operatorFaults)
	startWorkers("replicas", "replicas", 1, 30*time.Second, []faultType{{"corrupt", corruptReplicas}})
	startWorkers("files", "files", 1, 10*time.Second, []faultType{{"exchange-inodes", syncAfterFault(exchangeInodes)}, {"empty-flash", emptyFlash}})
	group.Go(func() { i.watchFiles(ctx) })
	group.Wait()
}

func (i *injector) runWorker(ctx context.Context, random *rand.Rand, role cluster.Role, maxPause time.Duration, types []faultType) {
	for {
		for _, index := range random.Perm(len(types)) {
			if wait.Sleep(ctx, drawDuration(random, 0, maxPause)); ctx.Err() != nil {
				return
			}
			next := &injection{injector: i, ctx: ctx, random: rand.New(rand.NewPCG(random.Uint64(), 0)), role: role}
			if !next.inject(types[index]) {
				return
			}
		}
	}
}

// inject returns false if the cluster has not recovered, so the worker must apply no further fault.
func (n *injection) inject(kind faultType) bool {
	n.Kind, n.Start = string(n.role)+" "+kind.name, getTime()
	err := kind.apply(n)
	if err == nil {
		err = waitUntilReady(n.nodeClient, n.claimed...)
	}
	time.Sleep(settleTime)
	if n.End = getTime(); err != nil {
		n.t.Errorf("%s to %s: %s %v: %v", formatTime(n.Start), formatTime(n.End), n.Kind, n.Targets, err)
	}
	if len(n.Targets) > 0 {
		n.faults.add(n.fault)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, process := range n.claimed {
		n.isBusy[process] = false
	}
	return err == nil
}

// claim returns up to count random processes of role that no other fault is using.
func (n *injection) claim(role cluster.Role, count int) (processes []*localcluster.Process) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, index := range n.random.Perm(len(n.cluster.Processes)) {
		process := n.cluster.Processes[index]
		if process.Role != role || n.isBusy[process] || len(processes) == count {
			continue
		}
		if !process.IsRunning() {
			n.t.Errorf("%s has exited by itself; see %s", process.Name, n.cluster.GetLogPath(process.Name))
		}
		n.isBusy[process] = true
		n.addTarget(process)
		processes = append(processes, process)
	}
	return processes
}

func (n *injection) addTarget(process *localcluster.Process) {
	n.claimed, n.Targets = append(n.claimed, process), append(n.Targets, process.Name)
	if process.Role == cluster.RoleGateway {
		n.Excuses = append(n.Excuses, n.cluster.Gateways[slices.Index(n.cluster.ListNames(process.Role), process.Name)])
	}
}

// waitUntil calls check until it returns nil, for at most timeout.
func waitUntil(timeout time.Duration, check func(context.Context) error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(250 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
		err := check(ctx)
		cancel()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %s: %w", timeout, err)
		}
	}
}

func waitUntilReady(nodeClient *http.Client, processes ...*localcluster.Process) error {
	return waitUntil(recoveryTimeout, func(ctx context.Context) error {
		for _, process := range processes {
			if !control.IsReady(ctx, nodeClient, process.Address) {
				return fmt.Errorf("%s is not ready", process.Name)
			}
		}
		return nil
	})
}

// hold lets the fault last. One in four outlasts the repair delay.
func (n *injection) hold() {
	if n.random.IntN(4) == 0 {
		wait.Sleep(n.ctx, drawDuration(n.random, repairDelay, 3*repairDelay))
	} else {
		wait.Sleep(n.ctx, drawDuration(n.random, 0, 3*time.Second))
	}
}
