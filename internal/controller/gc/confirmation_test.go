package gc_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvidenceOfOneMemberDeletesNothing(t *testing.T) {
	for name, prefix := range map[string]string{"retirement": "g/", "expiry": "r/"} {
		t.Run(name, func(t *testing.T) {
			var lackingCount atomic.Int32
			runWithFixture(t, func(f *fixture) { f.catalog = f.store.ConnectDiverged(prefix, &lackingCount) }, func(f *fixture) {
				replaced := f.uploadVideo("pilot")
				f.uploadVideo("pilot")
				lackingCount.Store(2)
				require.False(f, f.isDeletedAfter(retention+collectionTime, replaced))
				lackingCount.Store(1)
				require.True(f, f.isDeletedAfter(collectionTime, replaced))
			})
		})
	}
}
