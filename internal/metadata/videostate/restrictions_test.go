package videostate_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

func drawRestrictions(t *testing.T, random *rand.Rand) (restrictions videostate.Restrictions) {
	drawTime := func() time.Time { return schema.DecodeTime(uint64(1 + random.IntN(9))) }
	restrictions.Deletions = restrictions.Deletions.Merge(schema.Deletions{ErasureOrder: random.Uint64N(5), TrashOrder: random.Uint64N(9)})
	if random.IntN(2) == 0 {
		restrictions.Undeleted = new(drawTime())
	}
	restrictions.Removals = map[video.Version]uint64{{byte(random.IntN(3))}: 1}
	restrictions.Availability = video.Availability{IsWithdrawn: random.IntN(4) == 0, Period: video.Period{From: drawTime(), Until: drawTime()}}
	paths := []string{"a", "a/b", "a/c", "d", "*"}
	require.NoError(t, restrictions.DenyList.HideExcept([]string{paths[random.IntN(5)]}, paths[random.IntN(4):4]))
	return restrictions
}

// listPermissions returns a value for each action that restrictions may forbid.
func listPermissions(restrictions videostate.Restrictions) (isPermitted []bool) {
	for order := range uint64(10) {
		record := &video.Record{Version: video.Version{byte(order % 3)}, CreatedAt: schema.DecodeTime(order + 1), FirstCreatedAt: schema.DecodeTime(order/2 + 1)}
		isPermitted = append(isPermitted, restrictions.Availability.Allows(record.CreatedAt), restrictions.Removals[record.Version] == 0)
	}
	for _, filePath := range []string{"a/b", "a/c", "a/e", "d", "f"} {
		isPermitted = append(isPermitted, !restrictions.DenyList.NewMatcher().Hides(filePath))
	}
	return isPermitted
}

func TestMergePermitsOnlyWhatBothHistoriesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		first, second := drawRestrictions(t, random), drawRestrictions(t, random)
		firstPermissions, secondPermissions := listPermissions(first), listPermissions(second)
		merged, reversed := first.Merge(second), second.Merge(first)
		require.Equal(t, firstPermissions, listPermissions(first), "Merge has modified its receiver")
		require.Equal(t, merged, merged.Merge(first).Merge(second))
		require.Equal(t, listPermissions(merged), listPermissions(reversed))
		require.Equal(t, []any{merged.Deletions, merged.Undeleted}, []any{reversed.Deletions, reversed.Undeleted})
		require.Equal(t, max(first.Deletions.GetLastOrder(), second.Deletions.GetLastOrder()), merged.Deletions.GetLastOrder())
		for index, isPermitted := range listPermissions(merged) {
			require.True(t, !isPermitted || firstPermissions[index] && secondPermissions[index], "action %d of %+v and %+v", index, first, second)
		}
		if merged.Undeleted != nil && first.Deletions.GetLastOrder() > second.Deletions.GetLastOrder() {
			require.Equal(t, first.Undeleted, merged.Undeleted, "a later delete covers an undeleted video")
		}
	}
}
