package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestChecksumsOfDifferentRevisionsDoNotConflict(t *testing.T) {
	votes := checksumVotes{{Revision: 9, CompactedRevision: 3, Sum: 1}: {0, 2}, {Revision: 9, CompactedRevision: 6, Sum: 2}: {3, 4}, {Revision: 8, CompactedRevision: 6, Sum: 3}: {5}}
	require.False(t, votes.hasConflict())
	votes[control.ShardChecksum{Revision: 9, CompactedRevision: 6, Sum: 4}] = []int{6}
	require.True(t, votes.hasConflict())
}
