package control

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// PollGateway is called by the leading controller on every gateway once a second.
const PollGateway Procedure[GatewayPoll, GatewayReport] = "/vodstore.v1.Gateway/Poll"

// ReplayPacks is called by a salvage. It repeats the S3 writes of one log that the catalog has lost, except those that later ones have superseded.
const ReplayPacks Procedure[LostPacks, Empty] = "/vodstore.v1.Gateway/ReplayPacks"

// ListDeletedEntries precedes the writes of a salvage. Its request may instead have the ID of a video, and no Records, for all logs of that video.
const ListDeletedEntries Procedure[LostPacks, DeletedEntries] = "/vodstore.v1.Gateway/ListDeletedEntries"

// DeletedEntries has an element for each committed package whose entry a client has deleted since a loss of nodes.
type DeletedEntries struct{ Entries []DeletedEntry }

// DeletedEntry is the last deletion of an entry's Key, at a Position of its log, which is a time of the cluster.
type DeletedEntry struct {
	Version  video.Version
	Key      string
	Position int64
}

// LostPacks are versions of the staging ID that have files, but no record.
type LostPacks struct {
	ID string
	// Records has the markers of their records.
	Records []video.Marker
	// ErasureOrder is that of the log's lost erasure, or 0.
	ErasureOrder uint64
}

// GatewayPoll delivers the plan.
type GatewayPoll = gatewayPoll[*model.Plan]

// EncodedGatewayPoll is a GatewayPoll on the wire. It lets all gateways share one encoding of a plan.
type EncodedGatewayPoll = gatewayPoll[*cbor.RawMessage]

// EncodePlan returns the Plan of an EncodedGatewayPoll.
func EncodePlan(plan *model.Plan) *cbor.RawMessage {
	return new(encodeCompactPlan(plan))
}

type gatewayPoll[Plan any] struct {
	Fence cluster.Fence
	Plan  Plan
	// Changes lists the placements that changed since this gateway's last answered poll.
	Changes []PlacementChange
	// UnreachableNodes lists the storage nodes that do not answer the controller.
	UnreachableNodes []video.NodeID `cbor:",omitempty"`
}

// PlacementChange tells gateways to reload a placement that is older than Generation.
type PlacementChange struct {
	Version    video.Version
	Generation uint64
}

// GatewayReport is what a gateway observed since the previous poll.
type GatewayReport struct {
	Demand    model.Demand
	BadCopies []BadCopy
	Playback  PlaybackCounters
	// HasSecretsError means that a file of secrets is unreadable or invalid, so that a retired secret may be valid.
	HasSecretsError bool
	// UploadRefusal is that of a recent upload which no success has followed.
	UploadRefusal UploadRefusal `cbor:",omitempty"`
	// ReachableNodes holds those of the poll's UnreachableNodes that the gateway does not suspect.
	ReachableNodes map[video.NodeID]NodeObservation `cbor:",omitempty"`
}

// NodeObservation is the load in a storage node's last response to a gateway.
type NodeObservation struct {
	AgeSeconds, Utilization, BacklogSeconds float64
}

// BadCopy is a copy that was missing or failed its checksum during a read.
type BadCopy struct {
	Reference video.Reference
	Copy      video.Copy
}

// PlaybackCounters summarize a gateway's playback traffic since the previous poll.
type PlaybackCounters struct {
	Viewers                    int // streams with a recent request
	Starts, Refusals, Segments int
	// StartupSeconds is a bounded sample of the times from a start to its first segment.
	StartupSeconds []float32
	// LateSeconds is the total time by which segments missed the end of the viewer's buffer, and
	// MediaSeconds the total duration delivered; their sum estimates the watch time.
	LateSeconds, MediaSeconds float64
	// Shortages counts the failed starts by the resource that they lacked.
	Shortages map[api.Resource]int `cbor:",omitempty"`
	// IsSaturated means that work waits for the gateway's processors or memory.
	IsSaturated bool `cbor:",omitempty"`
}
