package standby

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// Command is `vodstore site`.
type Command struct {
	Status  statusCommand  `cmd:"" default:"withargs" help:"Show the cluster's role, and the progress of its mirrors."`
	Promote promoteCommand `cmd:"" help:"Make a standby the primary."`
	Demote  demoteCommand  `cmd:"" help:"Make the primary refuse writes, before a planned switch."`
	Forget  forgetCommand  `cmd:"" help:"Stop expecting the mirror to a standby or a former primary that was given up."`
}

type statusCommand struct {
	MaxLag             time.Duration `placeholder:"DURATION" help:"Fail if a mirror has not caught up within this time."`
	command.Connection `embed:""`
}

func (c *statusCommand) Run(ctx context.Context, connection *client.Client) error {
	return PrintStatus(ctx, connection, &c.Connection, c.MaxLag)
}

// PrintStatus fails if a video has failed or, unless maxLag is 0, if no mirror has caught up within that time.
func PrintStatus(ctx context.Context, connection *client.Client, output *command.Connection, maxLag time.Duration) error {
	site, err := connection.GetSite(ctx, true)
	if err != nil {
		return err
	}
	var failures error
	processes := listActiveMirrors(site)
	processCounts := map[string]uint64{}
	for _, progress := range processes {
		processCounts[progress.TargetID]++
	}
	lacksProcess := slices.ContainsFunc(processes, func(progress api.MirrorProgress) bool { return processCounts[progress.TargetID] < progress.ShardCount })
	if maxLag > 0 && (len(processes) == 0 || lacksProcess) {
		failures = errors.New("a mirror process has no checkpoint yet")
	}
	for _, progress := range processes {
		if maxLag > 0 && site.Time.Sub(progress.CaughtUpAt) > maxLag {
			failures = errors.Join(failures, fmt.Errorf("shard %d has not caught up within %s", progress.ShardIndex, maxLag))
		}
		for _, id := range slices.Sorted(maps.Keys(progress.Failures)) {
			failures = errors.Join(failures, fmt.Errorf("%s: %s", id, progress.Failures[id]))
		}
	}
	return errors.Join(printSite(output, site), failures)
}

// listActiveMirrors omits the checkpoints of earlier roles and shard counts.
func listActiveMirrors(site *api.Site) []api.MirrorProgress {
	current := slices.DeleteFunc(slices.Clone(site.Mirrors), func(progress api.MirrorProgress) bool {
		isIncoming := progress.TargetID == site.ClusterID
		return progress.Epoch < site.Epoch || isIncoming && (site.Role != api.RoleStandby || progress.SourceID != site.PeerID)
	})
	return slices.DeleteFunc(slices.Clone(current), func(progress api.MirrorProgress) bool {
		return slices.ContainsFunc(current, func(other api.MirrorProgress) bool {
			return other.TargetID == progress.TargetID && other.ShardCount != progress.ShardCount && other.SourceTime.After(progress.SourceTime)
		})
	})
}

func printSite(output *command.Connection, site *api.Site) error {
	return output.PrintResult(site, func(table command.Table) {
		table.AddRow("Cluster", site.ClusterID)
		switch table.AddRow("Role", fmt.Sprintf("%s, epoch %d", site.Role, site.Epoch)); {
		case site.Role == api.RolePrimary:
		case site.ServesUntil.After(site.Time):
			table.AddRow("Viewers", "served until "+command.FormatTime(site.ServesUntil)+", which the mirror extends")
		default:
			table.AddRow("Viewers", "refused since "+command.FormatTime(site.ServesUntil))
		}
		if site.NeedsMerge {
			table.AddRow("Failback", "run the mirror from the new primary to this cluster")
		}
		for _, progress := range listActiveMirrors(site) {
			table.AddRow(fmt.Sprintf("Mirror %d of %d", progress.ShardIndex, progress.ShardCount), describeProgress(&progress))
		}
	})
}

func describeProgress(progress *api.MirrorProgress) string {
	state := "has all writes until " + command.FormatTime(progress.CaughtUpAt)
	switch {
	case progress.Phase.IsMerge():
		state = fmt.Sprintf("is being merged into the primary, after %q", progress.ComparedID)
	case progress.Phase != "":
		state = fmt.Sprintf("is being compared, after %q", progress.ComparedID)
	case progress.CaughtUpAt.IsZero():
		state = "awaits the last videos of its first copy"
	}
	return fmt.Sprintf("cluster %s %s; %d videos of %d MB pending, %d failed", progress.TargetID, state, len(progress.Pending), progress.PendingBytes/1e6, len(progress.Failures))
}

type promoteCommand struct {
	command.Connection `embed:""`
}

func (c *promoteCommand) Run(ctx context.Context, connection *client.Client) error {
	site, err := connection.GetSite(ctx, true)
	if err != nil {
		return err
	}
	promoted, err := connection.PromoteSite(ctx, site.Revision)
	if err != nil {
		return err
	} else if err := printSite(&c.Connection, promoted); err != nil || c.JSON || site.Role == api.RolePrimary {
		return err
	}
	for _, progress := range listActiveMirrors(site) {
		fmt.Println("At its promotion, " + describeProgress(&progress))
	}
	_, err = fmt.Println("The former primary accepts writes until a mirror reaches both sites. Keep clients away from it, and mirror this cluster to it once it is back.")
	return err
}

type demoteCommand struct {
	command.Connection `embed:""`
}

func (c *demoteCommand) Run(ctx context.Context, connection *client.Client) error {
	site, err := connection.GetSite(ctx, false)
	if err == nil {
		site, err = connection.DemoteSite(ctx, api.StandbyUpdate{Revision: site.Revision})
	}
	if err != nil {
		return err
	}
	return printSite(&c.Connection, site)
}

type forgetCommand struct {
	Cluster            string `arg:"" help:"Its ID."`
	command.Connection `embed:""`
}

func (c *forgetCommand) Run(ctx context.Context, connection *client.Client) error {
	if err := connection.ForgetStandby(ctx, c.Cluster); err != nil {
		return err
	}
	return c.PrintAction("cluster_id", c.Cluster, "forgotten")
}
