package fetch

import (
	"context"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// restartTimeout is how long after closing its connections a node may only be restarting.
	restartTimeout = 4 * time.Second
	// minRestartSlack leaves a read that has waited in vain enough time for busy disks.
	minRestartSlack = 12 * time.Second
)

// waitForRestart delays a read with much slack while all read replicas in o.copies may be restarting. Fragments would
// cost 8 operations instead of one, just when the disks reread the node's lost windows (journal/rolling-restart.md).
func (o *operation) waitForRestart(ctx context.Context) {
	isSettled := func(replica video.Copy) bool {
		peer := o.reader.getPeer(replica.Node)
		return peer == nil || !peer.HasDisconnectedSince(time.Now().Add(-restartTimeout))
	}
	for len(o.copies) > 0 && o.readPriority.Slack-time.Since(o.startedAt) > minRestartSlack && !slices.ContainsFunc(o.copies, isSettled) {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return
		}
	}
}
