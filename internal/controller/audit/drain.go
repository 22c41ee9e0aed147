package audit

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/recovery"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// overdueUploadGrace lets a gateway renew its upload after an outage of the metadata store.
const overdueUploadGrace = 3 * time.Second

const drainedNoticeTimeout = 2 * time.Second

// isDrainEnding reports whether a drain waits only for intents or retirements, which end by time.
func (a *Auditor) isDrainEnding() bool {
	for _, drain := range a.GetReport().Drains {
		if drain.CopyCount == 0 && drain.IntentCount+drain.RetiredCount > 0 {
			return true
		}
	}
	return false
}

// abortOverdueUploads keeps a drain from waiting for the full timeout of uploads whose gateway has died.
func (a *Auditor) abortOverdueUploads(ctx context.Context, references []video.Reference) {
	now, previous := a.config.Catalog.Now(), a.overdueUploads
	a.overdueUploads = map[video.Reference]time.Time{}
	for _, reference := range references {
		if a.overdueUploads[reference] = cmp.Or(previous[reference], now); now.Sub(a.overdueUploads[reference]) >= overdueUploadGrace {
			err := a.config.Catalog.ExpireUpload(ctx, reference, now.Add(catalog.OverdueUploadMargin))
			loop.LogFailure(ctx, a.config.Logger, "aborting an overdue upload", err)
		}
	}
}

// finishDrain marks the node drained if a scan that began after the node started to refuse writes
// found no reference to it. A node that is down accepts no writes and serves no reads.
func (a *Auditor) finishDrain(ctx context.Context, server *health.Server, drain *DrainProgress, retired []video.Reference) error {
	if drain.CopyCount+drain.IntentCount > 0 || a.config.Publisher.IsWitness(server.ID) {
		return nil
	}
	// After a restore, an unreferenced file may be the only copy of a fragment.
	if server.IsAvailable() && (server.ConfirmedRevision != server.Revision || drain.RetiredCount > 0 || !a.states[server.ID].isReconciled) {
		return nil
	}
	// The operator may destroy the node before the collector has sent these markers.
	if err := a.publishRemovals(ctx, retired); err != nil {
		return err
	}
	_, err := health.Call(ctx, a.config.Fleet, server.ID, drainedNoticeTimeout, control.NotifyDrained, &control.DrainedNotice{Revision: server.Revision})
	mayMissDrain := err != nil && connect.CodeOf(err) != connect.CodeUnimplemented
	_, err = a.config.Catalog.UpdateNode(ctx, server.Name, func(stored *cluster.Node) error {
		if stored.Mode != cluster.ModeDrained && stored.Revision != server.Revision {
			return fmt.Errorf("node %q changed to revision %d during the scan of revision %d", server.Name, stored.Revision, server.Revision)
		}
		stored.Mode, stored.MayMissDrain = cluster.ModeDrained, mayMissDrain
		return nil
	})
	if err == nil {
		a.config.Logger.Info("storage node drained", "storage_node", server.Name)
	}
	return err
}

func (a *Auditor) publishRemovals(ctx context.Context, references []video.Reference) error {
	for shardIndex, inShard := range a.config.Catalog.GroupByShard(references) {
		if _, err := recovery.PublishRemovals(ctx, a.config.Catalog.Catalog, a.config.Fleet, shardIndex, inShard); err != nil {
			return err
		}
	}
	return nil
}
