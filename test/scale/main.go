// Command scale runs a cluster of many processes on one machine under light load. It reports what each role
// uses while idle, under load and through faults, so that costs which grow with gateways × nodes show.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
	"github.com/sovira/vodstore/test/scale/usage"
)

type options struct {
	Executable   string        `required:"" type:"existingfile" help:"The vodstore binary."`
	StorageNodes int           `default:"1800" help:"Number of storage processes."`
	Gateways     int           `default:"100" help:"Number of gateway processes."`
	Shards       int           `default:"16" help:"Number of catalog shards."`
	Viewers      int           `default:"400" help:"Viewers of 8 kB segments."`
	BasePort     int           `default:"8000" help:"First port; each process needs one or two."`
	Phase        time.Duration `default:"20s" help:"Length of each measurement."`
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

func runPhases(ctx context.Context, config options) error {
	directory, err := os.MkdirTemp("", "scale-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	// The nodes inherit this. With one thread for each core, they would use up the machine's process IDs.
	if err := os.Setenv("GOMAXPROCS", "2"); err != nil {
		return err
	}
	startedAt := time.Now()
	started, err := localcluster.Start(ctx, localcluster.Config{
		Executable: config.Executable, Directory: directory, StorageNodes: config.StorageNodes, Gateways: config.Gateways,
		ShardCount: config.Shards, BasePort: config.BasePort, PortCount: 2 * (config.StorageNodes + config.Gateways + 100),
		StorageCacheBytes: new(int64(1 << 20)),
	})
	if err != nil {
		return err
	}
	defer started.Stop()
	log.Printf("%d processes were ready after %.0f s", len(started.Processes), time.Since(startedAt).Seconds())
	viewers, err := newAudience(ctx, started)
	if err != nil {
		return err
	}
	signalMembers := func(sent syscall.Signal) func() error {
		return func() (err error) {
			for _, name := range started.ListNames(cluster.RoleMetadata) {
				err = errors.Join(err, started.Signal(name, sent))
			}
			return err
		}
	}
	restartRole := func(role cluster.Role, count int) func() error {
		return func() (err error) {
			names := started.ListNames(role)[:count]
			for _, name := range names {
				started.Kill(name)
			}
			for _, name := range names {
				err = errors.Join(err, started.Restart(name))
			}
			return err
		}
	}
	noAction := func() error { return nil }
	fmt.Println(usage.TableHeader)
	for _, phase := range []struct {
		name  string
		begin func() error
	}{
		{"after the start", noAction},
		{"idle", noAction},
		{"load", func() error { viewers.start(ctx, config.Viewers); return nil }},
		{"metadata paused", signalMembers(syscall.SIGSTOP)},
		{"metadata resumed", signalMembers(syscall.SIGCONT)},
		{"load again", noAction},
		{"controllers restarted", restartRole(cluster.RoleController, 2)},
		{"5% of the storage nodes restarted", restartRole(cluster.RoleStorage, config.StorageNodes/20)},
	} {
		if err := phase.begin(); err != nil {
			return err
		}
		before := readUsage(started)
		if !wait.Sleep(ctx, config.Phase) {
			return ctx.Err()
		}
		readUsage(started).PrintSince(before, phase.name)
		if err := viewers.printCounts(phase.name); err != nil {
			return err
		}
	}
	if exits := started.DescribeExits(); len(exits) > 0 {
		return fmt.Errorf("%d processes have exited, the first with: %s", len(exits), exits[0])
	}
	return nil
}

func readUsage(started *localcluster.Cluster) usage.Sample {
	roles := map[int]string{}
	for _, process := range started.Processes {
		roles[process.PID] = string(process.Role)
	}
	return usage.Read(roles)
}
