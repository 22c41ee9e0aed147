//go:build linux

package main

import (
	"cmp"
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
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

type catalogSalvageCommand struct {
	catalogFlags `embed:""`
	Apply        bool     `env:"-" help:"Apply the selected writes instead of listing them. It needs --all, --takedowns or arguments."`
	All          bool     `env:"-" help:"Select every write."`
	Takedowns    bool     `env:"-" help:"Select every write but uploads, rollbacks, undeletes and changes of the site's role."`
	JSON         bool     `help:"Print one JSON object for each write."`
	Names        []string `arg:"" optional:"" name:"id-or-version" help:"Select the writes of these video IDs or versions."`
}

func (c *catalogSalvageCommand) Validate() error {
	if c.All && (c.Takedowns || len(c.Names) > 0) {
		return errors.New("got --all with --takedowns or arguments, expected only one selection")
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
		if err := prepareWrites(ctx, store, identity); err != nil {
			return err
		}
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

// salvagedWrite is a line of the command's output.
type salvagedWrite struct {
	ID            string             `json:"id"`
	Write         recovery.WriteKind `json:"write"`
	Version       string             `json:"version,omitempty"`
	IsCurrent     bool               `json:"current"`
	WrittenAt     time.Time          `json:"written_at,omitzero"`
	FragmentCount int                `json:"fragment_count,omitempty"`
	Patterns      []string           `json:"patterns,omitzero"`
}

func (c *catalogSalvageCommand) printWrites(writes []recovery.LostWrite) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if !c.JSON && len(writes) > 0 {
		fmt.Fprintln(table, "ID\tWRITE\tVERSION\tDETAIL")
	}
	for _, write := range writes {
		line := salvagedWrite{write.ID, write.Kind, "", write.IsCurrent, write.WrittenAt, write.FragmentCount, write.Patterns}
		if write.Version != (video.Version{}) {
			line.Version = write.Version.String()
		}
		if !c.JSON {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", line.ID, line.Write, cmp.Or(line.Version, "all"), describeWrite(&write))
		} else if err := json.NewEncoder(os.Stdout).Encode(line); err != nil {
			return err
		}
	}
	return table.Flush()
}

func describeWrite(write *recovery.LostWrite) string {
	writtenAt := write.WrittenAt.Format(time.RFC3339)
	switch {
	case write.Kind == recovery.WriteHide:
		return fmt.Sprintf("hides %.200q", write.Patterns)
	case write.Kind == recovery.WriteRestriction:
		return fmt.Sprintf("leaves %.200q public", write.Patterns)
	case write.Kind == recovery.WriteRollback && !write.IsCurrent:
		return writtenAt + ", becomes the last replaced version"
	case write.Kind != recovery.WriteUpload:
		return writtenAt
	}
	detail := fmt.Sprintf("%s, %d fragments, is retained", writtenAt, write.FragmentCount)
	if write.IsCurrent {
		detail = fmt.Sprintf("%s, %d fragments, becomes current", writtenAt, write.FragmentCount)
	} else if video.IsStagingID(write.ID) {
		detail = fmt.Sprintf("%s, %d fragments, S3 writes", writtenAt, write.FragmentCount)
	} else if write.IsTrashed {
		detail = fmt.Sprintf("%s, %d fragments, goes to the trash", writtenAt, write.FragmentCount)
	}
	if len(write.Patterns) > 0 {
		detail += fmt.Sprintf("; its public files %.200q need vodstore files publish", write.Patterns)
	}
	return detail
}
