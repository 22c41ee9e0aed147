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
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/sovira/vodstore/internal/controller/recovery"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const adoptionBatchSize = 100

type ambiguousTask func(*catalog.Catalog, *credentials.Credentials, *recovery.AmbiguousList) error

// useAmbiguousVersions calls task with the current list of ambiguous versions.
func (f catalogFlags) useAmbiguousVersions(ctx context.Context, task ambiguousTask) error {
	return f.useCatalog(func(store *catalog.Catalog, identity *credentials.Credentials) error {
		if err := prepareWrites(ctx, store, identity); err != nil { // A read publishes the pending writes of its video.
			return err
		}
		list, err := recovery.ListAmbiguousVersions(ctx, store, control.NewHTTPClient(identity.NewTLSConfig()))
		if err != nil {
			return err
		}
		if list.NodesErr != nil {
			fmt.Fprintf(os.Stderr, "warning: the files of these storage nodes are not included:\n%v\n", list.NodesErr)
		}
		return task(store, identity, list)
	})
}

type catalogAmbiguousCommand struct {
	catalogFlags `embed:""`
	JSON         bool `help:"Print one JSON object for each version."`
}

func (c *catalogAmbiguousCommand) Run(ctx context.Context) error {
	return c.useAmbiguousVersions(ctx, func(store *catalog.Catalog, _ *credentials.Credentials, list *recovery.AmbiguousList) error {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		if !c.JSON {
			fmt.Fprintln(table, "ID\tVERSION\tWRITTEN\tSIZE\tFRAGMENTS\tCURRENT VERSION CREATED")
		}
		for _, version := range list.Versions {
			currentCreatedAt, size := "", version.FragmentBytes*video.DataFragments
			if current, err := store.GetVideo(ctx, version.ID); err == nil {
				currentCreatedAt = current.CreatedAt.Format(time.RFC3339)
			} else if !errors.Is(err, kv.ErrNotFound) {
				return err
			}
			if !c.JSON {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\n", cmp.Or(version.ID, "(unreadable)"), version.Version, version.ModifiedAt.Format(time.RFC3339),
					humanize.Bytes(uint64(size)), version.CountFragments(), currentCreatedAt)
			} else if err := json.NewEncoder(os.Stdout).Encode(map[string]any{
				"id": version.ID, "version": version.Version.String(), "written_at": version.ModifiedAt, "approximate_size": size,
				"fragment_count": version.CountFragments(), "current_created_at": currentCreatedAt,
			}); err != nil {
				return err
			}
		}
		return table.Flush()
	})
}

// ambiguousSelection holds the arguments that select ambiguous versions.
type ambiguousSelection struct {
	catalogFlags `embed:""`
	All          bool     `help:"Select every ambiguous version, except those on retired nodes."`
	Names        []string `arg:"" optional:"" name:"id-or-version" help:"Video IDs or versions, as listed by catalog ambiguous."`
}

func (s *ambiguousSelection) Validate() error {
	if s.All == (len(s.Names) > 0) {
		return fmt.Errorf("got --all=%t and %d arguments, expected either --all or video IDs and versions", s.All, len(s.Names))
	}
	return nil
}

func (s *ambiguousSelection) selectVersions(list *recovery.AmbiguousList) (selected []*recovery.AmbiguousVersion, err error) {
	isMatched := map[string]bool{}
	for _, version := range list.Versions {
		if s.All && version.IsOnRetiredNode {
			fmt.Fprintf(os.Stderr, "Skipped %s %s, which is on a retired node: see vodstore catalog salvage.\n", version.ID, version.Version)
		} else if s.All || version.ID != "" && slices.Contains(s.Names, version.ID) || slices.Contains(s.Names, version.Version.String()) {
			selected, isMatched[version.ID], isMatched[version.Version.String()] = append(selected, version), true, true
		}
	}
	for _, name := range s.Names {
		if !isMatched[name] {
			return nil, fmt.Errorf("%q is neither the video ID nor the version of an ambiguous version", name)
		}
	}
	return selected, nil
}

// changeVersions calls task with the selected versions, and then requests an audit, which repairs
// adopted versions and updates the status.
func (s *ambiguousSelection) changeVersions(ctx context.Context, task ambiguousTask) error {
	return s.useAmbiguousVersions(ctx, func(store *catalog.Catalog, identity *credentials.Credentials, list *recovery.AmbiguousList) (err error) {
		if list.Versions, err = s.selectVersions(list); err != nil {
			return err
		}
		defer recovery.RequestAudit(ctx, store, control.NewHTTPClient(identity.NewTLSConfig()))
		return task(store, identity, list)
	})
}

type catalogAdoptCommand struct {
	ambiguousSelection `embed:""`
}

func (c *catalogAdoptCommand) Run(ctx context.Context) error {
	return c.changeVersions(ctx, func(store *catalog.Catalog, identity *credentials.Credentials, list *recovery.AmbiguousList) error {
		adopter, err := recovery.NewAdopter(ctx, store, identity, list.Versions)
		if err != nil {
			return err
		}
		defer adopter.Close()
		list.Versions = slices.DeleteFunc(list.Versions, func(version *recovery.AmbiguousVersion) bool {
			isSkipped := c.All && video.IsStagingID(version.ID)
			if isSkipped {
				fmt.Fprintf(os.Stderr, "Skipped %s %s, which holds unacknowledged S3 writes: run vodstore catalog purge.\n", version.ID, version.Version)
			}
			return isSkipped
		})
		failedCount := 0
		for batch := range slices.Chunk(list.Versions, adoptionBatchSize) {
			for index, err := range adopter.AdoptVersions(ctx, batch) {
				if err == nil {
					err = printAdoption(ctx, store, batch[index].Reference)
				}
				if err != nil {
					failedCount++
					fmt.Fprintf(os.Stderr, "Failed to adopt %s %s: %v\n", batch[index].ID, batch[index].Version, err)
				}
			}
		}
		if failedCount > 0 {
			return fmt.Errorf("%d of %d versions were not adopted", failedCount, len(list.Versions))
		}
		fmt.Printf("Adopted %d versions.\n", len(list.Versions))
		return nil
	})
}

func printAdoption(ctx context.Context, store *catalog.Catalog, reference video.Reference) error {
	adopted, err := store.GetVersion(ctx, reference)
	isTrashed := errors.Is(err, catalog.ErrVersionNotFound)
	if isTrashed {
		adopted, err = store.GetStoredVersion(ctx, reference)
	}
	if err != nil {
		return err
	}
	state := "current"
	switch {
	case isTrashed:
		state = "in the trash until " + adopted.ExpiresAt.Format(time.RFC3339) + ", because a delete has followed it"
	case !adopted.ExpiresAt.IsZero():
		state = "retained until " + adopted.ExpiresAt.Format(time.RFC3339)
	case adopted.Availability.IsWithdrawn:
		state = "current, and withdrawn until vodstore publish"
	}
	fmt.Printf("%s %s is %s.\n", reference.ID, reference.Version, state)
	return nil
}

type catalogPurgeCommand struct {
	ambiguousSelection `embed:""`
}

func (c *catalogPurgeCommand) Run(ctx context.Context) error {
	return c.changeVersions(ctx, func(store *catalog.Catalog, identity *credentials.Credentials, list *recovery.AmbiguousList) error {
		if list.NodesErr != nil {
			return errors.New("a storage node that does not answer may have the markers of these versions: start it or remove it first")
		}
		if err := recovery.PurgeAmbiguousVersions(ctx, store, control.NewHTTPClient(identity.NewTLSConfig()), list.Versions); err != nil {
			return err
		}
		fmt.Printf("Purged %d versions.\n", len(list.Versions))
		return nil
	})
}
