package bench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	prometheusmodel "github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

const (
	maxSampleCount     = 600
	processSampleCount = 24
	sampleTimeout      = 2 * time.Second
)

// computeIncrease returns the growth of a counter that restarts from zero with its process.
func computeIncrease[T int64 | uint64 | float64](previous, current T) T {
	if current < previous {
		return current
	}
	return current - previous
}

// sampleCluster polls the nodes and the status until the measurement ends. A failed poll, as
// during a controller failover, leaves a gap.
func (t *trial) sampleCluster(ctx context.Context) {
	s := t.scenario
	interval := max(time.Second, s.Duration/maxSampleCount, time.Duration(len(t.fleet))*5*time.Millisecond)
	var total report.Sample
	var previousStatus api.Status
	// Until the end, the rates in measured hold sums over the measurement.
	latest, measured := map[string]api.Node{}, map[string]report.Server{}
	var firstSeconds, lastSeconds float64
	for at := -s.Warmup.Truncate(interval); at <= s.Duration && t.clock.SleepUntil(ctx, at); at += interval {
		pollContext, cancel := context.WithTimeout(ctx, max(interval, sampleTimeout))
		nodes, nodesErr := t.client.ListNodes(pollContext)
		status, statusErr := t.client.GetStatus(pollContext)
		cancel()
		if nodesErr != nil || statusErr != nil {
			continue
		}
		total.Seconds, total.BackgroundRate, total.MaxQueueLength, total.Utilization = t.clock.Now().Seconds(), 0, 0, 0
		total.Shedding, total.AdmissionUsage = status.Shedding, status.Playback.AdmissionUsage
		intervalSeconds := total.Seconds - lastSeconds
		if lastSeconds = total.Seconds; at <= 0 {
			firstSeconds = total.Seconds
		}
		for _, node := range nodes {
			if node.FragmentReads == 0 || node.State == api.NodeDown {
				continue
			}
			previous := latest[node.Name]
			readCount := computeIncrease(previous.FragmentReads, node.FragmentReads)
			latest[node.Name] = node
			total.FragmentReads += readCount
			total.BackgroundRate += node.BackgroundRate
			total.MaxQueueLength = max(total.MaxQueueLength, node.QueueLength)
			total.Utilization += node.Utilization / float64(len(t.fleet))
			if sums := measured[node.Name]; at > 0 {
				sums.ReadsPerSecond += float64(readCount)
				sums.DiskOperationsPerSecond += float64(computeIncrease(previous.DiskOperations, node.DiskOperations))
				sums.DiskBytesPerSecond += float64(computeIncrease(previous.DiskReadBytes, node.DiskReadBytes))
				sums.ServedBytes += computeIncrease(previous.ServedBytes, node.ServedBytes)
				sums.ServedFlashBytes += computeIncrease(previous.ServedFlashBytes, node.ServedFlashBytes)
				sums.ServedCacheBytes += computeIncrease(previous.ServedCacheBytes, node.ServedCacheBytes)
				sums.Utilization += node.Utilization * intervalSeconds
				measured[node.Name] = sums
			}
		}
		total.Moves += computeIncrease(previousStatus.Moves.Completed, status.Moves.Completed)
		total.Repairs += computeIncrease(previousStatus.Repairs.Completed, status.Repairs.Completed)
		total.PendingCopies = status.Moves.Pending + status.Moves.Running + status.Repairs.Pending + status.Repairs.Running
		total.StoredBytes, total.ReplicaBytes, previousStatus = status.Storage.UsedBytes, status.Replicas.Bytes, *status
		t.observe(func(observed *report.Cluster) { observed.Samples = append(observed.Samples, total) })
	}
	t.observe(func(observed *report.Cluster) {
		for _, server := range t.fleet {
			sums, seconds := measured[server.name], max(1, lastSeconds-firstSeconds)
			observed.Servers = append(observed.Servers, report.Server{
				Name: server.name, Injected: server.injection, Estimated: latest[server.name].ServiceModel,
				ReadsPerSecond: sums.ReadsPerSecond / seconds, Utilization: sums.Utilization / seconds,
				DiskOperationsPerSecond: sums.DiskOperationsPerSecond / seconds, DiskBytesPerSecond: sums.DiskBytesPerSecond / seconds,
				ServedBytes: sums.ServedBytes, ServedFlashBytes: sums.ServedFlashBytes, ServedCacheBytes: sums.ServedCacheBytes,
			})
		}
	})
}

// scrapeCounters returns a gateway's own Prometheus counters, by name and label values.
func (t *trial) scrapeCounters(ctx context.Context, gateway string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(gateway, "/")+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+t.target.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prometheusmodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	counters := map[string]float64{}
	for familyName, family := range families {
		name, isOwn := strings.CutPrefix(familyName, "vodstore_")
		for _, metric := range family.GetMetric() {
			if isOwn && metric.GetCounter() != nil {
				key := strings.TrimSuffix(name, "_total")
				for _, label := range metric.GetLabel() {
					key = fmt.Sprintf("%s:%s", key, label.GetValue())
				}
				counters[key] = metric.GetCounter().GetValue()
			}
		}
	}
	return counters, err
}

// measureGatewayCounters sums the counters' growth over the gateways that answer at both ends of
// the measurement.
func (t *trial) measureGatewayCounters(ctx context.Context) {
	before, totals := map[string]map[string]float64{}, map[string]float64{}
	t.clock.SleepUntil(ctx, 0)
	for _, gateway := range t.target.Gateways {
		before[gateway], _ = t.scrapeCounters(ctx, gateway)
	}
	t.clock.SleepUntil(ctx, t.scenario.Duration)
	for _, gateway := range t.target.Gateways {
		if after, err := t.scrapeCounters(ctx, gateway); err == nil && before[gateway] != nil {
			for name, value := range after {
				totals[name] += computeIncrease(before[gateway][name], value)
			}
		}
	}
	t.observe(func(observed *report.Cluster) { observed.GatewayCounters = totals })
}

// sampleProcesses records the CPU time and the resident memory of this process and of a local cluster's.
func (t *trial) sampleProcesses(ctx context.Context) {
	processes := []report.Process{{Name: "bench", Role: "bench"}}
	getProcessIDs := []func() int{os.Getpid}
	if t.local != nil {
		for _, process := range t.local.Processes {
			processes = append(processes, report.Process{Name: process.Name, Role: string(process.Role)})
			getProcessIDs = append(getProcessIDs, func() int {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				return process.PID
			})
		}
	}
	previousCPU := make([]float64, len(processes))
	sampleCount := min(processSampleCount, max(1, scenario.CountSegments(t.scenario.Duration)))
	for step := 0; step <= sampleCount && t.clock.SleepUntil(ctx, t.scenario.Duration*time.Duration(step)/time.Duration(sampleCount)); step++ {
		for index := range processes {
			var stat procfs.ProcStat
			process, err := procfs.NewProc(getProcessIDs[index]())
			if err == nil {
				stat, _ = process.Stat() // A process that has exited reads as zero.
			}
			if step > 0 {
				processes[index].CPUSeconds += computeIncrease(previousCPU[index], stat.CPUTime())
			}
			previousCPU[index] = stat.CPUTime()
			processes[index].ResidentMiB = append(processes[index].ResidentMiB, stat.ResidentMemory()>>20)
		}
	}
	t.observe(func(observed *report.Cluster) { observed.Processes = processes })
}
