package fetch

import (
	"context"
	"fmt"

	"github.com/sovira/vodstore/internal/format/video"
)

// Query calls a storage node's transport.QueryHandler over the connection of its reads.
func (r *Reader) Query(ctx context.Context, node video.NodeID, body []byte) ([]byte, error) {
	peer := r.getPeer(node)
	if peer == nil {
		return nil, fmt.Errorf("query node %d: node is not registered", node)
	}
	return peer.Query(ctx, body)
}
