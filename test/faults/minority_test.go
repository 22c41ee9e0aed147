package faults_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// minorityFaults make gateways read from a single member or from their own cache. Writes continue elsewhere during the partitions.
var minorityFaults = []faultType{{"minority-partition", partitionMinority}, {"lagging-survivor", leaveLaggingMember}, {"no-member", partitionFromMembers}}

const minorityDuration = 5 * time.Second

// partitionFromMembers cuts a gateway and minorityCount members off from the other members.
func (n *injection) partitionFromMembers(minorityCount int) error {
	gateways, members := n.claim(cluster.RoleGateway, 1), n.claim(cluster.RoleMetadata, 3)
	if n.network == nil {
		return nil
	}
	heal, err := n.network.addRules(partitionShapes["both-ways"](slices.Concat(gateways, members[:minorityCount]), members[minorityCount:]))
	if err != nil {
		return err
	}
	wait.Sleep(n.ctx, minorityDuration)
	return heal()
}

func partitionMinority(n *injection) error    { return n.partitionFromMembers(1) }
func partitionFromMembers(n *injection) error { return n.partitionFromMembers(0) }

// leaveLaggingMember ends the majority after one member has missed writes. A gateway restarts meanwhile.
func leaveLaggingMember(n *injection) error {
	members := n.claim(cluster.RoleMetadata, 3)
	heal := func() error { return nil }
	if n.Excuses = []string{everyGateway}; n.network != nil {
		var err error
		if heal, err = n.network.addRules(partitionShapes["both-ways"](members[:1], members[1:])); err != nil {
			return err
		}
	}
	wait.Sleep(n.ctx, 2*time.Second)
	restarted := slices.Concat(members[1:], n.claim(cluster.RoleGateway, 1))
	for _, process := range restarted {
		n.cluster.Kill(process.Name)
	}
	err := errors.Join(heal(), n.cluster.Restart(restarted[2].Name))
	wait.Sleep(n.ctx, minorityDuration)
	return errors.Join(err, n.restartProcesses(members[1:]))
}

func (n *injection) restartProcesses(processes []*localcluster.Process) (err error) {
	for _, process := range processes {
		err = errors.Join(err, n.cluster.Restart(process.Name))
	}
	return err
}

// TestMinorityReads checks that starts and lookups stay linearizable while gateways answer them without a majority.
func TestMinorityReads(t *testing.T) {
	runWithPartitions(t, func(executable, directory string) {
		faulty := newInjector(t, startCluster(t, executable, directory), listServiceTimes(), false)
		clients := newWorkload(t, faulty.cluster.Gateways, faulty.cluster.Token, faulty.authorities)
		clientContext, stopClients := context.WithCancel(t.Context())
		defer stopClients()
		var group sync.WaitGroup
		group.Go(func() { clients.run(clientContext) })
		for index, startedAt := 0, time.Now(); index < len(minorityFaults) || time.Since(startedAt) < *duration-minorityDuration; index++ {
			next := &injection{injector: faulty, ctx: t.Context(), role: cluster.RoleMetadata, random: newRandom("minority", index)}
			if !next.inject(minorityFaults[index%len(minorityFaults)]) {
				break
			}
		}
		stopClients()
		group.Wait()
		history, faults := clients.history.list(), slices.Concat(faulty.faults.list(), faulty.cpuShortages.list())
		assert.Empty(t, faulty.cluster.DescribeExits())
		reportResult(t, history, faults)
		startCount := 0
		for _, injected := range faulty.faults.list() {
			count := countStartsWithoutMajority(history, &injected)
			t.Logf("%s: %d starts succeeded without a majority", injected.Kind, count)
			startCount += count
		}
		assert.Positive(t, startCount)
	})
}

// countStartsWithoutMajority counts those that lie within the part of injected in which their gateway certainly had none.
func countStartsWithoutMajority(history []operation, injected *fault) (count int) {
	start, end := injected.Start+int64(time.Second), injected.Start+int64(minorityDuration)
	if injected.Excuses[0] == everyGateway {
		start, end = start+int64(2*time.Second), end+int64(2*time.Second)
	}
	for _, request := range history {
		if request.Kind == kindStart && request.Status == http.StatusOK && request.Call > start && request.Return < end && injected.excuses(&request) {
			count++
		}
	}
	return count
}
