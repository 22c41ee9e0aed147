package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

type nodeMaintenanceCommand struct {
	Start maintenanceStartCommand `cmd:"" help:"Start or extend maintenance."`
	End   maintenanceEndCommand   `cmd:"" help:"End maintenance before it expires."`
}

type maintenanceTarget struct {
	Name               string `arg:"" optional:"" help:"Storage node name."`
	Zone               string `env:"-" help:"All storage nodes of this zone, instead of one node."`
	command.Connection `embed:""`
}

func (t *maintenanceTarget) checkSelection() error {
	if (t.Name == "") == (t.Zone == "") {
		return errors.New("expected either a node name or --zone")
	}
	return nil
}

type maintenanceStartCommand struct {
	Target   maintenanceTarget `embed:""`
	Duration time.Duration     `default:"1h" help:"Time after which maintenance ends by itself; at most 168h."`
}

func (c *maintenanceStartCommand) Validate() error { return c.Target.checkSelection() }

func (c *maintenanceStartCommand) Run(ctx context.Context, connection *client.Client) error {
	startMaintenance := connection.StartNodeMaintenance
	if c.Target.Name == "" {
		startMaintenance = connection.StartZoneMaintenance
	}
	started, err := startMaintenance(ctx, cmp.Or(c.Target.Name, c.Target.Zone), c.Duration)
	if err != nil {
		return err
	}
	return c.Target.PrintResult(started, func(output command.Table) {
		output.AddRow(fmt.Sprintf("%s: in maintenance until %s", strings.Join(started.Nodes, ", "), started.Until.Format(time.RFC3339)))
	})
}

type maintenanceEndCommand struct {
	Target maintenanceTarget `embed:""`
}

func (c *maintenanceEndCommand) Validate() error { return c.Target.checkSelection() }

func (c *maintenanceEndCommand) Run(ctx context.Context, connection *client.Client) error {
	key, name, endMaintenance := "name", c.Target.Name, connection.EndNodeMaintenance
	if name == "" {
		key, name, endMaintenance = "zone", c.Target.Zone, connection.EndZoneMaintenance
	}
	if err := endMaintenance(ctx, name); err != nil {
		return err
	}
	return c.Target.PrintAction(key, name, "maintenance ended")
}
