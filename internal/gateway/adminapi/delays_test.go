package adminapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/membership"
)

func TestErrorOfADelayNamesItsNodes(t *testing.T) {
	nodes := &membership.Snapshot{StorageNames: map[video.NodeID]string{13: "storage-4"}}
	require.Equal(t, "fragment 2 on storage-4: timeout; fragment 3 on #130: timeout",
		replaceNodeIDs("fragment 2 on node 13: timeout; fragment 3 on node 130: timeout", nodes.GetStorageName))
}
