//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const memberPollInterval = 250 * time.Millisecond

type catalogMembersCommand struct {
	catalogFlags     `embed:""`
	Add              []string `placeholder:"NAME=HOST:PORT" help:"Members to add. Start each with vodstore metadata --join first."`
	Remove           []string `placeholder:"NAME" help:"Members to remove. They may be down. Stop the others once the change is complete."`
	ReplicasPerShard *int     `placeholder:"COUNT" help:"Number of members that hold each shard: 3 or more, or 0 for all. It applies to later changes too."`
	NoWait           bool     `help:"Return once the change is stored. The members complete it in any case."`
	JSON             bool     `help:"Print one JSON object."`
}

func (c *catalogMembersCommand) Run(ctx context.Context) error {
	return c.useCatalog(func(store *catalog.Catalog, identity *credentials.Credentials) error {
		editor := membership.Editor{Catalog: store, Client: control.NewHTTPClient(identity.NewTLSConfig()), Credentials: identity}
		getMembers := editor.GetMembers
		if len(c.Add)+len(c.Remove) > 0 || c.ReplicasPerShard != nil {
			getMembers = func(ctx context.Context) (*api.CatalogMembers, error) { return c.changeMembers(ctx, editor) }
		}
		members, err := getMembers(ctx)
		if err != nil {
			return err
		}
		return c.printMembers(members)
	})
}

func (c *catalogMembersCommand) changeMembers(ctx context.Context, editor membership.Editor) (*api.CatalogMembers, error) {
	added, err := parseMembers("--add", c.Add, editor.Catalog.ShardCount())
	if err != nil {
		return nil, err
	}
	change := api.CatalogMembersChange{Remove: c.Remove, ReplicasPerShard: c.ReplicasPerShard}
	for _, member := range added {
		change.Add = append(change.Add, api.NewCatalogMember(member))
	}
	members, err := editor.ChangeMembers(ctx, change)
	for printed := []string(nil); err == nil && !c.NoWait && len(members.PendingSteps) > 0; {
		for _, step := range members.PendingSteps {
			if !slices.Contains(printed, step) {
				fmt.Fprintln(os.Stderr, step)
			}
		}
		if printed = members.PendingSteps; !wait.Sleep(ctx, memberPollInterval) {
			return nil, fmt.Errorf("the members continue the change: %w", ctx.Err())
		}
		if next, nextErr := editor.GetMembers(ctx); errors.Is(nextErr, kv.ErrUnavailable) {
			fmt.Fprintln(os.Stderr, nextErr)
		} else {
			members, err = next, nextErr
		}
	}
	return members, err
}

func (c *catalogMembersCommand) printMembers(members *api.CatalogMembers) error {
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(members)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEMBER\tADDRESS\tSHARDS\tPLANNED")
	for _, member := range members.Members {
		fmt.Fprintf(table, "%s\t%s\t%v\t%v\n", member.Name, member.Address, member.Shards, member.PlannedShards)
	}
	for _, step := range members.PendingSteps {
		fmt.Fprintln(table, step)
	}
	return table.Flush()
}
