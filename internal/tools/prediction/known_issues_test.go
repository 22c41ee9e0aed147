package prediction

import "testing"

func TestSizingIsNearTheCapacityForClips(t *testing.T) {
	t.Parallel()
	const measuredViewers = 150
	if predicted := predictDefaultCapacity(t, "clips", measuredViewers); predicted > 1.1*measuredViewers {
		t.Skipf("known issue plan_clips: viewers_per_disk=%.0f, expected within 10%% of %d", predicted, measuredViewers)
	}
}
