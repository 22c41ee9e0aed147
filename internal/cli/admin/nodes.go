// Package admin implements the operator's commands for nodes, status and credentials.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// NodeCommand is `vodstore node`.
type NodeCommand struct {
	List    nodeListCommand    `cmd:"" default:"withargs" help:"List the nodes with their load and fitted service models."`
	Drain   nodeDrainCommand   `cmd:"" help:"Move every fragment off a storage node, or off one of its disks."`
	Undrain nodeUndrainCommand `cmd:"" help:"Let a draining or drained node or disk accept fragments again."`
	Remove  nodeRemoveCommand  `cmd:"" help:"Remove a drained storage node, or a stopped gateway or controller."`
	Inject  nodeInjectCommand  `cmd:"" help:"Set a storage node's artificial service time, for experiments."`

	Maintenance nodeMaintenanceCommand `cmd:"" help:"Keep the fragments of a storage node or a zone from being rebuilt while it is down."`
}

type nodeListCommand struct {
	command.Connection `embed:""`
}

func (c *nodeListCommand) Run(ctx context.Context, connection *client.Client) error {
	nodes, err := connection.ListNodes(ctx)
	if err != nil {
		return err
	}
	return c.PrintResult(api.NodeList{Nodes: nodes}, func(output command.Table) {
		output.AddRow("NAME", "ROLE", "STATE", "ZONE", "COPIES", "FREE", "READS/S", "UTILIZATION", "SERVICE TIME", "DETAIL")
		for _, node := range nodes {
			role := node.Role
			if node.Leader {
				role += " (leader)"
			}
			if node.Down && node.State != api.NodeDown {
				node.State = api.NodeDown + ", " + node.State
			}
			if node.Role != string(cluster.RoleStorage) {
				output.AddRow(node.Name, role, node.State, "", "", "", "", "", "", node.Detail)
				continue
			}
			var freeBytes int64
			for _, disk := range node.Disks {
				if disk.Writable {
					freeBytes += disk.FreeBytes
				}
			}
			output.AddRow(node.Name, role, node.State, node.Zone, node.CopyCount, command.FormatBytes(freeBytes), fmt.Sprintf("%.0f", node.ReadsPerSecond),
				command.FormatPercent(node.Utilization), fmt.Sprintf("%.2f + Exp(%.2f) ms", node.ServiceModel.ShiftMS, node.ServiceModel.ExpMeanMS), formatNodeDetail(node))
		}
	})
}

func formatNodeDetail(node api.Node) string {
	details := []string{node.Detail}
	if !node.MaintenanceUntil.IsZero() {
		details = append(details, "in maintenance until "+node.MaintenanceUntil.Format(time.RFC3339))
	}
	for _, disk := range node.Disks {
		if disk.State == api.DiskDraining {
			details = append(details, "disk "+disk.Detail)
		} else if !disk.Writable {
			details = append(details, fmt.Sprintf("disk %s: %s", disk.Path, cmp.Or(string(disk.State), disk.Detail)))
		}
	}
	return strings.TrimPrefix(strings.Join(details, "; "), "; ")
}

type nodeTarget struct {
	Name               string `arg:"" help:"Node name."`
	command.Connection `embed:""`
}

func (t *nodeTarget) report(action string, err error) error {
	if err != nil {
		return err
	}
	return t.PrintAction("name", t.Name, action)
}

type nodeDrainCommand struct {
	Target nodeTarget `embed:""`
	Disk   *string    `env:"-" placeholder:"PATH" help:"Drain only this data directory, to the node's other disks."`
	Wait   bool       `help:"Return once the node or disk is drained."`
	Force  bool       `env:"-" help:"Drain even if uploads would stop, or videos would depend on one zone."`
}

func (c *nodeDrainCommand) Run(ctx context.Context, connection *client.Client) error {
	if c.Disk != nil {
		return c.drainDisk(ctx, connection)
	}
	accepted := api.DrainRiskNone
	if c.Force {
		accepted = api.DrainRiskUploads
	}
	if err := connection.DrainNodeWithRisk(ctx, c.Target.Name, accepted); client.HasStatus(err, http.StatusConflict) {
		return fmt.Errorf("%w; add a storage node first, or pass --force", err)
	} else if err != nil || !c.Wait {
		return c.Target.report(string(api.NodeDraining), err)
	}
	wasDraining := false // The list may not show the drain at first.
	return c.pollNode(ctx, connection, func(node *api.Node) (isDone bool, err error) {
		switch {
		case node.State == api.NodeDrained:
			return true, c.Target.report(string(api.NodeDrained), nil)
		case node.State == api.NodeDraining:
			wasDraining = true
		case wasDraining:
			return true, fmt.Errorf("the drain of node %s was cancelled: its state is %s", c.Target.Name, node.State)
		}
		return false, nil
	})
}

func (c *nodeDrainCommand) drainDisk(ctx context.Context, connection *client.Client) error {
	if err := connection.DrainDisk(ctx, c.Target.Name, *c.Disk); err != nil || !c.Wait {
		return c.Target.report(fmt.Sprint("draining disk ", *c.Disk), err)
	}
	wasDraining := false // The list may not show the drain at first.
	return c.pollNode(ctx, connection, func(node *api.Node) (isDone bool, err error) {
		for _, disk := range node.Disks {
			switch {
			case disk.Path != path.Clean(*c.Disk) || node.Down:
			case disk.State == api.DiskDrained:
				return true, c.Target.report(fmt.Sprint("drained disk ", *c.Disk), nil)
			case disk.State == api.DiskDraining:
				wasDraining = true
			case wasDraining || disk.State.IsUnavailable():
				return true, fmt.Errorf("the drain of disk %s has ended early: its state is %s", disk.Path, disk.State)
			}
		}
		return false, nil
	})
}

// pollNode passes the target to check every second, until check is done. It prints each change of the progress to standard error.
func (c *nodeDrainCommand) pollNode(ctx context.Context, connection *client.Client, check func(*api.Node) (isDone bool, err error)) error {
	previous := ""
	for ticks := time.Tick(time.Second); ; <-ticks {
		nodes, err := connection.ListNodes(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(nodes, func(node api.Node) bool {
			return node.Name == c.Target.Name && node.Role != string(cluster.RoleMetadata)
		})
		if index < 0 {
			return fmt.Errorf("node %s was removed before its drain ended", c.Target.Name)
		} else if isDone, err := check(&nodes[index]); isDone {
			return err
		}
		node := nodes[index]
		if progress := strings.TrimSuffix(fmt.Sprintf("%s is %s with %d copies; %s", node.Name, node.State, node.CopyCount, formatNodeDetail(node)), "; "); progress != previous {
			fmt.Fprintln(os.Stderr, progress)
			previous = progress
		}
	}
}

type nodeUndrainCommand struct {
	Target nodeTarget `embed:""`
	Disk   *string    `env:"-" placeholder:"PATH" help:"End the drain of this data directory instead."`
}

func (c *nodeUndrainCommand) Run(ctx context.Context, connection *client.Client) error {
	if c.Disk != nil {
		return c.Target.report(fmt.Sprint("undrained disk ", *c.Disk), connection.UndrainDisk(ctx, c.Target.Name, *c.Disk))
	}
	return c.Target.report("active", connection.UndrainNode(ctx, c.Target.Name))
}

type nodeRemoveCommand struct {
	Target nodeTarget `embed:""`
}

func (c *nodeRemoveCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Target.report("removed", connection.RemoveNode(ctx, c.Target.Name))
}
