package faults_test

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// namespaceVariable passes the executable to the test's copy in a private network namespace.
const namespaceVariable = "FAULTS_NAMESPACE_EXECUTABLE"

// runInNetworkNamespace runs the calling test again in new network and mount namespaces, where packet
// filters and mounts affect nothing else. It returns false if this process cannot create them.
func runInNetworkNamespace(t *testing.T, executable string) bool {
	for _, program := range []string{"ip", "nft", "setpriv"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Logf("NO PARTITIONS in this run: %v", err)
			return false
		}
	}
	arguments := []string{"-test.v", "-test.run=^" + t.Name() + "$"}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", set.Name, set.Value))
		}
	})
	testcluster.ReservePorts(t) // Other test processes count the clusters by their ports, and cannot see those in the namespace.
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), namespaceVariable+"="+executable)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	err := command.Run()
	if errors.Is(err, syscall.EPERM) {
		t.Logf("NO PARTITIONS in this run: a network namespace needs root: %v", err)
		return false
	}
	require.NoError(t, err)
	return true
}

// groupScript runs each node under a group ID of its own, by which the packet filter knows who
// opened a connection. Its arguments are ROLE --name ROLE-INDEX ….
const groupScript = `#!/bin/sh
case $1 in metadata) base=1000;; controller) base=2000;; gateway) base=3000;; *) base=4000;; esac
exec setpriv --regid $((base + ${3##*-})) --clear-groups --pdeathsig keep '%s' "$@"
`

func getGroupID(process *localcluster.Process) int {
	index, _ := strconv.Atoi(strings.TrimPrefix(process.Name, string(process.Role)+"-"))
	return 1000*(1+slices.Index([]cluster.Role{cluster.RoleMetadata, cluster.RoleController, cluster.RoleGateway, cluster.RoleStorage}, process.Role)) + index
}

// prepareNamespace returns the executable with which to start the cluster.
func prepareNamespace(t *testing.T, executable string) string {
	require.NoError(t, runCommand("ip", "link", "set", "lo", "up"))
	script := filepath.Join(t.TempDir(), "vodstore")
	require.NoError(t, os.WriteFile(script, fmt.Appendf(nil, groupScript, executable), 0o700))
	return script
}

func runCommand(program string, arguments ...string) error {
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", program, arguments, err, output)
	}
	return nil
}

// network drops packets between nodes. Clients reach every node.
type network struct {
	mutex      sync.Mutex
	chainCount int
}

func newNetwork(t *testing.T, processes []*localcluster.Process) *network {
	rules := "table inet faults { chain label { type filter hook output priority 0;\n"
	for _, process := range processes {
		rules += fmt.Sprintf("ct state new meta skgid %[1]d ct mark set %[1]d\n", getGroupID(process))
	}
	require.NoError(t, runCommand("nft", rules+"}\n}"))
	return &network{}
}

// formatDropRule drops one direction ("original" or "reply") of the connections that clients open to servers.
func formatDropRule(clients, servers []*localcluster.Process, direction string) string {
	var groups, ports []string
	for _, process := range clients {
		groups = append(groups, strconv.Itoa(getGroupID(process)))
	}
	for _, process := range servers {
		address, _ := net.ResolveTCPAddr("tcp", process.Address)
		lastPort := address.Port
		if process.Role == cluster.RoleMetadata {
			lastPort += 2 * shardCount
		}
		ports = append(ports, fmt.Sprintf("%d-%d", address.Port, lastPort))
	}
	field := map[string]string{"original": "dport", "reply": "sport"}[direction]
	return fmt.Sprintf("ct direction %s ct mark { %s } tcp %s { %s } drop\n", direction, strings.Join(groups, ", "), field, strings.Join(ports, ", "))
}

// partitionShapes maps a name to the rules that separate side a from side b.
var partitionShapes = map[string]func(a, b []*localcluster.Process) string{
	"both-ways": func(a, b []*localcluster.Process) string {
		return formatDropRule(a, b, "original") + formatDropRule(a, b, "reply") + formatDropRule(b, a, "original") + formatDropRule(b, a, "reply")
	},
	"outgoing-packets": func(a, b []*localcluster.Process) string {
		return formatDropRule(a, b, "original") + formatDropRule(b, a, "reply")
	},
	"incoming-packets": func(a, b []*localcluster.Process) string {
		return formatDropRule(b, a, "original") + formatDropRule(a, b, "reply")
	},
	"outgoing-connections": func(a, b []*localcluster.Process) string { return formatDropRule(a, b, "original") },
	"incoming-connections": func(a, b []*localcluster.Process) string { return formatDropRule(b, a, "original") },
}

// addRules applies rules until heal is called.
func (n *network) addRules(rules string) (heal func() error, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.chainCount++
	chain := fmt.Sprintf("partition%d", n.chainCount)
	err = runCommand("nft", fmt.Sprintf("table inet faults { chain %s { type filter hook input priority 0;\n%s}\n}", chain, rules))
	return func() error {
		return runCommand("nft", fmt.Sprintf("flush chain inet faults %[1]s; delete chain inet faults %[1]s", chain))
	}, err
}
