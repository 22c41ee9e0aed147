package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/format/video"
)

// PastTime is a flag with an RFC 3339 time, or a duration before now.
type PastTime struct{ time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *PastTime) UnmarshalText(text []byte) error {
	if age, err := time.ParseDuration(string(text)); err == nil && age >= 0 {
		t.Time = time.Now().Add(-age)
	} else if t.Time, err = time.Parse(time.RFC3339, string(text)); err != nil {
		return fmt.Errorf("the time is %q, expected one such as 2030-01-31T20:00:00Z, or an age such as 90m", text)
	}
	return nil
}

// UnmarshalJSON hides that of time.Time, which the flag parser would prefer.
func (t *PastTime) UnmarshalJSON(text []byte) error { return t.UnmarshalText(bytes.Trim(text, `"`)) }

// trashSelection holds the flags that select deletes.
type trashSelection struct {
	DeletedBy string   `env:"-" type:"nonempty" placeholder:"TOKEN" help:"Select the deletes of the API token with this name."`
	Since     PastTime `env:"-" placeholder:"TIME" help:"Select the deletes from this RFC 3339 time on, or of this last duration, such as 90m."`
	Until     PastTime `env:"-" placeholder:"TIME" help:"Select the deletes before this time."`
}

// listDeletes returns the selected deletes of ids, or of all videos without any.
func (s *trashSelection) listDeletes(ctx context.Context, connection *client.Client, ids []string, limit uint) (videos []api.DeletedVideo, err error) {
	if videos = []api.DeletedVideo{}; len(ids) == 0 {
		ids = []string{""}
	} else if slices.Contains(ids, "") {
		return nil, video.ValidateID("")
	}
	for _, id := range ids {
		for deleted, err := range connection.ListTrash(ctx, client.TrashOptions{ID: id, DeletedBy: s.DeletedBy, Since: s.Since.Time, Until: s.Until.Time}) {
			if err != nil {
				return nil, err
			} else if limit > 0 && len(videos) == int(limit) {
				fmt.Fprintln(os.Stderr, "more videos follow: pass --limit 0")
				return videos, nil
			}
			videos = append(videos, deleted)
		}
	}
	return videos, nil
}

// TrashCommand is `vodstore trash`.
type TrashCommand struct {
	List  listTrashCommand  `cmd:"" default:"withargs" help:"List the deletes that can be undone."`
	Erase eraseTrashCommand `cmd:"" help:"Destroy deleted videos before their retention ends."`
}

type listTrashCommand struct {
	IDs                []string       `arg:"" optional:"" name:"id" help:"Video IDs. Default: all."`
	Selection          trashSelection `embed:""`
	Limit              uint           `default:"1000" help:"Maximum number of videos; 0 lists all."`
	command.Connection `embed:""`
}

func (c *listTrashCommand) Run(ctx context.Context, connection *client.Client) error {
	videos, err := c.Selection.listDeletes(ctx, connection, c.IDs, c.Limit)
	if err != nil {
		return err
	}
	return c.PrintResult(map[string]any{"videos": videos}, func(output command.Table) {
		output.AddRow("ID", "VERSION", "SIZE", "DELETED", "TOKEN", "ADDRESS", "KEPT UNTIL")
		for _, deleted := range videos {
			if deleted.AlsoDeletedBy != "" {
				deleted.DeletedBy = cmp.Or(deleted.DeletedBy, "-") + "," + deleted.AlsoDeletedBy
			}
			output.AddRow(deleted.ID, deleted.Version, command.FormatBytes(deleted.Size), command.FormatTime(deleted.DeletedAt),
				cmp.Or(deleted.DeletedBy, "-"), cmp.Or(deleted.Address, "-"), command.FormatTime(deleted.ExpiresAt))
		}
	})
}

type eraseTrashCommand struct {
	IDs                []string `arg:"" name:"id" help:"IDs of deleted videos."`
	command.Connection `embed:""`
}

func (c *eraseTrashCommand) Run(ctx context.Context, connection *client.Client) error {
	return writeEachVideo(ctx, &c.Connection, c.IDs, "erased", func(id string) error {
		purge, err := connection.EraseVideo(ctx, id)
		if err == nil && purge.PurgedCount == 0 {
			return fmt.Errorf("video %q is not in the trash", id)
		}
		return err
	})
}

// UndeleteCommand is `vodstore undelete`.
type UndeleteCommand struct {
	IDs                []string       `arg:"" optional:"" name:"id" help:"Video IDs. Without any, --deleted-by or --since selects them."`
	Selection          trashSelection `embed:""`
	FromVersion        string         `env:"-" type:"nonempty" placeholder:"VERSION" help:"Undo the delete of this version of one ID, instead of its last delete."`
	command.Connection `embed:""`
}

// Validate is called by the flag parser.
func (c *UndeleteCommand) Validate() error {
	if len(c.IDs) == 0 && c.Selection.DeletedBy == "" && c.Selection.Since.IsZero() {
		return errors.New("expected video IDs, --deleted-by or --since")
	} else if c.FromVersion != "" && (len(c.IDs) != 1 || c.Selection != trashSelection{}) {
		return errors.New("--from-version expects exactly one video ID, and no other selection")
	}
	return nil
}

// Run continues after a video that cannot be restored. Of several selected deletes of one ID, it undoes the first, which restores the state before them.
func (c *UndeleteCommand) Run(ctx context.Context, connection *client.Client) error {
	if c.Selection == (trashSelection{}) {
		return writeEachVideo(ctx, &c.Connection, c.IDs, "undeleted", func(id string) error {
			_, err := connection.UndeleteVideo(ctx, id, c.FromVersion)
			return err
		})
	}
	deletes, err := c.Selection.listDeletes(ctx, connection, c.IDs, 0)
	if err != nil {
		return err
	} else if len(deletes) == 0 {
		return errors.New("the trash has no delete that matches: see vodstore trash list")
	}
	firstDeletes, versionsByID := map[string]api.DeletedVideo{}, map[string][]string{}
	for _, deleted := range deletes {
		versionsByID[deleted.ID] = append(versionsByID[deleted.ID], deleted.Version)
		if first, found := firstDeletes[deleted.ID]; !found || deleted.DeletedAt.Before(first.DeletedAt) {
			firstDeletes[deleted.ID] = deleted
		}
	}
	ids := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(c.IDs), maps.Keys(firstDeletes)))))
	return writeEachVideo(ctx, &c.Connection, ids, "undeleted", func(id string) error {
		if firstDeletes[id].Version == "" {
			return fmt.Errorf("the trash has no delete of video %q that matches", id)
		}
		_, err := connection.UndeleteVideo(ctx, id, firstDeletes[id].Version)
		if later := slices.DeleteFunc(versionsByID[id], func(version string) bool { return version == firstDeletes[id].Version }); err == nil && len(later) > 0 {
			fmt.Fprintf(os.Stderr, "warning: %s: version %s is restored, from the first selected delete, and the later versions %s stay in the trash; to restore one, delete the video and pass --from-version\n",
				id, firstDeletes[id].Version, strings.Join(later, ", "))
		}
		return err
	})
}
