package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model"
)

func TestCompactPlanKeepsSevenDigitsAndEveryPositiveWeight(t *testing.T) {
	server := model.ServerPlan{Up: true, Service: model.Service{Channels: 1, Shift: 0.01, ExpMean: 0.003}, Price: 1.0 / 3, Load: 77.7, UploadWeight: 1e-60}
	plan := &model.Plan{ID: 1, Servers: slices.Repeat([]model.ServerPlan{server}, 100)}
	encoded := encodeCompactPlan(plan)
	require.Equal(t, server, plan.Servers[0], "the planner's own plan")
	require.Less(t, len(encoded), 2*len(must(encoding.Marshal(plan)))/3)
	var decoded model.Plan
	require.NoError(t, decoding.Unmarshal(encoded, &decoded))
	require.InEpsilon(t, server.Price, decoded.Servers[0].Price, 1e-7)
	require.Equal(t, server.UploadWeight, decoded.Servers[0].UploadWeight)
}
