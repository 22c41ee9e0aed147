package delays

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestRefusalsDiscardOnlyOlderRefusals(t *testing.T) {
	log := NewLog()
	start := time.Now().Add(time.Second)
	log.Add(control.RecordedDelay{Delay: api.Delay{Kind: api.DelayStall, Time: start, Session: "a"}})
	for index := range time.Duration(2 * maxRecords) {
		log.Add(control.RecordedDelay{Delay: api.Delay{Kind: api.DelayStart, Time: start.Add(index * time.Second)}})
	}
	stalls := log.List(&api.DelayFilter{Kind: api.DelayStall, Session: "a", Limit: 10})
	require.Len(t, stalls.Delays, 1)
	require.True(t, stalls.CompleteSince.Before(start))

	all := log.List(&api.DelayFilter{Limit: 2})
	require.Equal(t, maxRecords+1, all.MatchCount)
	require.Len(t, all.Delays, 2)
	require.Equal(t, start.Add((2*maxRecords-1)*time.Second), all.Delays[0].Time)
	require.WithinDuration(t, start.Add(maxRecords*time.Second), all.CompleteSince, time.Second)
	require.Equal(t, 2, log.List(&api.DelayFilter{Since: all.CompleteSince, Until: all.CompleteSince.Add(2 * time.Second)}).MatchCount)
}
