package audit

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestLargeInventoryIsReadInBoundedMessages(t *testing.T) {
	const messageKeyLimit = 1_000_000
	f := newAuditedFleet()
	files := f.files[1][1:]
	for index := range uint64(messageKeyLimit) {
		var key video.CopyKey
		binary.LittleEndian.PutUint64(key.Version[:], index)
		files = append(files, key)
	}
	compared, err := newComparison(&f.view, map[video.NodeID]*auditState{1: f.states[1]}, maxInventoryKeys, func(_ video.NodeID, request *control.InventoryRequest) (*control.Inventory, error) {
		inventory := request.BuildInventory(0, files, nil)
		if len(inventory.Keys) > messageKeyLimit {
			return nil, fmt.Errorf("message has %d keys, expected at most %d", len(inventory.Keys), messageKeyLimit)
		}
		return inventory, nil
	})
	require.NoError(t, err)
	require.Equal(t, len(files), len(compared.entries))
	var allAbsent []video.Copy
	for _, placement := range f.placements {
		absent, _ := compared.comparePlacement(placement)
		allAbsent = append(allAbsent, absent...)
	}
	require.Equal(t, f.placements[0].Homes[:1], allAbsent)
}
