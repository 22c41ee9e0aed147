package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func TestMembersRefuseAClientWithAnotherShardCount(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 1, 2)
	stale, err := credentials.Load(g.identity.Path("."))
	require.NoError(t, err)
	stale.ShardCount = 1
	_, err = catalogtest.Open(t, stale).ListNodes(t.Context())
	require.ErrorContains(t, err, "shard_count is 1")
}
