package storage

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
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
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	assertChecksNodeID(t, target, control.VerifyCopy)
	assertChecksNodeID(t, target, control.GetInventory)
	assertChecksNodeID(t, target, control.ListUnavailableCopies)
	assertChecksNodeID(t, target, control.ListAssignedCopies)
	assertChecksNodeID(t, target, control.WriteMarkers)
	assertChecksNodeID(t, target, control.ListMarkers)
	assertChecksNodeID(t, target, control.WriteRoster)
}
