//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

type catalogCommand struct {
	Init        catalogInitCommand        `cmd:"" help:"Prepare one metadata member's data directory for a new cluster, or for a restore."`
	Create      catalogCreateCommand      `cmd:"" help:"Open an empty, closed catalog as that of a new cluster."`
	Status      catalogStatusCommand      `cmd:"" help:"Show every member's replica of every shard."`
	Members     catalogMembersCommand     `cmd:"" help:"Show or change the metadata members and their shards, while the cluster serves."`
	Backup      catalogBackupCommand      `cmd:"" help:"Write the catalog of a running cluster to a file."`
	Restore     catalogRestoreCommand     `cmd:"" help:"Load a backup into an empty catalog, which may have another shard count."`
	Recover     catalogRecoverCommand     `cmd:"" help:"Restart shards that wait for lost members, from the newest remaining disk."`
	Rebuild     catalogRebuildCommand     `cmd:"" help:"Recover lost records from the storage nodes, without a backup."`
	DeclareLost catalogDeclareLostCommand `cmd:"" help:"Retire storage nodes for good, so that a rebuild finishes without them."`
	Ambiguous   catalogAmbiguousCommand   `cmd:"" help:"List the stored versions that have no record and no proof of a commit."`
	Adopt       catalogAdoptCommand       `cmd:"" help:"Verify ambiguous versions and give them records. The newest version of an ID becomes current."`
	Purge       catalogPurgeCommand       `cmd:"" help:"Delete the files of ambiguous versions."`
	Salvage     catalogSalvageCommand     `cmd:"" help:"List the uploads and takedowns that only retired storage nodes know, and apply the selected ones as new writes."`
}

type catalogFlags struct {
	Credentials string `required:"" type:"path" help:"Directory created by vodstore init."`
}

// useCatalog calls task with a client of the catalog and the cluster's credentials.
func (f catalogFlags) useCatalog(task func(store *catalog.Catalog, identity *credentials.Credentials) error) error {
	identity, err := credentials.Load(f.Credentials)
	if err != nil {
		return err
	}
	store, err := catalog.Open(identity)
	if err != nil {
		return err
	}
	defer store.Close()
	return task(store, identity)
}

type catalogInitCommand struct {
	catalogFlags `embed:""`
	Name         string `required:"" help:"Name of the metadata member."`
	DataDir      string `required:"" type:"path" help:"The member's data directory."`
	Restore      bool   `help:"Prepare for catalog restore or rebuild: the empty catalog stays closed. This is the default after the member's first initialization."`
}

func (c *catalogInitCommand) Run() error {
	identity, err := credentials.Load(c.Credentials)
	if err != nil {
		return err
	}
	isNew, err := server.Initialize(identity, c.Name, c.DataDir, c.Restore)
	if err != nil {
		return err
	} else if isNew {
		fmt.Printf("Initialized %s for a new cluster. After a loss of the catalog, repeat the command with --restore.\n", c.Name)
	} else {
		fmt.Printf("Initialized %s. An empty catalog stays closed: start the members, and run vodstore catalog restore or rebuild, or vodstore catalog create for a new cluster.\n", c.Name)
	}
	return nil
}

type catalogCreateCommand struct {
	catalogFlags `embed:""`
}

func (c *catalogCreateCommand) Run(ctx context.Context) error {
	return c.useCatalog(func(store *catalog.Catalog, _ *credentials.Credentials) error {
		err := store.Create(ctx)
		if err == nil {
			fmt.Println("Created an empty catalog.")
		}
		return err
	})
}

type catalogStatusCommand struct {
	catalogFlags `embed:""`
	JSON         bool `help:"Print one JSON object for each reachable member."`
}

func (c *catalogStatusCommand) Run(ctx context.Context) error {
	identity, err := credentials.Load(c.Credentials)
	if err != nil {
		return err
	}
	return c.printStatuses(os.Stdout, kv.SurveyCluster(ctx, control.NewHTTPClient(identity.NewTLSConfig()), identity).ListMemberStatuses())
}

// printStatuses returns an error unless all members serve.
func (c *catalogStatusCommand) printStatuses(output io.Writer, statuses []kv.MemberStatus) (err error) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if !c.JSON {
		fmt.Fprintln(table, "MEMBER\tSHARD\tAPPLIED\tDATABASE\tSTATE")
	}
	for _, status := range statuses {
		switch {
		case status.Err != nil:
			err = errors.Join(err, fmt.Errorf("%s is unreachable: %w", status.Name, status.Err))
			continue
		case !status.IsServing():
			err = errors.Join(err, fmt.Errorf("%s does not serve every shard", status.Name))
		}
		if c.JSON {
			err = errors.Join(err, json.NewEncoder(output).Encode(status.MemberStatus))
			continue
		}
		for index, shard := range status.Shards {
			if shard.IsNonVoter && !shard.Started {
				continue
			}
			if shard.IsOverQuota { // This is no error, because the rolling restart that ends it waits for this command's success.
				shard.Detail += "; is near its quota and refuses uploads"
			}
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\n", status.Name, index, shard.AppliedIndex, humanize.Bytes(uint64(shard.DatabaseBytes)), shard.Detail)
		}
	}
	return errors.Join(table.Flush(), err)
}
