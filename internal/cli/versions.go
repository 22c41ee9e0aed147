package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// VersionsCommand is `vodstore versions`.
type VersionsCommand struct {
	ID                 string `arg:"" optional:"" help:"Video ID. Default: the videos whose retained versions hold the most space."`
	command.Connection `embed:""`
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
	return c.PrintResult(list, func(output command.Table) {
		output.AddRow("VERSION", "SIZE", "DURATION", "UPLOADED", "SPACE", "STATE")
		for _, version := range list.Versions {
			state := "current"
			if !version.Current {
				state = "retained until " + command.FormatTime(version.ExpiresAt)
			}
			output.AddRow(version.Version, command.FormatBytes(version.Size), command.FormatSeconds(version.DurationSeconds), command.FormatTime(version.CreatedAt), command.FormatBytes(version.StoredBytes), state)
		}
		output.AddRow(formatRetainedSpace(list.RetainedSpace))
	})
}

func (c *VersionsCommand) printRetention(ctx context.Context, connection *client.Client) error {
	report, err := connection.GetRetention(ctx)
	if err != nil {
		return err
	}
	return c.PrintResult(report, func(output command.Table) {
		output.AddRow("ID", "RETAINED", "SPACE")
		for _, entry := range report.Videos {
			output.AddRow(entry.VideoID, entry.RetainedCount, command.FormatBytes(entry.RetainedBytes))
		}
		if output.AddRow(formatRetainedSpace(report.RetainedSpace)); report.TrashCount > 0 {
			output.AddRow(fmt.Sprintf("%d in the trash, holding %s", report.TrashCount, command.FormatBytes(report.TrashBytes)))
		}
	})
}

func formatRetainedSpace(space api.RetainedSpace) string {
	return fmt.Sprintf("%d retained, holding %s", space.RetainedCount, command.FormatBytes(space.RetainedBytes))
}

// RollbackCommand is `vodstore rollback`.
type RollbackCommand struct {
	ID                 string `arg:"" help:"Video ID."`
	Version            string `arg:"" optional:"" type:"nonempty" help:"A retained version. Default: the most recently replaced one."`
	command.Connection `embed:""`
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
	return c.PrintResult(record, func(output command.Table) {
		output.AddRow(fmt.Sprintf("%s is at version %s: %s, %s", c.ID, record.Version, command.FormatBytes(record.Size), command.FormatSeconds(record.DurationSeconds)))
		if record.Replaced != nil {
			output.AddRow(upload.DescribeReplacement(record))
		}
	})
}

// PurgeCommand is `vodstore purge`.
type PurgeCommand struct {
	ID string `arg:"" help:"Video ID."`
	// A list, so that an empty shell variable is an invalid version and not a request to purge all.
	Versions           []string `arg:"" optional:"" name:"version" help:"Retained versions. Default: all of them."`
	command.Connection `embed:""`
}

// Run removes retained versions.
func (c *PurgeCommand) Run(ctx context.Context, connection *client.Client) error {
	purge, err := c.purgeVersions(ctx, connection)
	if err != nil {
		return err
	}
	return c.PrintResult(purge, func(output command.Table) {
		output.AddRow(fmt.Sprintf("%s: %d purged, freeing %s", c.ID, purge.PurgedCount, command.FormatBytes(purge.FreedBytes)))
	})
}

func (c *PurgeCommand) purgeVersions(ctx context.Context, connection *client.Client) (*api.Purge, error) {
	if len(c.Versions) == 0 {
		return connection.PurgeVersions(ctx, c.ID, client.Precondition{})
	}
	total := &api.Purge{VideoID: c.ID}
	var absentVersions []string // An interrupted command may have purged them.
	for _, version := range c.Versions {
		purge, err := connection.PurgeVersion(ctx, c.ID, version)
		if err != nil {
			return nil, err
		}
		if purge.PurgedCount == 0 {
			absentVersions = append(absentVersions, version)
			continue
		}
		total.PurgedCount, total.FreedBytes = total.PurgedCount+1, total.FreedBytes+purge.FreedBytes
	}
	if len(absentVersions) > 0 {
		return nil, fmt.Errorf("video %q has no version %s (other versions purged: %d)", c.ID, strings.Join(absentVersions, ", "), total.PurgedCount)
	}
	return total, nil
}
