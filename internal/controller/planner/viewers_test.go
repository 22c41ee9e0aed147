package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model"
)

func TestEarlyExitsAllowOnlyTheLoadThatEndsWithTheStarts(t *testing.T) {
	profile := viewerProfile{windowSeconds: 32}
	for range 1000 {
		profile.AddRead(24, 7200)
	}
	assert.InDelta(t, 1, profile.computeTolerableLoad(1), 0.005)
	// The exits of 40 s have left media unplayed, and those of another 30 s are still to come.
	profile.departureRate = 0.002
	assert.InDelta(t, 1.08*1.062, profile.computeTolerableLoad(1), 0.005)
}

func TestServersWithEqualDisksHaveEqualCapacities(t *testing.T) {
	var servers []Server
	for _, meanBytes := range []float64{1e6, 4e6} {
		disk := model.Disk{Positioning: model.Service{Channels: 1, Shift: 0.01}, SecondsPerByte: 5e-9, MeanBytes: meanBytes, MaxBytes: meanBytes}
		servers = append(servers, Server{Up: true, Status: ServerStatus{Service: disk.ComputeService(), Model: disk}})
	}
	servers[1].Node.ID = 1
	var f fleet
	f.update(servers, 1)
	assert.InEpsilon(t, f.capacities[0], f.capacities[1], 1e-9)
	assert.InEpsilon(t, 1/0.015+1/0.03, f.totalCapacity, 1e-9)
}
