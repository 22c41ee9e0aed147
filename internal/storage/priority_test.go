package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

func TestBackgroundJobsAreOrderedByPreferenceAndBoundedAge(t *testing.T) {
	now := time.Now()
	getAdvance := func(age time.Duration, isPreferred bool) time.Duration {
		return now.Sub(jobPriority{diskqueue.Background, now.Add(-age), isPreferred}.computeDeadline(now))
	}
	require.Greater(t, getAdvance(2*time.Second, false), getAdvance(time.Second, false))
	require.Greater(t, getAdvance(time.Second, true), getAdvance(time.Hour, false))
	require.Less(t, getAdvance(time.Hour, true), peerReadTimeout, "no job starves another into its timeout")
}
