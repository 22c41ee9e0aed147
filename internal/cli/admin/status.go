package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/format/video"
)

// StatusCommand is `vodstore status`.
type StatusCommand struct {
	command.Connection `embed:""`
}

// Run shows the summary of the cluster.
func (c *StatusCommand) Run(ctx context.Context, connection *client.Client) error {
	status, err := connection.GetStatus(ctx)
	if err != nil {
		if client.HasStatus(err, http.StatusServiceUnavailable) {
			if health, healthErr := connection.GetHealth(ctx); healthErr == nil && health.Level != api.HealthOK {
				return errors.New(formatHealth(*health))
			}
		}
		return err
	}
	return c.PrintResult(status, func(output command.Table) {
		addLine := func(label, format string, values ...any) { output.AddRow(label, fmt.Sprintf(format, values...)) }
		storage, playback, durability := status.Storage, status.Playback, status.Durability
		addLine("Health", "%s", formatHealth(status.Health))
		addLine("Controller", "%s, policy %s", status.Controller, status.Policy)
		addLine("Storage", "%d of %d nodes up, %d draining, %d in maintenance; %s used, %s free",
			storage.UpCount, storage.NodeCount, storage.DrainingCount, storage.MaintenanceCount, command.FormatBytes(storage.UsedBytes), command.FormatBytes(storage.FreeBytes))
		addLine("Utilization", "mean %s, maximum %s", command.FormatPercent(storage.MeanUtilization), command.FormatPercent(storage.MaxUtilization))
		addLine("Viewers", "%d; %.1f segments/s, %.1f starts/s, %.1f refusals/s", playback.Viewers, playback.SegmentsPerSecond, playback.StartsPerSecond, playback.RefusalsPerSecond)
		addLine("Playback", "startup p50 %s, p99 %s; stall ratio %.3f%%", command.FormatSeconds(playback.StartupP50Seconds), command.FormatSeconds(playback.StartupP99Seconds), 100*playback.StallRatio)
		if playback.LimitingResource != "" {
			addLine("Limited by", "%s", strings.Join(append([]string{string(playback.LimitingResource)}, playback.LimitingNodes...), " "))
		}
		addLine("Shedding", "%s", status.Shedding)
		addLine("Durability", "%s", formatDurability(durability))
		for _, missingCount := range slices.Sorted(maps.Keys(durability.ByMissingFragments)) {
			addLine("", "%d with %d of %d fragments missing", durability.ByMissingFragments[missingCount], missingCount, video.TotalFragments)
		}
		if durability.UnauditedNodes > 0 {
			addLine("", "%d nodes are being audited", durability.UnauditedNodes)
		}
		addLine("Repairs", "%s", formatProgress(status.Repairs))
		addLine("Moves", "%s", formatProgress(status.Moves))
		addReplicaStatus(output, status.Replicas)
		addLine("Garbage", "%d copies pending, %d deleted, %d unknown", status.Garbage.PendingCopies, status.Garbage.DeletedCopies, status.Garbage.UnknownCopies)
		if status.Garbage.DeletionSuspended {
			addLine("", "deletion is suspended until the inventories are reconciled")
		}
		for _, warning := range status.Warnings {
			addLine("Warning", "%s", warning)
		}
	})
}

func addReplicaStatus(output command.Table, replicas api.ReplicaStatus) {
	output.AddRow("Replicas", fmt.Sprintf("%d with %s of %s; %s", replicas.Count, command.FormatBytes(replicas.Bytes), command.FormatBytes(replicas.BudgetBytes), formatProgress(replicas.Progress)))
	if replicas.FlashBytes > 0 {
		output.AddRow("", fmt.Sprintf("%s assigned to flash, %s still to be copied there", command.FormatBytes(replicas.FlashBytes), command.FormatBytes(replicas.FlashPendingBytes)))
	}
	if replicas.FlashDeferredBytes > 0 {
		output.AddRow("", command.FormatBytes(replicas.FlashDeferredBytes)+" wait for the daily write limit of flash, or for another attempt")
	}
	if replicas.Detail != "" {
		output.AddRow("", "none are being created: "+replicas.Detail)
	}
}

func formatHealth(health api.Health) string {
	var conditions []string
	for _, condition := range health.Conditions {
		if names := slices.Concat(condition.Nodes, condition.Videos); len(names) > 0 {
			condition.Message += " (" + strings.Join(names, ", ") + ")"
		}
		conditions = append(conditions, condition.Message)
	}
	return strings.TrimSuffix(fmt.Sprintf("%s: %s", cmp.Or(health.Level, "unknown"), strings.Join(conditions, "; ")), ": ")
}

func formatDurability(durability api.DurabilityStatus) string {
	text := fmt.Sprintf("%d videos degraded, %d unreadable", durability.DegradedVideos, durability.UnreadableVideos)
	if durability.Stale {
		return "unknown until the catalog is scanned; before a node or disk changed, " + text
	}
	if durability.DegradedVideos+durability.ZoneExcessVideos > 0 {
		text += "; see vodstore at-risk"
	}
	return text
}

func formatProgress(progress api.Progress) string {
	text := fmt.Sprintf("%d pending, %d running, %d completed, %d failed", progress.Pending, progress.Running, progress.Completed, progress.Failed)
	if progress.RemainingSeconds > 0 {
		text += fmt.Sprintf("; %s/s, %s left", command.FormatBytes(int64(progress.BytesPerSecond)), command.FormatSeconds(progress.RemainingSeconds))
	}
	return text
}
