package cli

import (
	"cmp"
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
)

// ListCommand is `vodstore list`.
type ListCommand struct {
	Prefix     string `arg:"" optional:"" help:"List only the IDs that start with this."`
	After      string `placeholder:"ID" help:"Start after this ID."`
	Limit      uint   `default:"1000" help:"Maximum number of videos; 0 lists all."`
	Connection `embed:""`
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
	return c.printResult(list, func(output table) { addVideoRows(output, list.Videos) })
}

func addVideoRows(output table, videos []api.Video) {
	output.addRow("ID", "SIZE", "DURATION", "SEGMENTS", "UPLOADED")
	for _, record := range videos {
		output.addRow(record.ID, formatBytes(record.Size), formatSeconds(record.DurationSeconds), record.SegmentCount, formatTime(record.CreatedAt))
	}
}

// InfoCommand is `vodstore info`.
type InfoCommand struct {
	ID         string `arg:"" help:"Video ID."`
	Connection `embed:""`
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
		fmt.Fprintln(os.Stderr, "warning: read probabilities are unavailable:", EscapeControls(err.Error()))
	}
	var retained api.RetainedSpace
	if versions, err := connection.ListVersions(ctx, c.ID); err == nil {
		retained = versions.RetainedSpace
	} else {
		fmt.Fprintln(os.Stderr, "warning: retained versions are unavailable:", EscapeControls(err.Error()))
	}
	result := struct {
		*api.Video
		api.RetainedSpace
		Schedule *api.Schedule `json:"schedule,omitempty"`
	}{record, retained, schedule}
	return c.printResult(result, func(output table) {
		output.addRow("ID", record.ID)
		if record.SourceName != "" {
			output.addRow("Original name", strconv.Quote(record.SourceName))
		}
		output.addRow("Version", record.Version)
		output.addRow("Uploaded", formatTime(record.CreatedAt))
		output.addRow("Size", fmt.Sprintf("%s (%d bytes)", formatBytes(record.Size), record.Size))
		output.addRow("SHA-256", record.SHA256)
		output.addRow("Duration", fmt.Sprintf("%s in %d segments", formatSeconds(record.DurationSeconds), record.SegmentCount))
		if record.PlaybackPath != "" {
			output.addRow("Playlist", connection.Gateway()+record.PlaybackPath)
			output.addRow("Watch", formatWatchURL(connection, record))
		}
		if retained.RetainedCount > 0 {
			output.addRow("Earlier versions", formatRetainedSpace(retained))
		}
		for _, warning := range record.Warnings {
			output.addRow("Warning", warning)
		}
		if len(record.Replicas) > 0 {
			output.addRow("Read replicas", formatBytes(record.ReplicaBytes)+" on "+strings.Join(record.Replicas, ", "))
		}
		if schedule != nil {
			addSchedule(output, schedule)
			return
		}
		for fragment, servers := range record.Fragments {
			output.addRow(fmt.Sprint("Fragment ", fragment), strings.Join(servers, ", "))
		}
	})
}

func addSchedule(output table, schedule *api.Schedule) {
	output.addRow("Demand", fmt.Sprintf("%.1f segment reads/s", schedule.ReadsPerSecond))
	if bounds := schedule.Bounds; bounds != nil {
		output.addRow("Startup bounds", fmt.Sprintf("mean %.3g s, p99 %.3g s, P(over %g s) %.3g", bounds.MeanStartupSeconds, bounds.P99StartupSeconds, bounds.DeadlineSeconds, bounds.LateStartProbability))
		output.addRow("Stall bounds", fmt.Sprintf("mean %.3g s in a playback, P(any stall) %.3g", bounds.MeanStallSeconds, bounds.StallTailProbability))
	} else {
		output.addRow("Stall bounds", "none: a server is overloaded or not measured yet")
	}
	output.addRow()
	output.addRow("FRAGMENT", "SERVER", "COPY", "STATE", "PROBABILITY", "UTILIZATION")
	for _, entry := range schedule.Copies {
		state := api.NodeDown
		if entry.Up {
			state = api.NodeUp
		}
		output.addRow(entry.Fragment, entry.Node, formatCopyKind(entry.Extra), state, fmt.Sprintf("%.3f", entry.Probability), formatPercent(entry.Utilization))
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
	IDs        []string `arg:"" name:"id" help:"Video IDs."`
	Connection `embed:""`
}

// Run deletes each video, continuing after one that cannot be deleted. It prints them in the given order.
func (c *DeleteCommand) Run(ctx context.Context, connection *client.Client) error {
	const concurrency = 16
	var failures []error
	for ids := range slices.Chunk(c.IDs, concurrency) {
		results := make([]error, len(ids))
		var group sync.WaitGroup
		for index, id := range ids {
			group.Go(func() { results[index] = deleteVideo(ctx, connection, id) })
		}
		group.Wait()
		for index, id := range ids {
			if results[index] == nil {
				results[index] = c.printAction("id", id, "deleted")
			}
		}
		failures = append(failures, results...)
		if ctx.Err() != nil || errors.Is(errors.Join(results...), client.ErrUnreachable) {
			break
		}
	}
	return errors.Join(failures...)
}

// deleteVideo looks id up only to report a mistyped one, for which a DELETE succeeds. A DELETE also
// works while lookups fail during a rebuild, and it finishes an earlier one that failed midway.
func deleteVideo(ctx context.Context, connection *client.Client, id string) error {
	lookupErr := lookUpWithTimeout(ctx, connection, id)
	if _, isResponse := errors.AsType[*api.Problem](lookupErr); lookupErr != nil && !isResponse {
		_, lookupErr = connection.GetVideo(ctx, id)
	}
	switch {
	case wasDeleted(lookupErr):
		return cmp.Or(connection.DeleteVideo(ctx, id), lookupErr)
	case client.HasStatus(lookupErr, http.StatusNotFound), errors.Is(lookupErr, client.ErrUnreachable):
		return lookupErr
	}
	if err := connection.DeleteVideo(ctx, id); err != nil || lookupErr == nil {
		return err
	}
	if err := lookUpWithTimeout(ctx, connection, id); client.HasStatus(err, http.StatusNotFound) && !wasDeleted(err) {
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

// wasDeleted reports whether a lookup has failed because of a delete.
func wasDeleted(lookupErr error) bool {
	problem, found := errors.AsType[*api.Problem](lookupErr)
	return found && problem.Deleted
}
