// Package admission decides, in a gateway, whether a new stream may start.
package admission

import (
	"time"

	"github.com/sovira/vodstore/internal/control"
	"github.com/sovira/vodstore/internal/demand"
	"github.com/sovira/vodstore/internal/video"
)

// ServerState is what a storage node's own responses and heartbeats say about it.
type ServerState struct {
	Suspected      bool
	BacklogSeconds float64 // queue length divided by the service rate
	Utilization    float64 // recent fraction of channel time spent on foreground operations
}

// Config holds the dependencies of a Controller.
type Config struct {
	// Enabled is policy.Policy.Admission. A disabled Controller admits and counts every start.
	Enabled        bool
	Tracker        *demand.Tracker
	GetServerState func(video.NodeID) ServerState
	Now            func() time.Time
}

// Controller admits starts. It is safe for concurrent use.
type Controller struct {
	config Config
}

// NewController returns a Controller without a plan.
func NewController(config Config) *Controller { return &Controller{config: config} }

// SetPlan replaces the plan.
func (c *Controller) SetPlan(*control.Plan) {}

// Admit decides on one start and records the decision in the tracker. For a refusal it returns the
// time after which the viewer should retry, in whole seconds.
func (c *Controller) Admit(placement *video.Placement) (admitted bool, retryAfter time.Duration) {
	c.config.Tracker.RecordStart(placement, 0)
	return true, 0
}
