package report

import (
	"cmp"
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// Capacity is one policy's result in one scenario. Its figures are those of the worst seed.
type Capacity struct {
	Scenario       string         `json:"scenario"`
	Policy         string         `json:"policy"`
	Efficiency     float64        `json:"efficiency"`
	Viewers        float64        `json:"viewers"`
	ViewersPerDisk float64        `json:"playing_viewers_per_disk,omitempty"`
	Seeds          []SeedCapacity `json:"seeds"`
}

// SeedCapacity is the highest passing trial below the lowest failing one. A load of 0 means that
// there is no such trial.
type SeedCapacity struct {
	Seed           uint64  `json:"seed"`
	PassedLoad     float64 `json:"passed_load"`
	FailedLoad     float64 `json:"failed_load"`
	Efficiency     float64 `json:"efficiency"`
	Viewers        float64 `json:"viewers"`
	ViewersPerDisk float64 `json:"playing_viewers_per_disk,omitempty"`
}

// getQuotedSummary returns the summary of EfficiencyWindow.
func (r *Report) getQuotedSummary() Summary {
	for _, window := range r.Windows {
		if window.Name == r.EfficiencyWindow {
			return window.Summary
		}
	}
	return Summary{}
}

// FindCapacities groups evaluated trials by scenario, policy and seed. The result is ordered by
// scenario and efficiency.
func FindCapacities(reports []*Report) []Capacity {
	var capacities []Capacity
	for _, trial := range slices.SortedFunc(slices.Values(reports), func(a, b *Report) int {
		return cmp.Or(cmp.Compare(a.Scenario, b.Scenario), cmp.Compare(a.Policy, b.Policy), cmp.Compare(a.Seed, b.Seed), cmp.Compare(a.Load, b.Load))
	}) {
		if count := len(capacities); count == 0 || capacities[count-1].Scenario != trial.Scenario || capacities[count-1].Policy != trial.Policy {
			capacities = append(capacities, Capacity{Scenario: trial.Scenario, Policy: trial.Policy})
		}
		capacity := &capacities[len(capacities)-1]
		if count := len(capacity.Seeds); count == 0 || capacity.Seeds[count-1].Seed != trial.Seed {
			capacity.Seeds = append(capacity.Seeds, SeedCapacity{Seed: trial.Seed})
		}
		switch seed := &capacity.Seeds[len(capacity.Seeds)-1]; {
		case seed.FailedLoad > 0:
		case trial.Passed:
			seed.PassedLoad, seed.Efficiency = trial.Load, trial.Efficiency
			seed.Viewers, seed.ViewersPerDisk = trial.getQuotedSummary().MeanViewers, trial.getQuotedSummary().ViewersPerDisk
		default:
			seed.FailedLoad = trial.Load
		}
	}
	for index := range capacities {
		worst := slices.MinFunc(capacities[index].Seeds, func(a, b SeedCapacity) int { return cmp.Compare(a.Efficiency, b.Efficiency) })
		capacities[index].Efficiency, capacities[index].Viewers, capacities[index].ViewersPerDisk = worst.Efficiency, worst.Viewers, worst.ViewersPerDisk
	}
	slices.SortStableFunc(capacities, func(a, b Capacity) int {
		return cmp.Or(cmp.Compare(a.Scenario, b.Scenario), cmp.Compare(a.Efficiency, b.Efficiency))
	})
	return capacities
}

func formatLoad(load float64) string {
	if load == 0 {
		return "-"
	}
	return fmt.Sprint(load)
}

// WriteCapacities prints capacities as a table.
func WriteCapacities(output io.Writer, capacities []Capacity) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tpolicy\tefficiency\tviewers\tper disk\tseed: efficiency (passed load/failed load)")
	for _, capacity := range capacities {
		var seeds []string
		for _, seed := range capacity.Seeds {
			seeds = append(seeds, fmt.Sprintf("%d: %.3f (%s/%s)", seed.Seed, seed.Efficiency, formatLoad(seed.PassedLoad), formatLoad(seed.FailedLoad)))
		}
		fmt.Fprintf(table, "%s\t%s\t%.3f\t%.0f\t%s\t%s\n", capacity.Scenario, capacity.Policy, capacity.Efficiency, capacity.Viewers, formatLoad(math.Round(capacity.ViewersPerDisk)), strings.Join(seeds, "  "))
	}
	table.Flush()
}

// PlotCapacities returns an SVG bar chart with a bar for each capacity and a dot for each seed.
func PlotCapacities(capacities []Capacity) []byte {
	const left, top, plotWidth, rowHeight = 300.0, 44.0, 440.0, 26.0
	limit := 1.0
	for _, capacity := range capacities {
		for _, seed := range capacity.Seeds {
			limit = max(limit, math.Ceil(seed.Efficiency*2)/2)
		}
	}
	scale := func(efficiency float64) float64 { return left + plotWidth*efficiency/limit }
	bottom := top + rowHeight*float64(len(capacities))
	svg := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%v" height="%v" font-family="sans-serif" font-size="13">
<rect width="100%%" height="100%%" fill="white"/>
<text x="12" y="24" font-weight="bold">Smooth-stream capacity as a fraction of the roofline (bar: worst seed; dots: all seeds)</text>
`, left+plotWidth+30, bottom+30)
	for tick := range 11 {
		efficiency := limit * float64(tick) / 10
		svg = fmt.Appendf(svg, `<path d="M%.1f %vV%v" stroke="#ddd"/><text x="%.1[1]f" y="%[4]v" text-anchor="middle">%.2f</text>`+"\n", scale(efficiency), top, bottom, bottom+18, efficiency)
	}
	for index, capacity := range capacities {
		middle := top + rowHeight*(float64(index)+0.5)
		svg = fmt.Appendf(svg, `<text x="%v" y="%v" text-anchor="end">%s: %s <tspan font-weight="bold">%.2f</tspan></text><rect x="%v" y="%v" width="%.1f" height="18" fill="#6a9fd4"/>`,
			left-8, middle+4, html.EscapeString(capacity.Scenario), html.EscapeString(capacity.Policy), capacity.Efficiency, left, middle-9, scale(capacity.Efficiency)-left)
		for _, seed := range capacity.Seeds {
			svg = fmt.Appendf(svg, `<circle cx="%.1f" cy="%v" r="3" fill="#17324d"/>`, scale(seed.Efficiency), middle)
		}
		svg = append(svg, '\n')
	}
	return append(svg, "</svg>\n"...)
}
