package faults_test

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// counterPatterns capture a name and a value.
var counterPatterns = map[cluster.Role]*regexp.Regexp{
	cluster.RoleController: regexp.MustCompile(`copies_total\{purpose="(\w+)",result="committed"\} (\d\S*)\n`),
	cluster.RoleGateway:    regexp.MustCompile(`(spilled_responses|forwarded_requests|forwarding_fallbacks|replica_objects|corrupt_copies)_total (\d\S*)\n`),
	cluster.RoleStorage:    regexp.MustCompile(`(window_bytes|flash_read_bytes)\w* (\d\S*)\n`),
}

// requireCounters sums the increases of the nodes' counters until ctx ends, which shows what the run
// exercised. Each of requiredNames must have increased.
func (i *injector) requireCounters(ctx context.Context, requiredNames ...string) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	totals := map[string]int{}
	for _, process := range i.cluster.Processes {
		if counterPatterns[process.Role] != nil {
			group.Go(func() {
				previous := map[string]int{}
				wait.Repeat(ctx, time.Second, func() {
					current := i.readCounters(process)
					mutex.Lock()
					defer mutex.Unlock()
					for name, value := range current {
						totals[name], previous[name] = totals[name]+max(0, value-previous[name]), value
					}
				})
			})
		}
	}
	group.Wait()
	i.t.Logf("counters, and committed copies by purpose, at least: %v", totals)
	for _, name := range requiredNames {
		assert.Positive(i.t, totals[name], "increase of the counter %s", name)
	}
}

// readCounters returns no value for a node that does not answer.
func (i *injector) readCounters(process *localcluster.Process) map[string]int {
	values := map[string]int{}
	for _, match := range counterPatterns[process.Role].FindAllStringSubmatch(i.readMetrics(process, time.Second), -1) {
		value, _ := strconv.ParseFloat(match[2], 64)
		values[match[1]] = int(value)
	}
	return values
}

// readMetrics returns the text that arrives within timeout, which may be partial or empty.
func (i *injector) readMetrics(process *localcluster.Process, timeout time.Duration) string {
	response, err := (&http.Client{Transport: i.nodeClient.Transport, Timeout: timeout}).Get("https://" + process.Address + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // The patterns match only whole lines.
	return string(text)
}
