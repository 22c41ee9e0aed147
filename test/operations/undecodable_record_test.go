package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestListingsNameAVideoWithAnUndecodableRecord(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1, ShardCount: 1})
	f.uploadSynthetic(t, "film-2")
	identity, err := credentials.Load(f.cluster.CredentialsDirectory)
	require.NoError(t, err)
	catalogtest.PutRawValue(t, identity, "invalid", "v/film-1")
	for _, arguments := range [][]string{{"list"}, {"search", "film"}} {
		require.Regexp(t, `\nfilm-1 +its record cannot be decoded.*\nfilm-2 +\d`, f.requireSuccess(t, arguments...))
	}
}
