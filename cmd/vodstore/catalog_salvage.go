//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/sovira/vodstore/internal/controller/recovery"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

type catalogSalvageCommand struct {
	catalogFlags `embed:""`
	Apply        bool     `env:"-" help:"Apply the selected writes instead of listing them. It needs --all, --takedowns or arguments."`
	All          bool     `env:"-" help:"Select every write."`
	Takedowns    bool     `env:"-" help:"Select every delete, purge and hide."`
	JSON         bool     `help:"Print one JSON object for each write."`
	Names        []string `arg:"" optional:"" name:"id-or-version" help:"Select the writes of these video IDs or versions."`
}

func (c *catalogSalvageCommand) Validate() error {
	if c.All && (c.Takedowns || len(c.Names) > 0) {
		return errors.New("got --all and another selection, expected only one")
	} else if c.Apply && !c.All && !c.Takedowns && len(c.Names) == 0 {
		return errors.New("--apply needs a selection: --all, --takedowns, or video IDs and versions")
	}
	return nil
}

func (c *catalogSalvageCommand) isSelected(write *recovery.LostWrite) bool {
	return !c.Takedowns && len(c.Names) == 0 || c.Takedowns && write.IsTakedown() ||
		slices.ContainsFunc(c.Names, func(name string) bool { return name == write.ID || name == write.Version.String() })
}

func (c *catalogSalvageCommand) Run(ctx context.Context) error {
	return c.useCatalog(func(store *catalog.Catalog, identity *credentials.Credentials) error {
		client := control.NewHTTPClient(identity.NewTLSConfig())
		salvage, err := recovery.ListLostWrites(ctx, store, client)
		if err != nil {
			return err
		} else if len(salvage.NodeNames) == 0 {
			return errors.New("no retired storage node is registered: start vodstore storage on the returned disks, under their former --name")
		}
		for _, name := range c.Names {
			if !slices.ContainsFunc(salvage.Writes, func(write recovery.LostWrite) bool { return name == write.ID || name == write.Version.String() }) {
				return fmt.Errorf("%q is neither the video ID nor the version of a listed write", name)
			}
		}
		selected := slices.DeleteFunc(slices.Clone(salvage.Writes), func(write recovery.LostWrite) bool { return !c.isSelected(&write) })
		if !c.Apply {
			fmt.Fprintf(os.Stderr, "The catalog lacks %s of %s.\n", english.Plural(len(salvage.Writes), "write", ""), strings.Join(salvage.NodeNames, ", "))
			return c.printWrites(selected)
		}
		if err := markers.AttachOnce(ctx, store, identity); err != nil {
			return err
		}
		defer recovery.RequestAudit(ctx, store, client)
		return c.applyWrites(ctx, salvage, selected)
	})
}

func (c *catalogSalvageCommand) applyWrites(ctx context.Context, salvage *recovery.Salvage, selected []recovery.LostWrite) error {
	var applied []recovery.LostWrite
	var failures error
	for _, first := range slices.CompactFunc(slices.Clone(selected), func(a, b recovery.LostWrite) bool { return a.ID == b.ID }) {
		writes, err := salvage.ApplyWrites(ctx, first.ID, c.isSelected)
		if applied = append(applied, writes...); err != nil {
			failures = errors.Join(failures, fmt.Errorf("video %q: %w", first.ID, err))
		}
	}
	fmt.Fprintf(os.Stderr, "Applied %d of %s.\n", len(applied), english.Plural(len(selected), "selected write", ""))
	return errors.Join(c.printWrites(applied), failures)
}

func (c *catalogSalvageCommand) printWrites(writes []recovery.LostWrite) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if !c.JSON && len(writes) > 0 {
		fmt.Fprintln(table, "ID\tWRITE\tVERSION\tROLE\tWRITTEN\tFRAGMENTS")
	}
	for _, write := range writes {
		role, fragmentCount := "retained", "-"
		if write.IsCurrent {
			role = "current"
		}
		fields := map[string]any{"id": write.ID, "write": write.Kind, "version": write.Version.String(), "role": role, "written_at": write.WrittenAt}
		if write.Kind == recovery.WriteUpload {
			fields["fragment_count"], fragmentCount = write.FragmentCount, fmt.Sprint(write.FragmentCount)
		}
		if !c.JSON {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", write.ID, write.Kind, write.Version, role, write.WrittenAt.Format(time.RFC3339), fragmentCount)
		} else if err := json.NewEncoder(os.Stdout).Encode(fields); err != nil {
			return err
		}
	}
	return table.Flush()
}
