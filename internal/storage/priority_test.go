package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

func TestBackgroundJobsAreOrderedByPreferenceAndBoundedAge(t *testing.T) {
	now := time.Now()
	getAdvance := func(age time.Duration, job jobPriority) time.Duration {
		job.class, job.startedAt = diskqueue.Background, now.Add(-age)
		return now.Sub(job.computeDeadline(now))
	}
	ordinary, restoration, preferred := jobPriority{}, jobPriority{isRestoration: true}, jobPriority{isPreferred: true}
	require.Greater(t, getAdvance(2*time.Second, ordinary), getAdvance(time.Second, ordinary))
	require.Greater(t, getAdvance(time.Second, restoration), getAdvance(time.Hour, ordinary))
	require.Greater(t, getAdvance(time.Second, preferred), getAdvance(time.Hour, restoration))
	require.Less(t, getAdvance(time.Hour, preferred), peerReadTimeout, "no job starves another into its timeout")
}
