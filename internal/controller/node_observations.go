package controller

import (
	"maps"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// maxObservationAge applies to a gateway's report, and to the response of a storage node that it describes.
const maxObservationAge = 3 * time.Second

// nodeObservations holds what the gateways know of the storage nodes that do not answer the controller.
// The zero value is empty. It is safe for concurrent use.
type nodeObservations struct {
	mutex     sync.Mutex
	byGateway map[string]gatewayObservations
}

type gatewayObservations struct {
	reachable  map[video.NodeID]control.NodeObservation
	receivedAt time.Time
}

func listUnreachableNodes(view *health.View) (ids []video.NodeID) {
	for _, server := range view.Registered {
		if server.IsFailing() {
			ids = append(ids, server.ID)
		}
	}
	return ids
}

func (o *nodeObservations) addReport(gatewayName string, reachable map[video.NodeID]control.NodeObservation, now time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.byGateway == nil {
		o.byGateway = map[string]gatewayObservations{}
	}
	o.byGateway[gatewayName] = gatewayObservations{reachable, now}
}

// applyToServer marks server as up for playback if it has just answered a gateway, and no gateway suspects it.
// It gets the highest load that they have seen, and no free space, so that no copy is planned for it.
func (o *nodeObservations) applyToServer(server *planner.Server, now time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.byGateway, func(_ string, report gatewayObservations) bool { return now.Sub(report.receivedAt) > maxObservationAge })
	var utilization, backlogSeconds float64
	hasAnswered := false
	for _, report := range o.byGateway {
		observed, isReachable := report.reachable[server.Node.ID]
		if !isReachable {
			return
		}
		if observed.AgeSeconds < maxObservationAge.Seconds() {
			hasAnswered, utilization, backlogSeconds = true, max(utilization, observed.Utilization), max(backlogSeconds, observed.BacklogSeconds)
		}
	}
	if hasAnswered {
		server.Up, server.Status.Utilization, server.Status.BacklogSeconds, server.Status.FreeBytes = true, utilization, backlogSeconds, 0
	}
}
