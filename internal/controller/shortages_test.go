package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestHealthNamesTheLimitingResource(t *testing.T) {
	type shortages = map[api.Resource]int
	stalls := control.PlaybackCounters{LateSeconds: 1, MediaSeconds: 9}
	for _, test := range []struct {
		counters      control.PlaybackCounters
		busyCount     int
		expected      api.Resource
		expectedNodes []string
	}{
		{control.PlaybackCounters{MediaSeconds: 9, IsSaturated: true}, 4, "", nil},
		{control.PlaybackCounters{Shortages: shortages{api.ResourceDisks: 5, api.ResourceServers: 1}}, 1, api.ResourceDisks, nil},
		{control.PlaybackCounters{Shortages: shortages{api.ResourceServers: 1}}, 1, api.ResourceServers, []string{"storage-0"}},
		{control.PlaybackCounters{Shortages: shortages{api.ResourceDescriptors: 1}}, 1, api.ResourceDescriptors, []string{"gateway-1"}},
		{control.PlaybackCounters{LateSeconds: 1, IsSaturated: true}, 4, api.ResourceGatewayCPU, []string{"gateway-1"}},
		{stalls, 4, api.ResourceDisks, nil},
		{stalls, 2, api.ResourceServers, []string{"storage-0", "storage-1"}},
		{stalls, 0, api.ResourceNetwork, nil},
	} {
		var view health.View
		for index := range 4 {
			server := &health.Server{}
			if server.Name, server.Level = fmt.Sprint("storage-", index), health.Up; index < test.busyCount {
				server.Status.Utilization = 1
			}
			view.Registered = append(view.Registered, server)
		}
		var window playbackWindow
		now := time.Unix(1e9, 0)
		window.add(now, "gateway-0", control.PlaybackCounters{})
		window.add(now, "gateway-1", test.counters)
		status := window.summarize(now)
		conditions := window.explainShortage(&status, &view, now)
		assert.Equal(t, test.expected, status.LimitingResource)
		assert.Equal(t, test.expectedNodes, status.LimitingNodes, test.expected)
		if assert.Equal(t, test.expected == "", len(conditions) == 0) && len(conditions) > 0 {
			assert.Contains(t, conditions[0].Message, test.expected.Describe())
		}
		assert.Empty(t, window.explainShortage(&api.PlaybackStatus{}, &view, now.Add(2*playbackWindowDuration)))
	}
}
