package control

import "github.com/sovira/vodstore/api"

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
