// Command controlplane runs real metadata members and controllers with simulated storage nodes and gateways, at full
// demand. It reports what each process uses, the calls, and the age of the plans, through restarts, losses and failovers.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/test/scale/usage"
)

type options struct {
	Executable   string        `required:"" type:"existingfile" help:"The vodstore binary."`
	StorageNodes int           `default:"1800" help:"Simulated storage nodes; a multiple of --zones."`
	Disks        int           `default:"1" help:"Disks of each storage node."`
	Zones        int           `default:"12" help:"Number of zones."`
	Gateways     int           `default:"100" help:"Simulated gateways."`
	Viewers      int           `default:"350000" help:"Viewers of all gateways together."`
	Videos       int           `default:"40000000" help:"Records in the catalog. A member needs about 0.5 GB of memory and 0.3 GB in TMPDIR for each million."`
	Shards       int           `help:"Catalog shards (default: as vodstore init chooses for --videos)."`
	Members      int           `default:"1" help:"Metadata members."`
	CatalogReads bool          `default:"true" negatable:"" help:"Make the gateways' polls and lookups of the catalog."`
	CopyTime     time.Duration `default:"1s" help:"Time in which a node creates a copy."`
	BasePort     int           `default:"8000" help:"First port; each member needs two for each shard."`
	Phase        time.Duration `default:"30s" help:"Least length of each phase."`
	PhaseTimeout time.Duration `default:"30m" help:"Fail if a phase is incomplete after this time."`
	Phases       []string      `default:"start,steady,restart-node,add-node,kill-leader,pause-leader,lose-node,lose-zone" enum:"start,steady,restart-members,restart-node,add-node,kill-leader,pause-leader,lose-node,lose-zone" help:"Phases, in order."`
	MaxPlanAge   time.Duration `help:"Fail if budgets get older than this, except at the start and in a failover."`
	Output       string        `type:"existingdir" help:"Directory for the logs, and for a CPU profile of the leader in each phase."`
}

func main() {
	var config options
	parser := kong.Parse(&config)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx = usage.WatchMachineLimits(ctx)
	err := runPhases(ctx, config)
	parser.FatalIfErrorf(errors.Join(err, context.Cause(ctx)))
}

// phase lasts until isComplete, if that is not nil.
type phase struct {
	begin      func() error
	isComplete func(*api.Status) bool
	// isElection exempts the phase from options.MaxPlanAge.
	isElection bool
}

func (s *simulation) getPhase(ctx context.Context, name string) phase {
	isCounted := func(status *api.Status) bool { return !status.Durability.Stale }
	hasLostNodes := func(status *api.Status) bool { return isCounted(status) && status.Durability.DegradedVideos > 0 }
	stopNodes := func(firstIndex, step int) func() error {
		return func() error {
			for index := firstIndex; index < s.StorageNodes; index += step {
				s.nodes[index].isDown.Store(true)
			}
			return nil
		}
	}
	return map[string]phase{
		"start":           {func() error { return s.startControllers(ctx) }, isCounted, true},
		"steady":          {begin: func() error { return nil }},
		"restart-members": {begin: func() error { return s.restartMembers(ctx) }},
		"restart-node": {begin: func() error {
			s.nodes[2].inventoryID.Add(1)
			return nil
		}, isComplete: isCounted},
		"add-node": {begin: func() error {
			_, err := s.addStorageNode(ctx)
			return err
		}},
		"kill-leader":  {func() error { return s.replaceLeader(ctx, syscall.SIGKILL) }, isCounted, true},
		"pause-leader": {func() error { return s.replaceLeader(ctx, syscall.SIGSTOP) }, isCounted, true},
		"lose-node":    {begin: stopNodes(0, s.StorageNodes), isComplete: func(status *api.Status) bool { return status.Repairs.Completed > 0 }},
		"lose-zone":    {begin: stopNodes(1, s.Zones), isComplete: hasLostNodes},
	}[name]
}

func runPhases(ctx context.Context, config options) (err error) {
	s := &simulation{options: config}
	defer s.stop()
	startedAt := time.Now()
	if err := s.start(ctx); err != nil {
		return err
	}
	log.Printf("%d records were loaded after %.0f s", s.Videos, time.Since(startedAt).Seconds())
	for _, name := range s.Phases {
		if ctx.Err() == nil {
			err = errors.Join(err, s.measurePhase(ctx, name))
		}
	}
	return err
}

func (s *simulation) measurePhase(ctx context.Context, name string) error {
	current, startedAt, before := s.getPhase(ctx, name), time.Now(), s.readUsage()
	if err := current.begin(); err != nil {
		return err
	}
	defer s.startProfile(ctx, name)()
	var status *api.Status
	var completedAfter time.Duration // 0 while the phase is incomplete
	for completedAfter == 0 || time.Since(startedAt) < s.Phase {
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
		if status = s.getStatus(ctx); status == nil || current.isComplete != nil && !current.isComplete(status) {
			completedAfter = 0
		} else if completedAfter == 0 {
			completedAfter = time.Since(startedAt)
		}
		if completedAfter == 0 && time.Since(startedAt) > s.PhaseTimeout {
			fmt.Println(usage.TableHeader)
			s.readUsage().PrintSince(before, name)
			return fmt.Errorf("phase %s is incomplete after --phase-timeout %s: %s", name, s.PhaseTimeout, s.describeProgress(status))
		}
	}
	seconds, planAge := time.Since(startedAt).Seconds(), s.takeMaxPlanAge()
	fmt.Printf("\n%s: %.0f s, complete after %.0f s; oldest budgets %.2f s%s; %s; %d degraded videos, %d repairs and %d moves in this term\n", name, seconds,
		completedAfter.Seconds(), planAge.Seconds(), s.takeFailoverSummary(), s.lookups.takeSummary(), status.Durability.DegradedVideos, status.Repairs.Completed, status.Moves.Completed)
	fmt.Println(strings.Join(s.network.takeTraffic(seconds), "; "))
	fmt.Println(usage.TableHeader)
	s.readUsage().PrintSince(before, name)
	if s.MaxPlanAge > 0 && planAge > s.MaxPlanAge && !current.isElection {
		return fmt.Errorf("phase %s: budgets were %s old, expected at most %s", name, planAge, s.MaxPlanAge)
	}
	return nil
}

// describeProgress accepts the nil of getStatus.
func (s *simulation) describeProgress(status *api.Status) string {
	if status == nil {
		return fmt.Sprintf("the leader sent no status within %s", statusTimeout)
	}
	return fmt.Sprintf("%d of %d storage nodes are up, and %d are unaudited; each one that leaves or returns needs another scan",
		status.Storage.UpCount, status.Storage.NodeCount, status.Durability.UnauditedNodes)
}
