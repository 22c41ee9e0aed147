//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

type catalogRecoverCommand struct {
	catalogFlags   `embed:""`
	AcceptDataLoss bool `help:"Confirm that writes which only the lost members held may disappear."`
}

func (c *catalogRecoverCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("forced recovery may lose acknowledged writes: start the missing members if you can, or pass --accept-data-loss")
	}
	identity, err := credentials.Load(c.Credentials)
	if err != nil {
		return err
	}
	if err := server.Recover(ctx, identity); err != nil {
		return err
	}
	if err := server.WaitForIncarnation(ctx, identity); err != nil {
		return err
	}
	fmt.Println("Every shard serves. Start the other nodes: the controller then recovers later writes from the storage nodes.")
	return nil
}

type catalogRebuildCommand struct {
	catalogFlags `embed:""`
}

func (c *catalogRebuildCommand) Run(ctx context.Context) error {
	return c.useCatalog(func(store *catalog.Catalog, identity *credentials.Credentials) error {
		if err := store.BeginIncarnation(ctx); err != nil {
			return err
		}
		if err := server.WaitForIncarnation(ctx, identity); err != nil {
			return err
		}
		fmt.Println("The controller rebuilds the catalog once the storage nodes answer. Until then no video can be started: see vodstore status.")
		return nil
	})
}

type catalogDeclareLostCommand struct {
	catalogFlags   `embed:""`
	Nodes          []string `arg:"" help:"The storage nodes that vodstore status lists as awaited."`
	AcceptDataLoss bool     `help:"Confirm that writes which only these nodes recorded may be undone."`
}

func (c *catalogDeclareLostCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("uploads and deletions that only these nodes recorded will be undone: start the nodes if you can, or pass --accept-data-loss")
	}
	return c.useCatalog(func(store *catalog.Catalog, _ *credentials.Credentials) error {
		if err := store.DeclareNodesLost(ctx, c.Nodes); err != nil {
			return err
		}
		fmt.Printf("The rebuild no longer waits for %s. It retires those that still do not answer: if they return, run vodstore catalog salvage.\n", strings.Join(c.Nodes, ", "))
		return nil
	})
}
