package storage

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func assertChecksNodeID[Request, Response any](t *testing.T, target *testNode, procedure control.Procedure[Request, Response]) {
	id := target.store.GetNodeID()
	_, err := procedure.CallNode(t.Context(), target.Client, id, target.Address, new(Request))
	assert.NoError(t, err, procedure)
	_, err = procedure.CallNode(t.Context(), target.Client, id+1, target.Address, new(Request))
	assert.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), procedure)
}

func TestNodeRefusesCallsForAnotherNode(t *testing.T) {
	t.Parallel()
	target := launchNode(t, newConfig(catalogtest.StartCredentials(t, 1), "storage-0", t.TempDir()), fragmentstore.OSFileSystem{}).waitUntilReady(t)
	assertChecksNodeID(t, target, control.VerifyCopy)
	assertChecksNodeID(t, target, control.GetInventory)
	assertChecksNodeID(t, target, control.ListUnavailableCopies)
	assertChecksNodeID(t, target, control.ListAssignedRanges)
	assertChecksNodeID(t, target, control.WriteMarkers)
	assertChecksNodeID(t, target, control.ListMarkers)
	assertChecksNodeID(t, target, control.WriteRoster)
}
