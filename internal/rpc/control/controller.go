package control

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/api"
)

// ErrStaleFence begins the message with which a storage node refuses a deposed controller.
var ErrStaleFence = errors.New("stale controller")

// IsStaleFence reports whether a storage node has answered a call with ErrStaleFence.
func IsStaleFence(err error) bool {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	return isRefusal && refusal.Code() == connect.CodeFailedPrecondition && strings.HasPrefix(refusal.Message(), ErrStaleFence.Error())
}

// The procedures that gateways call on the leading controller. A standby answers
// connect.CodeUnavailable, and an unknown video gives connect.CodeNotFound.
const (
	GetStatus Procedure[Empty, api.Status] = "/vodstore.v1.Controller/GetStatus"
	// ListNodes returns the storage nodes, gateways and controllers, but not the metadata members.
	ListNodes   Procedure[Empty, api.NodeList]        = "/vodstore.v1.Controller/ListNodes"
	GetSchedule Procedure[VideoRequest, api.Schedule] = "/vodstore.v1.Controller/GetSchedule"
	// VerifyVideo checks every block of every copy, and queues the repair of the bad copies.
	VerifyVideo Procedure[VideoRequest, api.Verification] = "/vodstore.v1.Controller/VerifyVideo"
)

// VideoRequest names the current version of a video.
type VideoRequest struct {
	VideoID string
}

// NotifyGateway is PollGateway without the report. It delivers a new plan or a placement change
// between two polls. In both procedures, Plan is nil if the gateway already has the newest one.
const NotifyGateway Procedure[GatewayPoll, Empty] = "/vodstore.v1.Gateway/Notify"

// ProbeNodes is called by the leader on every standby controller once a second.
const ProbeNodes Procedure[ProbeRequest, ProbeResult] = "/vodstore.v1.Controller/ProbeNodes"

// ProbeRequest lists storage nodes that the leader cannot reach. It is empty for a liveness check.
type ProbeRequest struct {
	Addresses []string
}

// ProbeResult is the number of the addresses that answered the standby.
type ProbeResult struct {
	ReachableCount int
}
