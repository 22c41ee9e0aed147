// Package markerquorum is all that a gateway without metadata asks of the markers on the storage
// nodes: which versions were removed, and whether a video has changed (docs/guarantees.md).
package markerquorum

import (
	"context"
	"errors"
	"net/http"

	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// Nodes calls the storage nodes.
type Nodes interface {
	ListRemovals(context.Context, *cluster.Node, *control.ListRemovalsRequest) (*control.RemovalList, error)
	GetLastWrite(context.Context, *cluster.Node, *control.LastWriteRequest) (*control.LastWrite, error)
}

// Connections implements Nodes on the read connections, so that an outage causes no handshake.
type Connections struct {
	SendQuery control.SendQuery
	// Client calls the nodes of v0.7.0, which answer no query.
	Client *http.Client
}

func (c Connections) ListRemovals(ctx context.Context, node *cluster.Node, request *control.ListRemovalsRequest) (*control.RemovalList, error) {
	list, err := control.ListRemovals.Query(ctx, c.SendQuery, node.ID, request)
	if errors.Is(err, transport.ErrQueryUnsupported) {
		return control.ListRemovals.CallNode(ctx, c.Client, node.ID, node.Address, request)
	}
	return list, err
}

func (c Connections) GetLastWrite(ctx context.Context, node *cluster.Node, request *control.LastWriteRequest) (*control.LastWrite, error) {
	return control.GetLastWrite.Query(ctx, c.SendQuery, node.ID, request)
}
