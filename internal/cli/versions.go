package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

// VersionsCommand is `vodstore versions`.
type VersionsCommand struct {
	ID         string `arg:"" optional:"" help:"Video ID. Default: the videos whose retained versions hold the most space."`
	Connection `embed:""`
}

// Run lists the versions of one video, or the retained space of all.
func (c *VersionsCommand) Run(ctx context.Context, connection *client.Client) error {
	if c.ID == "" {
		return c.printRetention(ctx, connection)
	}
	list, err := connection.ListVersions(ctx, c.ID)
	if err != nil {
		return err
	}
	return c.printResult(list, func(output table) {
		output.addRow("VERSION", "SIZE", "DURATION", "UPLOADED", "SPACE", "STATE")
		for _, version := range list.Versions {
			state := "current"
			if !version.Current {
				state = "retained until " + formatTime(version.ExpiresAt)
			}
			output.addRow(version.Version, formatBytes(version.Size), formatSeconds(version.DurationSeconds), formatTime(version.CreatedAt), formatBytes(version.StoredBytes), state)
		}
		output.addRow(formatRetainedSpace(list.RetainedSpace))
	})
}

func (c *VersionsCommand) printRetention(ctx context.Context, connection *client.Client) error {
	report, err := connection.GetRetention(ctx)
	if err != nil {
		return err
	}
	return c.printResult(report, func(output table) {
		output.addRow("ID", "RETAINED", "SPACE")
		for _, entry := range report.Videos {
			output.addRow(entry.VideoID, entry.RetainedCount, formatBytes(entry.RetainedBytes))
		}
		output.addRow(formatRetainedSpace(report.RetainedSpace))
	})
}

func formatTime(value time.Time) string { return value.Local().Format(time.DateTime) }

func formatRetainedSpace(space api.RetainedSpace) string {
	return fmt.Sprintf("%d retained, holding %s", space.RetainedCount, formatBytes(space.RetainedBytes))
}

// describeReplacement tells what a write has replaced, and how to undo it.
func describeReplacement(record *api.Video) string {
	replaced := record.Replaced
	return fmt.Sprintf("replaced %s: it was %s, %s; undo until %s with: vodstore rollback %s %s",
		record.ID, formatBytes(replaced.Size), formatSeconds(replaced.DurationSeconds), formatTime(replaced.ExpiresAt), record.ID, replaced.Version)
}

// RollbackCommand is `vodstore rollback`.
type RollbackCommand struct {
	ID         string `arg:"" help:"Video ID."`
	Version    string `arg:"" optional:"" type:"nonempty" help:"A retained version. Default: the most recently replaced one."`
	Connection `embed:""`
}

// Run makes a retained version current.
func (c *RollbackCommand) Run(ctx context.Context, connection *client.Client) error {
	version, precondition := c.Version, client.Precondition{}
	// The precondition keeps the rollback from replacing a later upload.
	list, err := connection.ListVersions(ctx, c.ID)
	if err != nil {
		return err
	}
	if precondition.IfAbsent = len(list.Versions) == 0 || !list.Versions[0].Current; !precondition.IfAbsent {
		precondition.IfVersion = list.Versions[0].Version
	}
	if version == "" {
		// A conversion retains the earlier layout of the current version.
		index := slices.IndexFunc(list.Versions, func(listed api.Version) bool { return listed.Version != precondition.IfVersion })
		if index < 0 {
			return fmt.Errorf("video %q has no retained version", c.ID)
		}
		version = list.Versions[index].Version
	}
	record, err := connection.RollBack(ctx, c.ID, version, precondition)
	if err != nil {
		return err
	}
	return c.printResult(record, func(output table) {
		output.addRow(fmt.Sprintf("%s is at version %s: %s, %s", c.ID, record.Version, formatBytes(record.Size), formatSeconds(record.DurationSeconds)))
		if record.Replaced != nil {
			output.addRow(describeReplacement(record))
		}
	})
}

// PurgeCommand is `vodstore purge`.
type PurgeCommand struct {
	ID string `arg:"" help:"Video ID."`
	// A list, so that an empty shell variable is an invalid version and not a request to purge all.
	Versions   []string `arg:"" optional:"" name:"version" help:"Retained versions. Default: all of them."`
	Connection `embed:""`
}

// Run removes retained versions.
func (c *PurgeCommand) Run(ctx context.Context, connection *client.Client) error {
	purge, err := c.purgeVersions(ctx, connection)
	if err != nil {
		return err
	}
	return c.printResult(purge, func(output table) {
		output.addRow(fmt.Sprintf("%s: %d purged, freeing %s", c.ID, purge.PurgedCount, formatBytes(purge.FreedBytes)))
	})
}

func (c *PurgeCommand) purgeVersions(ctx context.Context, connection *client.Client) (*api.Purge, error) {
	if len(c.Versions) == 0 {
		return connection.PurgeVersions(ctx, c.ID, client.Precondition{})
	}
	total := &api.Purge{VideoID: c.ID}
	for _, version := range c.Versions {
		purge, err := connection.PurgeVersion(ctx, c.ID, version)
		if err != nil {
			return nil, err
		}
		if purge.PurgedCount == 0 {
			return nil, fmt.Errorf("video %q has no version %s", c.ID, version)
		}
		total.PurgedCount, total.FreedBytes = total.PurgedCount+1, total.FreedBytes+purge.FreedBytes
	}
	return total, nil
}
