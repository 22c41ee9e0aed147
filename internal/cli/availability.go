package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
)

// AvailabilityCommand is `vodstore availability`.
type AvailabilityCommand struct {
	Videos              videoArguments `embed:""`
	command.PeriodFlags `embed:""`
	Always              bool `help:"Remove both bounds."`
}

// Help returns the examples of the command's help.
func (c *AvailabilityCommand) Help() string {
	return `Without a flag, it prints the availability. With one bound, it removes the other.

Examples:

	vodstore availability pilot --from 2030-01-31T20:00:00Z --until 2031-01-31T20:00:00Z
	vodstore link pilot --preview`
}

// Validate checks the flags.
func (c *AvailabilityCommand) Validate() error {
	if c.Always && c.HasBound() {
		return errors.New("--always cannot be combined with --from or --until")
	}
	return nil
}

// Run shows or sets the period.
func (c *AvailabilityCommand) Run(ctx context.Context, connection *client.Client) error {
	if !c.Always && !c.HasBound() {
		return c.Videos.printAvailabilities(ctx, connection.GetAvailability)
	}
	return c.Videos.printAvailabilities(ctx, func(ctx context.Context, id string) (*api.Availability, error) {
		return connection.SetPeriod(ctx, id, api.Period(c.PeriodFlags))
	})
}

// WithdrawCommand is `vodstore withdraw`.
type WithdrawCommand struct {
	Videos videoArguments `embed:""`
}

// Run withdraws each video.
func (c *WithdrawCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Videos.printAvailabilities(ctx, connection.WithdrawVideo)
}

// PublishCommand is `vodstore publish`.
type PublishCommand struct {
	Videos videoArguments `embed:""`
}

// Run publishes each video.
func (c *PublishCommand) Run(ctx context.Context, connection *client.Client) error {
	return c.Videos.printAvailabilities(ctx, connection.PublishVideo)
}

type videoArguments struct {
	IDs                []string `arg:"" name:"id" help:"Video IDs."`
	command.Connection `embed:""`
}

// printAvailabilities prints the result of call for each video. It continues after one that fails.
func (a *videoArguments) printAvailabilities(ctx context.Context, call func(context.Context, string) (*api.Availability, error)) (failures error) {
	for index, id := range a.IDs {
		availability, err := call(ctx, id)
		if err == nil {
			result := struct {
				ID string `json:"id"`
				*api.Availability
			}{id, availability}
			err = a.PrintResult(result, func(output command.Table) { output.AddRow(id + ": " + command.FormatAvailability(availability)) })
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", id, err))
		}
		if ctx.Err() != nil || command.IsBatchError(err) {
			return errors.Join(failures, describeRemainingIDs(ctx, a.IDs[index+1:]))
		}
	}
	return failures
}
