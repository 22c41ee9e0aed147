package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func TestChecksumsOfDifferentRevisionsDoNotConflict(t *testing.T) {
	votes := checksumVotes{{Revision: 9, CompactedRevision: 3, Sum: 1}: {{}, {}}, {Revision: 9, CompactedRevision: 6, Sum: 2}: {{}, {}}, {Revision: 8, CompactedRevision: 6, Sum: 3}: {{}}}
	require.False(t, votes.hasConflict())
	votes[control.ShardChecksum{Revision: 9, CompactedRevision: 6, Sum: 4}] = []credentials.Member{{}}
	require.True(t, votes.hasConflict())
}
