package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// ListCommand is `vodstore list`.
type ListCommand struct {
	Prefix             string `arg:"" optional:"" help:"List only the IDs that start with this."`
	After              string `placeholder:"ID" help:"Start after this ID."`
	Limit              uint   `default:"1000" help:"Maximum number of videos; 0 lists all."`
	command.Connection `embed:""`
}

// Run lists videos in ID order.
func (c *ListCommand) Run(ctx context.Context, connection *client.Client) error {
	list := api.VideoList{Videos: []api.Video{}}
	for record, err := range connection.ListVideos(ctx, client.ListOptions{Prefix: c.Prefix, After: c.After}) {
		if err != nil {
			return err
		}
		if c.Limit > 0 && len(list.Videos) == int(c.Limit) {
			defer fmt.Fprintf(os.Stderr, "more videos follow: pass --after %s, or --limit 0\n", list.Videos[c.Limit-1].ID)
			break
		}
		list.Videos = append(list.Videos, record)
	}
	return c.PrintResult(list, func(output command.Table) { addVideoRows(output, list.Videos) })
}

func addVideoRows(output command.Table, videos []api.Video) {
	output.AddRow("ID", "SIZE", "DURATION", "SEGMENTS", "UPLOADED")
	for _, record := range videos {
		if record.Version == "" {
			output.AddRow(record.ID, strings.Join(record.Warnings, "; "))
			continue
		}
		output.AddRow(record.ID, command.FormatBytes(record.Size), command.FormatSeconds(record.DurationSeconds), record.SegmentCount, command.FormatTime(record.CreatedAt))
	}
}

// InfoCommand is `vodstore info`.
type InfoCommand struct {
	ID                 string `arg:"" help:"Video ID."`
	command.Connection `embed:""`
}

// Run shows a video's record and, while a controller leads, its schedule.
func (c *InfoCommand) Run(ctx context.Context, connection *client.Client) error {
	record, err := connection.GetVideo(ctx, c.ID)
	if err != nil {
		return err
	}
	scheduleContext, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	schedule, err := connection.GetSchedule(scheduleContext, c.ID)
	if err != nil {
		fmt.Fprintln(os.Stderr, "warning: read probabilities are unavailable:", command.EscapeControls(err.Error()))
	}
	var retained api.RetainedSpace
	if versions, err := connection.ListVersions(ctx, c.ID); err == nil {
		retained = versions.RetainedSpace
	} else {
		fmt.Fprintln(os.Stderr, "warning: retained versions are unavailable:", command.EscapeControls(err.Error()))
	}
	result := struct {
		*api.Video
		api.RetainedSpace
		Schedule *api.Schedule `json:"schedule,omitempty"`
	}{record, retained, schedule}
	return c.PrintResult(result, func(output command.Table) {
		output.AddRow("ID", record.ID)
		if record.SourceName != "" {
			output.AddRow("Original name", strconv.Quote(record.SourceName))
		}
		if record.Availability != nil {
			output.AddRow("Availability", command.FormatAvailability(record.Availability))
		}
		output.AddRow("Version", record.Version)
		output.AddRow("Uploaded", command.FormatTime(record.CreatedAt))
		output.AddRow("Size", fmt.Sprintf("%s (%d bytes)", command.FormatBytes(record.Size), record.Size))
		output.AddRow("SHA-256", record.SHA256)
		output.AddRow("Duration", fmt.Sprintf("%s in %d segments", command.FormatSeconds(record.DurationSeconds), record.SegmentCount))
		if record.PlaybackPath != "" {
			output.AddRow("Playlist", connection.Gateway()+record.PlaybackPath)
			output.AddRow("Watch", upload.FormatWatchURL(connection, record))
		}
		if retained.RetainedCount > 0 {
			output.AddRow("Earlier versions", formatRetainedSpace(retained))
		}
		for _, warning := range record.Warnings {
			output.AddRow("Warning", warning)
		}
		if len(record.Replicas) > 0 {
			output.AddRow("Read replicas", command.FormatBytes(record.ReplicaBytes)+" on "+strings.Join(record.Replicas, ", "))
		}
		if schedule != nil {
			addSchedule(output, schedule)
			return
		}
		for fragment, servers := range record.Fragments {
			output.AddRow(fmt.Sprint("Fragment ", fragment), strings.Join(servers, ", "))
		}
	})
}

func addSchedule(output command.Table, schedule *api.Schedule) {
	output.AddRow("Demand", fmt.Sprintf("%.1f segment reads/s", schedule.ReadsPerSecond))
	if bounds := schedule.Bounds; bounds != nil {
		output.AddRow("Startup bounds", fmt.Sprintf("mean %.3g s, p99 %.3g s, P(over %g s) %.3g", bounds.MeanStartupSeconds, bounds.P99StartupSeconds, bounds.DeadlineSeconds, bounds.LateStartProbability))
		output.AddRow("Stall bounds", fmt.Sprintf("mean %.3g s in a playback, P(any stall) %.3g", bounds.MeanStallSeconds, bounds.StallTailProbability))
	} else {
		output.AddRow("Stall bounds", "none: a server is overloaded or not measured yet")
	}
	output.AddRow()
	output.AddRow("FRAGMENT", "SERVER", "COPY", "STATE", "PROBABILITY", "UTILIZATION")
	for _, entry := range schedule.Copies {
		state := api.NodeDown
		if entry.Up {
			state = api.NodeUp
		}
		output.AddRow(entry.Fragment, entry.Node, formatCopyKind(entry.Extra), state, fmt.Sprintf("%.3f", entry.Probability), command.FormatPercent(entry.Utilization))
	}
}

func formatCopyKind(isExtra bool) string {
	if isExtra {
		return "extra"
	}
	return "home"
}

// DeleteCommand is `vodstore delete`.
type DeleteCommand struct {
	IDs                []string `arg:"" name:"id" help:"Video IDs."`
	Erase              bool     `env:"-" help:"Also destroy the IDs' versions in the trash, so that the delete cannot be undone."`
	command.Connection `embed:""`
}

// Run deletes each video, continuing after one that cannot be deleted.
func (c *DeleteCommand) Run(ctx context.Context, connection *client.Client) error {
	return writeEachVideo(ctx, &c.Connection, c.IDs, "deleted", func(id string) error {
		err := deleteVideo(ctx, connection, id)
		if !c.Erase || err != nil && !command.WasDeleted(err) {
			return err
		}
		purge, eraseErr := connection.EraseVideo(ctx, id)
		if eraseErr != nil {
			return fmt.Errorf("video %q is deleted, but not erased: %w", id, eraseErr)
		}
		switch _, lookupErr := connection.GetVideo(ctx, id); {
		case lookupErr == nil:
			return fmt.Errorf("video %q is not erased, because another client has undeleted or uploaded it meanwhile", id)
		case !client.HasStatus(lookupErr, http.StatusNotFound):
			return fmt.Errorf("video %q was deleted, but is not known to be erased: %w", id, lookupErr)
		case purge.PurgedCount > 0:
			return nil
		}
		return err
	})
}

// writeEachVideo calls write concurrently, continues after a failure, and prints action for the others in the order of allIDs.
func writeEachVideo(ctx context.Context, output *command.Connection, allIDs []string, action string, write func(id string) error) error {
	const concurrency = 16
	var failures []error
	remainingIDs := allIDs
	for ids := range slices.Chunk(allIDs, concurrency) {
		remainingIDs = remainingIDs[len(ids):]
		results := make([]error, len(ids))
		var group sync.WaitGroup
		for index, id := range ids {
			group.Go(func() { results[index] = write(id) })
		}
		group.Wait()
		for index, id := range ids {
			if results[index] == nil {
				results[index] = output.PrintAction("id", id, action)
			}
		}
		failures = append(failures, results...)
		if ctx.Err() != nil || errors.Is(errors.Join(results...), client.ErrUnreachable) {
			break
		}
	}
	return errors.Join(errors.Join(failures...), describeRemainingIDs(ctx, remainingIDs))
}

// deleteVideo looks id up only to report a mistyped one, for which a DELETE succeeds. A DELETE also
// works while lookups fail during a rebuild, and it finishes an earlier one that failed midway.
func deleteVideo(ctx context.Context, connection *client.Client, id string) error {
	lookupErr := lookUpWithTimeout(ctx, connection, id)
	if _, isResponse := errors.AsType[*api.Problem](lookupErr); lookupErr != nil && !isResponse {
		_, lookupErr = connection.GetVideo(ctx, id)
	}
	switch {
	case command.WasDeleted(lookupErr):
		if err := connection.DeleteVideo(ctx, id); err != nil {
			return err
		}
		for _, err := range connection.ListTrash(ctx, client.TrashOptions{ID: id}) { // The trash has recorded the delete.
			return err
		}
		return lookupErr
	case client.HasStatus(lookupErr, http.StatusNotFound), errors.Is(lookupErr, client.ErrUnreachable):
		return lookupErr
	}
	if err := connection.DeleteVideo(ctx, id); err != nil || lookupErr == nil {
		return err
	}
	if err := lookUpWithTimeout(ctx, connection, id); client.HasStatus(err, http.StatusNotFound) && !command.WasDeleted(err) {
		return err
	}
	return nil
}

func lookUpWithTimeout(ctx context.Context, connection *client.Client, id string) error {
	const lookupTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	_, err := connection.GetVideo(ctx, id)
	return err
}
