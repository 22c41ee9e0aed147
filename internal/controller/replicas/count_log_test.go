package replicas

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestScatteredLoadsSaveBytesInProportionToTheirSize(t *testing.T) {
	const requestCount, countsPerRequest = 40, 10_000
	counted, savedBytes := &popularity{}, 0
	for requestIndex := range requestCount {
		counts := &api.ViewCounts{PeriodSeconds: viewLifetime.Seconds()}
		for index := range countsPerRequest {
			counts.Views = append(counts.Views, api.VideoViews{ID: fmt.Sprint(requestIndex, "-", index), Views: 1})
		}
		counted.loadViewCounts(testTime, counts)
		for isComplete := false; !isComplete; {
			var parts map[string][]byte
			parts, isComplete = counted.takeUnsavedParts(saveBatchBytes)
			for _, part := range parts {
				savedBytes += len(part)
			}
		}
	}
	require.Less(t, savedBytes, 2*entryBytes*requestCount*countsPerRequest)
}

// The controller restarts between any two saved parts, also during a checkpoint.
func TestAcknowledgedCountsSurviveEveryRestart(t *testing.T) {
	var ids []string
	counted, stored, expected, random := &popularity{}, map[string][]byte{}, map[string]float64{}, rand.New(rand.NewPCG(1, 0))
	for index := 0; len(ids) < 30; index++ {
		if page, _ := counted.counts.findPage(fmt.Sprint(index)); page == &counted.counts.pages[0] || page == &counted.counts.pages[1] {
			ids = append(ids, fmt.Sprint(index))
		}
	}
	saveOrRestart := func() (isAcknowledged bool) {
		for isComplete := false; !isComplete; {
			var parts map[string][]byte
			parts, isComplete = counted.takeUnsavedParts(100)
			names := slices.Sorted(maps.Keys(parts))
			for _, index := range random.Perm(len(names)) {
				if name := names[index]; random.IntN(20) == 0 {
					counted = &popularity{}
					for name, part := range stored {
						require.NoError(t, counted.restorePart(name, part))
					}
					require.NoError(t, counted.replayLog())
					return false
				} else if stored[name] = parts[name]; parts[name] == nil {
					delete(stored, name)
				}
			}
		}
		return true
	}
	for step := range 2000 {
		id := ids[random.IntN(len(ids))]
		if random.IntN(4) == 0 {
			page, _ := counted.counts.findPage(id)
			addStarts(counted, testTime, id, uint32(2*unsavedFraction*page.views)+1)
		} else {
			counted.loadViewCounts(testTime, &api.ViewCounts{PeriodSeconds: viewLifetime.Seconds(), Views: []api.VideoViews{{ID: id, Views: float64(step)}}})
		}
		if expected[id] = counted.counts.getViews(id); !saveOrRestart() {
			delete(expected, id)
		}
		for id, views := range expected {
			require.InDelta(t, views, counted.counts.getViews(id), 0, "step %d", step)
		}
	}
	require.Positive(t, counted.summary.FirstLogSequence)
	counted.decayCounts(0)
	for savedCount := 0; savedCount < 2; {
		if savedCount++; !saveOrRestart() {
			savedCount = 0
			counted.decayCounts(0)
		}
	}
	for name := range stored {
		require.False(t, strings.HasPrefix(name, logNamePrefix), name)
	}
}
