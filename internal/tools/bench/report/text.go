package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

func formatDelay(delay time.Duration) string {
	if delay == Never {
		return "never"
	}
	return fmt.Sprintf("%.3fs", delay.Seconds())
}

func formatOutcome(passed bool) string {
	if passed {
		return "PASS"
	}
	return "FAIL"
}

// FormatLine returns the outcome in one line.
func (r *Report) FormatLine() string {
	counts := &r.Windows[0].Counts
	line := fmt.Sprintf("%s %s policy=%s seed=%d load=%.3f efficiency=%.3f startup_p99=%s seek_p99=%s stalled=%d refusals=%d",
		formatOutcome(r.Passed), r.Scenario, r.Policy, r.Seed, r.Load, r.Efficiency,
		formatDelay(counts.Startup.Quantile(0.99)), formatDelay(counts.Seek.Quantile(0.99)), counts.StalledViewers, counts.Refusals)
	if r.DiskCount > 0 {
		line += fmt.Sprintf(" viewers_per_disk=%.1f", r.getQuotedSummary().ViewersPerDisk)
	}
	if loss := r.Windows[0].Summary.BitrateLoss; loss > 0 {
		line += fmt.Sprintf(" bitrate_loss=%.2f%%", 100*loss)
	}
	if len(r.Ejections) > 0 {
		line += fmt.Sprintf(" ejections=%d", len(r.Ejections))
	}
	if !r.Passed {
		line += " [" + r.Failures[0] + "]"
	}
	return line
}

// WriteText prints the report, with a timeline of at most timelineRows rows.
func (r *Report) WriteText(output io.Writer, timelineRows int) {
	if timelineRows > 0 {
		r.writeTimeline(output, timelineRows)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "window\tperiod\tviewers\tefficiency\tstarts\tp50\tp99\tadmitted p99\trefusals\tseeks\tp99\tstalled\tdrained\tstall ratio\tspare use\t\t")
	for _, window := range r.Windows {
		counts, summary := &window.Counts, &window.Summary
		fmt.Fprintf(table, "%s\t%v-%vs\t%.0f\t%.3f\t%d\t%s\t%s\t%s\t%d\t%d\t%s\t%d\t%d\t%.4f%%\t%.2f\t%s\t\n",
			window.Name, window.StartSeconds, window.EndSeconds, summary.MeanViewers, summary.Efficiency,
			summary.Starts, formatDelay(counts.Startup.Quantile(0.5)), formatDelay(counts.Startup.Quantile(0.99)), formatDelay(counts.AdmittedStartup.Quantile(0.99)),
			counts.Refusals, summary.Seeks, formatDelay(counts.Seek.Quantile(0.99)), counts.StalledViewers, counts.DrainedViewers,
			100*summary.StallRatio, summary.SpareUse, formatOutcome(len(summary.Failures) == 0))
	}
	table.Flush()
	latency := &r.Windows[0].Counts.SegmentLatency
	fmt.Fprintf(output, "\nRoofline:   %.0f segments/s; shards %d of %d\n", r.Roofline, len(r.Shards), r.ShardCount)
	fmt.Fprintf(output, "Segments:   %d verified, %d incorrect; latency p50 %s, p99 %s, p99.9 %s; buffer loss %.4f s/s\n", latency.Count(), r.WrongSegments,
		formatDelay(latency.Quantile(0.5)), formatDelay(latency.Quantile(0.99)), formatDelay(latency.Quantile(0.999)), r.computeDeficitGrowth())
	for index, window := range r.Windows {
		if summary := &window.Summary; index == 0 && summary.PlayedMbps > 0 || summary.BitrateLoss > 0 {
			fmt.Fprintf(output, "Bitrate:    %.2f Mbit/s of video played in %s; adaptive players gave up %.2f%%\n", summary.PlayedMbps, window.Name, 100*summary.BitrateLoss)
		}
	}
	if r.DiskCount > 0 {
		r.writeDisks(output)
	}
	r.writeShedding(output)
	fmt.Fprintf(output, "Generator:  scheduling lag p99 %s, max %s\n", formatDelay(r.SchedulingLag.Quantile(0.99)), formatDelay(r.SchedulingLag.Quantile(1)))
	for _, cause := range slices.Sorted(maps.Keys(r.Errors)) {
		fmt.Fprintf(output, "Errors:     %d x %q\n", r.Errors[cause], cause)
	}
	if counts := &r.Windows[0].Counts; counts.StalledViewers > 0 {
		fmt.Fprintf(output, "Stalls:     %.1f s in all; the late segments were requested with at most %.1f s buffered\n", counts.StallSeconds, counts.MaxStalledBufferSeconds)
	}
	r.writeEjections(output)
	if r.Cluster != nil {
		r.Cluster.writeText(output, r.Windows[0].EndSeconds)
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(output, "Failure:    %s\n", failure)
	}
	fmt.Fprintf(output, "\n%s\n", r.FormatLine())
}

func (r *Report) writeTimeline(output io.Writer, maxRows int) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "time\tviewers\tefficiency\tstarts\trefusals\tmax start/seek\tmean latency\tmax latency\tstall s\terrors\tbusy\tmax queue\tbackground/s\tcopies done\tpending\t")
	roofline := r.Roofline * float64(len(r.Shards)) / float64(r.ShardCount)
	for rows := range slices.Chunk(r.Timeline, (len(r.Timeline)+maxRows-1)/maxRows) {
		start, end := float64(rows[0].Time), float64(rows[0].Time+len(rows))
		total := r.sumTimeline(start, end)
		fmt.Fprintf(table, "%.0f\t%d\t%.2f\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.1f\t%d\t", start, total.Viewers/int64(len(rows)), float64(total.Segments)/(end-start)/roofline,
			total.Starts, total.Refusals, total.MaxDelaySeconds, divide(total.LatencySeconds, float64(total.Segments)), total.MaxLatencySeconds, total.StallSeconds, total.Errors)
		clusterColumns := "\t\t\t\t\t"
		if r.Cluster != nil {
			for _, sample := range r.Cluster.Samples {
				if sample.Seconds >= start && sample.Seconds < end {
					clusterColumns = fmt.Sprintf("%.2f\t%d\t%.0f\t%d\t%d\t", sample.Utilization, sample.MaxQueueLength, sample.BackgroundRate, sample.Moves+sample.Repairs, sample.PendingCopies)
				}
			}
		}
		fmt.Fprintln(table, clusterColumns)
	}
	table.Flush()
	fmt.Fprintln(output)
}

func (e EstimatorError) String() string { return fmt.Sprintf("%.1f%%/%.1f%%", 100*e.Median, 100*e.Max) }

func (c *Cluster) writeText(output io.Writer, seconds float64) {
	findings := &c.Findings
	fmt.Fprintf(output, "Reads:      %.2f per segment; utilization mean %.2f, max %.2f\n", findings.ReadsPerSegment, findings.MeanUtilization, findings.MaxUtilization)
	fmt.Fprintf(output, "Storage:    %.3f x the %s uploaded; %d moves, %d repairs; memory %s per gateway, %s per node; set-up %.0f s\n", findings.StoredRatio,
		humanize.IBytes(uint64(c.UploadedBytes)), findings.Moves, findings.Repairs, humanize.IBytes(uint64(c.CacheBytes)), humanize.IBytes(uint64(c.StorageCacheBytes)), c.SetupSeconds)
	if findings.MeanError != (EstimatorError{}) {
		fmt.Fprintf(output, "Estimator:  median/max error: mean %v, shift %v, exponential mean %v\n", findings.MeanError, findings.ShiftError, findings.ExpMeanError)
	}
	var tails, counters []string
	for _, tail := range findings.Tails {
		tails = append(tails, fmt.Sprintf(">%vs %.2g/%.2g", tail.Seconds, tail.Measured, tail.Bound))
	}
	if len(tails) > 0 {
		fmt.Fprintf(output, "Tails:      measured/bound: %s\n", strings.Join(tails, ", "))
	}
	for _, name := range slices.Sorted(maps.Keys(c.GatewayCounters)) {
		if c.GatewayCounters[name] > 0 {
			counters = append(counters, fmt.Sprintf("%s=%.0f", name, c.GatewayCounters[name]))
		}
	}
	fmt.Fprintf(output, "Gateways:   %s\n", strings.Join(counters, " "))
	if c.Uploads.Count() > 0 {
		fmt.Fprintf(output, "Uploads:    %d of %d completed, p50 %s, p99 %s\n", c.Uploads.Count()-c.Uploads.NeverCount, c.Uploads.Count(), formatDelay(c.Uploads.Quantile(0.5)), formatDelay(c.Uploads.Quantile(0.99)))
	}
	if c.Downloads.Count() > 0 {
		fmt.Fprintf(output, "Downloads:  %d of %d completed, p50 %s\n", c.Downloads.Count()-c.Downloads.NeverCount, c.Downloads.Count(), formatDelay(c.Downloads.Quantile(0.5)))
	}
	for _, name := range slices.Sorted(maps.Keys(c.PremiereMultiples)) {
		fmt.Fprintf(output, "Premiere:   %s needs %.1f x the rate of its 12 servers\n", name, c.PremiereMultiples[name])
	}
	for _, event := range c.Events {
		fmt.Fprintf(output, "Fault:      %s %s at %.1f s\n", event.Action, strings.Join(event.Nodes, " "), event.Seconds)
	}
	cores, peakMiB := map[string]float64{}, map[string]int{}
	for _, process := range c.Processes {
		cores[process.Role] += process.CPUSeconds / seconds
		for _, residentMiB := range process.ResidentMiB {
			peakMiB[process.Role] = max(peakMiB[process.Role], residentMiB)
		}
	}
	var usage []string
	for _, role := range slices.Sorted(maps.Keys(cores)) {
		usage = append(usage, fmt.Sprintf("%s %.2f/%d", role, cores[role], peakMiB[role]))
	}
	fmt.Fprintf(output, "Processes:  total cores/largest MiB: %s\n", strings.Join(usage, ", "))
}
