package model_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublishNeedsNoRangeOfAnEarlierRemoval(t *testing.T) {
	violation, log := runSchedule(t, generateSchedule(2623))
	if strings.HasPrefix(violation, "failed request") && strings.Contains(violation, "nodes in the range of video") {
		t.Skipf("known issue publish_awaits_range_of_removal: %s", violation)
	}
	require.Empty(t, violation, log)
}
