package fetch

import (
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
)

const (
	// holderPauseTimeout is the silence up to which a read may wait for a node that holds its window.
	// It leaves time for a replacement before the 10 s after which players abandon a request.
	holderPauseTimeout = 5 * time.Second
	// Below minHolderUtilization, the disks have the time to read the window again.
	minHolderUtilization = 0.7
)

// shouldWaitForHolder reports whether the read counts on a silent node that holds its window. On busy disks,
// replacing the node in all windows at each short pause would take more time than admission reserves.
func (o *operation) shouldWaitForHolder(holder selection.Server, now time.Time) bool {
	return o.readPriority.Slack-now.Sub(o.startedAt) > minRestartSlack && holder.Utilization >= minHolderUtilization &&
		!holder.Disconnected && holder.GetSilence(now) < holderPauseTimeout
}

// listWindowHolders describes the copies of o.window that are healthy, or for which the read should wait.
func (o *operation) listWindowHolders() []selection.Candidate {
	o.copies = append(o.copies[:0], o.window.copies...)
	candidates := o.listCandidates(selection.Suspected, o.startedAt)
	holders := candidates[:0]
	for _, candidate := range candidates {
		peer := o.reader.getPeer(candidate.Copy.Node)
		if candidate.Health == selection.Healthy || peer != nil && o.shouldWaitForHolder(peer.GetState(), o.startedAt) {
			candidate.Health = selection.Healthy
			holders = append(holders, candidate)
		}
	}
	return holders
}
