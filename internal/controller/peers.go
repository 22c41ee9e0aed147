package controller

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// peer is a gateway or a controller. peerSet.mutex guards its fields.
type peer struct {
	cluster.Node
	health.Liveness
	ctx     context.Context // ends when the node leaves the registry
	stop    context.CancelFunc
	pollNow chan struct{}
	notify  chan struct{}
	// plan and changes have not been delivered yet.
	plan    *cbor.RawMessage
	changes map[video.Version]uint64
	// unreachableNodes are the storage nodes that the next poll asks about.
	unreachableNodes []video.NodeID

	// awaitedPoll is closed at the end of the requested poll, and is then nil.
	awaitedPoll chan struct{}

	// A standby has yet to receive steps and reports.
	steps   chan *planningStep
	reports chan *control.EncodedGatewayReport

	// These are from the last report.
	hasSecretsError atomic.Bool
	uploadRefusal   atomic.Pointer[control.UploadRefusal]
}

// peerSet tracks the registered gateways and controllers.
type peerSet struct {
	clock  *pause.Clock
	fence  cluster.Fence
	client *http.Client

	mutex  sync.Mutex
	byName map[string]*peer
	// changedVersions are those of the next planningStep.
	changedVersions []video.Reference
}

// setNodes applies the registry and returns the peers that need a poller.
func (s *peerSet) setNodes(ctx context.Context, nodes []cluster.Node, leaderName string) (added []*peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.byName
	s.byName = map[string]*peer{}
	for _, registration := range nodes {
		if registration.Role == cluster.RoleStorage {
			continue
		}
		entry := previous[registration.Name]
		if entry == nil {
			entry = &peer{Liveness: health.NewLiveness(s.clock.Now()), pollNow: make(chan struct{}, 1), notify: make(chan struct{}, 1), changes: map[video.Version]uint64{}}
			entry.ctx, entry.stop = context.WithCancel(ctx)
			if registration.Name == leaderName {
				entry.Level = health.Up
			} else {
				added = append(added, entry)
			}
			if registration.Role == cluster.RoleController && registration.Name != leaderName {
				entry.steps, entry.reports = make(chan *planningStep, maxQueuedStepCount), make(chan *control.EncodedGatewayReport, maxQueuedReportCount)
			}
		}
		entry.Node = registration
		s.byName[registration.Name] = entry
		delete(previous, registration.Name)
	}
	for _, removed := range previous {
		removed.stop()
	}
	return added
}

func (s *peerSet) getRegistration(entry *peer) cluster.Node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return entry.Node
}

func (s *peerSet) recordPoll(entry *peer, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.RecordPoll(s.clock.Now(), err)
}
