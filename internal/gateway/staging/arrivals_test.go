package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClusterTimesKeepTheOrderOfArrivals(t *testing.T) {
	var ordered arrivals
	getClusterTime := func(own *arrival, offset time.Duration) position {
		return ordered.getClusterTime(own, func(time.Time) position { return position(time.Hour + offset) })
	}
	addArrival := func() *arrival { return ordered.add("media", "film/0.ts", true) }
	first, second, third, fourth := addArrival(), addArrival(), addArrival(), addArrival()
	secondTime := getClusterTime(second, 0)
	require.Less(t, getClusterTime(first, time.Millisecond), secondTime)
	require.Greater(t, getClusterTime(third, -time.Millisecond), secondTime)
	require.Equal(t, position(59*time.Minute), getClusterTime(fourth, -time.Minute), "a corrected clock applies at once")
}
