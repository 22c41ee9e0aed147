// Package markers sends commit and deletion markers to the storage nodes that hold a version.
package markers

import (
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const writeTimeout = time.Second

// Writer never fails its caller: the catalog has already committed what a marker records, and a
// version that lacks markers after the loss of the catalog is left to the operator.
type Writer struct {
	Client *http.Client
	// GetAddress returns "" for a node that is not registered.
	GetAddress func(video.NodeID) string
}

// WriteToHomes sends marker to each home. It returns once 8 have stored it, so that any 8 homes include 4 of those.
func (w Writer) WriteToHomes(ctx context.Context, record *video.Record, marker video.Marker) {
	byNode := map[video.NodeID][]video.Marker{}
	for _, home := range record.Homes {
		marker.Key = home.Key(record.Version)
		byNode[home.Node] = append(byNode[home.Node], marker)
	}
	w.WriteToNodes(ctx, byNode, video.DataFragments)
}

// WriteToNodes returns once requiredCount nodes have stored their markers, or every call has ended.
func (w Writer) WriteToNodes(ctx context.Context, byNode map[video.NodeID][]video.Marker, requiredCount int) {
	results := make(chan bool, len(byNode))
	for id, markers := range byNode {
		go func() { results <- w.writeToNode(context.WithoutCancel(ctx), id, markers) }()
	}
	for pendingCount := len(byNode); pendingCount > 0 && requiredCount > 0; pendingCount-- {
		if <-results {
			requiredCount--
		}
	}
}

func (w Writer) writeToNode(ctx context.Context, id video.NodeID, markers []video.Marker) (isStored bool) {
	address := w.GetAddress(id)
	if address == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := control.WriteMarkers.Call(ctx, w.Client, address, &control.WriteMarkersRequest{Markers: markers})
	return err == nil
}
