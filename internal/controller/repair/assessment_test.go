package repair

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// newVersionState returns a version on nodes 1 to 12 of 13. Each letter of zones is the zone of one node.
func newVersionState(zones string) *versionState {
	view := &health.View{ByID: make([]health.Server, 14), CreatedAt: time.Now()}
	for id := 1; id < len(view.ByID); id++ {
		server := &view.ByID[id]
		if server.Level, server.Mode = health.Up, cluster.ModeActive; zones != "" {
			server.Zone = zones[id-1 : id]
		}
	}
	return &versionState{Placement: &video.Placement{Record: *catalogtest.NewRecord("pilot", 1)}, view: view}
}

func TestOnlyEndangeredVersionsAreRepairedBeforeTheDelay(t *testing.T) {
	for name, test := range map[string]struct {
		zones               string
		down, inMaintenance []video.NodeID
		isSettling          bool
		expectedCount       int
	}{
		"two nodes":                     {down: []video.NodeID{1, 2}},
		"three nodes":                   {down: []video.NodeID{1, 2, 3}, expectedCount: 3},
		"three nodes after a partition": {down: []video.NodeID{1, 2, 3}, isSettling: true},
		"one of four zones":             {zones: "aaabbbcccddda", down: []video.NodeID{1, 2, 3}},
		"three nodes of two zones":      {zones: "aaabbbcccddda", down: []video.NodeID{1, 2, 4}, expectedCount: 3},
		"three nodes of the only zone":  {zones: "aaaaaaaaaaaaa", down: []video.NodeID{1, 2, 3}, expectedCount: 3},
		"one of three zones":            {zones: "aaaabbbbcccca", down: []video.NodeID{1, 2, 3, 4}, expectedCount: 4},
		"a zone in maintenance":         {zones: "aaaabbbbcccca", inMaintenance: []video.NodeID{1, 2, 3, 4}},
		"maintenance and a failure":     {zones: "aaabbbcccddda", inMaintenance: []video.NodeID{1, 2, 3}, down: []video.NodeID{4}, expectedCount: 1},
	} {
		state := newVersionState(test.zones)
		state.view.IsSettling = test.isSettling
		for _, id := range slices.Concat(test.down, test.inMaintenance) {
			state.view.Get(id).Level = health.Down
		}
		for _, id := range test.inMaintenance {
			state.view.Get(id).MaintenanceEnd = math.MaxInt64
		}
		require.Len(t, state.assess().replacements, test.expectedCount, name)
	}
}

func TestDecodingIsTriedWithCorruptButNotWithAbsentSources(t *testing.T) {
	for copyState, expectedCount := range map[api.CopyState]int{api.CopyCorrupt: 5, api.CopyMissing: 0} {
		state := newVersionState("")
		for _, home := range state.Homes[:5] {
			state.known.Set(home, copyState)
		}
		needs := state.assess()
		require.Equal(t, 5, needs.missingCount)
		require.Len(t, needs.replacements, expectedCount, copyState)
	}
}

func TestDisplacedHomeIsKeptOnlyWhileItRestoresZoneTolerance(t *testing.T) {
	state := newVersionState("aaaabbbbccccb")
	state.Extras, state.Homes[0].Node = []video.Copy{state.Homes[0]}, 13
	require.Equal(t, assessment{restoredHomes: state.Extras}, state.assess())
	state.view.Get(1).Level = health.Lost
	require.Zero(t, state.assess())

	state.view.Get(13).Zone = "d"
	require.Equal(t, assessment{retiredExtras: state.Extras}, state.assess())
	state.view.Get(13).Zone = "b"
	state.known.Set(state.Extras[0], api.CopyCorrupt)
	require.Equal(t, assessment{retiredExtras: state.Extras}, state.assess())
}
