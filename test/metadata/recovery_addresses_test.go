package metadata_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestForcedRecoveryNamesAMemberWithOutdatedAddresses(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 1)
	g.kill(0, 1)
	g.emptyDisk(0, 1)
	g.identity.Members[0].Address = fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	g.saveIdentity()
	g.start(0)
	g.requireUnavailable()
	output, err := g.runCatalogCommand("recover", "--accept-data-loss")
	require.Error(t, err)
	require.Contains(t, output, "restart metadata-2")

	g.kill(2)
	g.start(2)
	g.requireUnavailable()
	g.requireCatalogCommand("recover", "--accept-data-loss")
}
