package planner

import "github.com/sovira/vodstore/internal/model"

// shedding decides how much load the gateways shed, and how much of the reserve that replaces.
type shedding struct{}

// planShedding sets the plan's Shedding, and the reserve for planAdmission.
func (p *Planner) planShedding([]model.Demand, float64) {}

// computeReserve returns the fraction of its limit that admission keeps free.
func (p *Planner) computeReserve() float64 { return p.config.AdmissionReserve }
