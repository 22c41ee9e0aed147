package video

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestrictsMatchesTheAllowedTimes(t *testing.T) {
	times := []time.Time{{}, time.Unix(1e9, 0), time.Unix(2e9, 0), time.Unix(3e9, 0)}
	var values []Availability
	for fromIndex, from := range times {
		for untilIndex, until := range times {
			if untilIndex == 0 || untilIndex > fromIndex {
				values = append(values, Availability{Period: Period{from, until}}, Availability{Period: Period{from, until}, IsWithdrawn: true})
			}
		}
	}
	for _, previous := range values {
		for _, next := range values {
			expected := false
			for _, now := range times {
				expected = expected || previous.Allows(now) && !next.Allows(now)
			}
			require.Equal(t, expected, next.Restricts(previous), "%+v after %+v", next, previous)
		}
		previous.Publish(times[2])
		require.True(t, previous.Allows(times[2]))
	}
}

func TestInvalidPeriodIsRefused(t *testing.T) {
	for bounds, expected := range map[[2]string]string{
		{"2030-01-31", ""}:                                    "RFC 3339",
		{"", "0001-01-01T00:00:00Z"}:                          "expected a year",
		{"9999-01-01T00:00:00Z", ""}:                          "expected a year",
		{"2030-01-31T21:00:00+01:00", "2030-01-31T20:00:00Z"}: "an end after its start",
	} {
		_, err := ParsePeriod(bounds[0], bounds[1])
		require.ErrorContains(t, err, expected)
	}
}
