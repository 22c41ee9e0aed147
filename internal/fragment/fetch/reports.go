package fetch

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
)

// Once a read has enough reports, it waits for the others as long again, and at least minReportWait.
const minReportWait = 20 * time.Millisecond

// collectReports asks each candidate's node what the read would cost there. That uses no disk.
func (o *operation) collectReports(candidates []selection.Candidate, count int) {
	o.reportCalls = slices.Grow(o.reportCalls[:0], len(candidates))[:len(candidates)]
	peers, sentAt := make([]*transport.Peer, len(candidates)), time.Now()
	for index := range candidates {
		call := &o.reportCalls[index]
		*call = transport.Call{Read: o.describeRead(candidates[index].Copy), Group: o.group, Tag: index}
		call.Report, call.ReaderID = true, o.sequence.ReaderID
		if peers[index] = o.reader.getPeer(candidates[index].Copy.Node); peers[index] != nil {
			peers[index].Send(call, sentAt)
		}
	}
	o.reader.metrics.reports.Add(float64(len(candidates)))
	o.completed = o.completed[:0]
	if o.waitForCalls(min(count, len(candidates)), o.readPriority.GetReportTimeout()) {
		o.waitForCalls(len(candidates), max(minReportWait, time.Since(sentAt)))
	}
	for index, peer := range peers {
		if peer != nil {
			peer.Cancel(&o.reportCalls[index], false)
		}
	}
	o.completed = o.group.TakeCompleted(o.completed)
	for index := range o.reportCalls {
		switch call := &o.reportCalls[index]; call.Status {
		case transport.StatusOK:
			candidates[index].Report = transport.ParseReport(call.Data)
		case transport.StatusCancelled:
			peers[index].Probe(time.Now())
		case transport.StatusMissing:
			o.reader.reportCopy(o.placement, candidates[index].Copy, call.Status)
		}
		o.reportCalls[index].Buffer.Release()
	}
	clear(o.reportCalls)
}

// waitForCalls reports whether o.completed has reached count calls within timeout.
func (o *operation) waitForCalls(count int, timeout time.Duration) bool {
	o.timer.Reset(timeout)
	for len(o.completed) < count {
		select {
		case <-o.group.NotifyAfter(count - len(o.completed)):
			o.completed = o.group.TakeCompleted(o.completed)
		case <-o.timer.C:
			return false
		}
	}
	return true
}
