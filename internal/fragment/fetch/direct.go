package fetch

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
)

// directWindowLength replaces the window that reports would give.
const directWindowLength = 4

// LocateDirect returns the URL of an object on a healthy replica's node, or "".
func (r *Reader) LocateDirect(placement *video.Placement, layout *Layout, objectIndex int, priority Priority) string {
	o := r.startBlockOperation(placement, layout, objectIndex, priority)
	defer o.finish()
	o.copies = o.copyIndex.AppendReplicas(o.copies[:0], objectIndex)
	for _, replica := range o.listCandidates(selection.Healthy, o.startedAt) {
		o.setWindow(objectIndex, min(o.sequence.End, replica.Copy.GetRangeEnd(objectIndex), objectIndex-objectIndex%directWindowLength+directWindowLength))
		o.window = knownWindow{}
		peer := r.getPeer(replica.Copy.Node)
		peer.Probe(o.startedAt) // No read shows this gateway that the node has paused.
		return peer.FormatDirectURL(o.describeRead(replica.Copy), layout.Manifest.Objects[objectIndex])
	}
	return ""
}
