package bench

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

const (
	minResolution = 0.005
	// fixedPortCount is the ports of a local cluster's metadata members and controllers, rounded up.
	fixedPortCount = 16
)

// NewLocalRunner returns a Search.RunTrial that gives each slot its own range of ports.
func NewLocalRunner(options LocalOptions) func(context.Context, *scenario.Scenario, int) (*report.Report, error) {
	return func(ctx context.Context, s *scenario.Scenario, slot int) (*report.Report, error) {
		slotOptions := options
		slotOptions.BasePort += slot * (fixedPortCount + 2*s.Cluster.Gateways + len(s.ListInjections()))
		return RunLocal(ctx, s, slotOptions, slog.New(slog.DiscardHandler))
	}
}

// Search finds the highest passing load of one scenario for each policy and seed.
type Search struct {
	Policies []string
	Seeds    []uint64
	// Low and High bound the loads that are tried, and Resolution ends the search.
	Low, High, Resolution float64
	// Probes is the number of loads that each round tries for one policy and seed.
	Probes int
	// Loads, if set, are all tried instead of searching.
	Loads []float64
	// Parallel is the number of simultaneous trials.
	Parallel int
	// RunTrial runs the scenario. No two simultaneous calls get the same slot, which is below Parallel.
	RunTrial func(ctx context.Context, s *scenario.Scenario, slot int) (*report.Report, error)
}

// Run returns the reports of all trials, also of those that preceded an error.
func (search Search) Run(ctx context.Context, base *scenario.Scenario, logger *slog.Logger) ([]*report.Report, error) {
	if search.Low < 0 || search.Resolution < minResolution || search.High-search.Low <= search.Resolution || search.Probes < 1 || search.Parallel < 1 {
		return nil, fmt.Errorf("low %v, high %v, resolution %v, probes %d, parallel %d: expected 0 <= low < high - resolution, resolution >= %v, and positive counts",
			search.Low, search.High, search.Resolution, search.Probes, search.Parallel, minResolution)
	}
	slots := make(chan int, search.Parallel)
	for slot := range search.Parallel {
		slots <- slot
	}
	var mutex sync.Mutex
	var reports []*report.Report
	runTrial := func(ctx context.Context, s scenario.Scenario) (passed bool, err error) {
		if err := s.Validate(); err != nil {
			return false, err
		}
		slot := <-slots
		defer func() { slots <- slot }()
		result, err := search.RunTrial(ctx, &s, slot)
		if err != nil {
			return false, err
		}
		logger.Info(result.FormatLine())
		mutex.Lock()
		defer mutex.Unlock()
		reports = append(reports, result)
		return result.Passed, nil
	}
	// One failed search does not cancel the others, whose trials are expensive.
	var group errgroup.Group
	for _, seed := range search.Seeds {
		for _, policy := range search.Policies {
			s := *base
			s.Seed, s.Cluster.Policy = seed, policy
			group.Go(func() error { return search.narrowInterval(ctx, s, runTrial) })
		}
	}
	err := group.Wait()
	return reports, err
}

// narrowInterval cuts the interval into Probes+1 parts in each round, and keeps the part below the
// lowest failure.
func (search Search) narrowInterval(ctx context.Context, s scenario.Scenario, runTrial func(context.Context, scenario.Scenario) (bool, error)) error {
	for low, high := search.Low, search.High; high-low > search.Resolution; {
		loads := search.Loads
		for probe := 1; probe <= search.Probes && len(search.Loads) == 0; probe++ {
			loads = append(loads, math.Round(1000*(low+(high-low)*float64(probe)/float64(search.Probes+1)))/1000)
		}
		passed := make([]bool, len(loads))
		var group errgroup.Group
		for index, load := range loads {
			probe := s
			probe.Load = load
			group.Go(func() (err error) {
				passed[index], err = runTrial(ctx, probe)
				return err
			})
		}
		if err := group.Wait(); err != nil || len(search.Loads) > 0 {
			return err
		}
		for index, load := range loads {
			if !passed[index] {
				high = load
				break
			}
			low = load
		}
	}
	return nil
}
