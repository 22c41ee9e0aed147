//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/tools/bench"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

type benchCommand struct {
	Trial  benchRunCommand    `cmd:"" name:"run" default:"withargs" help:"Run one trial of a scenario (the default subcommand)."`
	Search benchSearchCommand `cmd:"" help:"Find the highest passing load for each policy and seed, on local clusters."`
	Check  benchCheckCommand  `cmd:"" help:"Validate a scenario file and print its size."`
	Setup  benchSetupCommand  `cmd:"" help:"Prepare a running cluster: inject the service times and upload the catalog."`
	Merge  benchMergeCommand  `cmd:"" help:"Merge the JSON reports of shards, or summarize those of many trials."`
}

type scenarioFlags struct {
	Scenario string         `arg:"" help:"Scenario file."`
	Warmup   *time.Duration `help:"Override the scenario's warm-up."`
	Duration *time.Duration `help:"Override the length of the measurement."`
	SeekMS   *float64       `name:"seek-ms" help:"Override the part of each disk's positioning time that depends on the order of operations."`
	Set      []string       `sep:"none" placeholder:"YAML" help:"Override keys of the file, as in --set 'cluster: {gateways: 4}'. Repeatable."`
}

func (f *scenarioFlags) listOverrides() []string {
	overrides := f.Set
	for key, value := range map[string]*time.Duration{"warmup": f.Warmup, "duration": f.Duration} {
		if value != nil {
			overrides = append(overrides, fmt.Sprintf("%s: %v", key, *value))
		}
	}
	return overrides
}

// loadScenario reads the file, lets override change it, and validates the result.
func (f *scenarioFlags) loadScenario(override func(*scenario.Scenario)) (*scenario.Scenario, error) {
	s, err := scenario.Load(f.Scenario, f.listOverrides()...)
	if err != nil {
		return nil, err
	}
	for index := 0; f.SeekMS != nil && index < len(s.Fleet); index++ {
		s.Fleet[index].Seek = time.Duration(*f.SeekMS * float64(time.Millisecond))
	}
	override(s)
	return s, errors.Join(s.Validate(), s.ValidateVideoCount())
}

type localClusterFlags struct {
	BasePort          int            `default:"20000" help:"First port of the local cluster."`
	CacheBytes        *bytesize.Size `help:"Override each gateway's memory cap. It is not scaled."`
	StorageCacheBytes *bytesize.Size `help:"Override each storage node's memory cap. It is not scaled."`
	TempDir           string         `type:"existingdir" help:"Parent of the local cluster's temporary directory. A tmpfs makes the set-up faster."`
	Executable        string         `type:"existingfile" help:"Run the nodes from another build of vodstore."`
	Keep              bool           `help:"Keep the local cluster's data and logs."`
}

func (f *localClusterFlags) getOptions() bench.LocalOptions {
	return bench.LocalOptions{
		Executable: f.Executable, Directory: f.TempDir, BasePort: f.BasePort, Keep: f.Keep,
		CacheBytes: (*int64)(f.CacheBytes), StorageCacheBytes: (*int64)(f.StorageCacheBytes),
	}
}

type reportFlags struct {
	JSON         bool   `help:"Print JSON instead of text."`
	Output       string `short:"o" type:"path" help:"Also write the reports to this file, one line of JSON for each."`
	TimelineRows int    `default:"20" help:"Maximum rows of the printed timeline. The JSON has every second."`
}

func writeReports(file *os.File, reports []*report.Report) (err error) {
	for _, result := range reports {
		err = errors.Join(err, json.NewEncoder(file).Encode(result))
	}
	return err
}

func (f *reportFlags) saveReports(reports ...*report.Report) error {
	if f.Output == "" {
		return nil
	}
	file, err := os.Create(f.Output)
	if err != nil {
		return err
	}
	return errors.Join(writeReports(file, reports), file.Close())
}

// printTrial returns an error if the trial failed.
func (f *reportFlags) printTrial(result *report.Report) (err error) {
	if f.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		result.WriteText(os.Stdout, f.TimelineRows)
	}
	if !result.Passed {
		err = errors.Join(err, errors.New("the trial did not meet its limits"))
	}
	return errors.Join(f.saveReports(result), err)
}

func (f *reportFlags) printCapacities(reports []*report.Report, plotPath string) (err error) {
	capacities := report.FindCapacities(reports)
	if f.JSON {
		err = json.NewEncoder(os.Stdout).Encode(capacities)
	} else {
		report.WriteCapacities(os.Stdout, capacities)
	}
	if plotPath != "" {
		err = errors.Join(err, os.WriteFile(plotPath, report.PlotCapacities(capacities), 0o644))
	}
	return errors.Join(f.saveReports(reports...), err)
}

type benchRunCommand struct {
	scenarioFlags
	localClusterFlags
	reportFlags
	ClusterDir     string         `type:"path" help:"Keep the local cluster in this directory. A later trial with the same catalog and seed reuses its set-up."`
	Policy         string         `help:"Override the local cluster's policy."`
	Seed           *uint64        `help:"Override the seed."`
	Load           *float64       `xor:"load" help:"Override the load, as a fraction of the roofline."`
	ViewersPerDisk *float64       `xor:"load" help:"Override the load, as playing viewers for each disk."`
	Gateway        []string       `help:"Use the running cluster with these gateway URLs instead of starting one."`
	Token          string         `help:"API token of the running cluster."`
	Shard          workload.Shard `default:"0/1" help:"Generate this part of the load, as INDEX/COUNT. Needs 'bench setup' and --start-at."`
	StartAt        time.Time      `help:"Skip the set-up and begin at this RFC 3339 time, the same for all shards."`
}

func (c *benchRunCommand) Run(ctx context.Context) error {
	s, err := c.loadScenario(func(s *scenario.Scenario) {
		s.Cluster.Policy, s.Seed, s.Load = cmp.Or(c.Policy, s.Cluster.Policy), *cmp.Or(c.Seed, &s.Seed), *cmp.Or(c.Load, &s.Load)
		if c.ViewersPerDisk != nil {
			s.Load = s.ConvertToLoad(*c.ViewersPerDisk)
		}
	})
	if err != nil {
		return err
	}
	var result *report.Report
	switch {
	case c.Shard.Count > 1 && c.StartAt.IsZero():
		return fmt.Errorf("--shard %v needs --start-at", c.Shard)
	case len(c.Gateway) == 0 && !c.StartAt.IsZero():
		return errors.New("--start-at needs --gateway")
	case len(c.Gateway) == 0:
		options := c.getOptions()
		options.ClusterDirectory = c.ClusterDir
		result, err = bench.RunLocal(ctx, s, options, slog.Default())
	default:
		result, err = bench.Run(ctx, s, bench.Target{Gateways: c.Gateway, Token: c.Token}, c.Shard, c.StartAt, slog.Default())
	}
	if err != nil {
		return err
	}
	return c.printTrial(result)
}

type benchSetupCommand struct {
	scenarioFlags
	Seed    *uint64        `help:"Override the seed."`
	Gateway []string       `required:"" help:"Gateway URLs."`
	Token   string         `required:"" help:"API token."`
	Shard   workload.Shard `default:"0/1" help:"Upload this part of the catalog, as INDEX/COUNT."`
}

func (c *benchSetupCommand) Run(ctx context.Context) error {
	s, err := c.loadScenario(func(s *scenario.Scenario) { s.Seed = *cmp.Or(c.Seed, &s.Seed) })
	if err != nil {
		return err
	}
	return bench.SetUp(ctx, s, bench.Target{Gateways: c.Gateway, Token: c.Token}, c.Shard, slog.Default())
}

type benchSearchCommand struct {
	scenarioFlags
	localClusterFlags
	reportFlags
	Policies       []string  `name:"policy" sep:"none" default:"full" help:"Policy to measure; repeat the flag for several."`
	Seeds          []uint64  `default:"1,2,3" help:"Seeds; the capacity is that of the worst."`
	Low            float64   `default:"0" help:"A load that is assumed to pass."`
	High           float64   `default:"1.3" help:"A load that is assumed to fail."`
	Resolution     float64   `default:"0.035" help:"Stop when the passing and the failing load are this close."`
	Probes         int       `default:"1" help:"Loads to try in each round; 1 is bisection."`
	Loads          []float64 `help:"Try exactly these loads instead of searching."`
	ViewersPerDisk []float64 `help:"Like --loads, in playing viewers for each disk."`
	Parallel       int       `help:"Simultaneous trials. The default is one for every 2 cores."`
	Plot           string    `type:"path" help:"Write an SVG chart to this file."`
}

func (c *benchSearchCommand) Run(ctx context.Context) error {
	s, err := c.loadScenario(func(*scenario.Scenario) {})
	if err != nil {
		return err
	}
	for _, viewerCount := range c.ViewersPerDisk {
		c.Loads = append(c.Loads, s.ConvertToLoad(viewerCount))
	}
	search := bench.Search{
		Policies: c.Policies, Seeds: c.Seeds, Low: c.Low, High: c.High, Resolution: c.Resolution, Probes: c.Probes, Loads: c.Loads,
		Parallel: cmp.Or(c.Parallel, max(1, runtime.GOMAXPROCS(0)/2)), RunTrial: bench.NewLocalRunner(c.getOptions()),
	}
	reports, err := search.Run(ctx, s, slog.Default())
	if len(reports) == 0 {
		return err
	}
	return errors.Join(err, c.printCapacities(reports, c.Plot))
}

type benchMergeCommand struct {
	reportFlags
	Files []string `arg:"" help:"Files written by --output."`
	Plot  string   `type:"path" help:"Write an SVG chart of the capacities to this file."`
}

func (c *benchMergeCommand) Run() error {
	reports, err := report.ReadFiles(c.Files)
	if err != nil {
		return err
	}
	if len(reports) == 1 && c.Plot == "" {
		return c.printTrial(reports[0])
	}
	return c.printCapacities(reports, c.Plot)
}
