package control

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/format/video"
)

// Ping is a query without effect.
const Ping Procedure[Empty, Empty] = "/vodstore.v1.Storage/Ping"

// SendQuery sends body on the read connection of a storage node, which needs no further handshake, and returns the response.
type SendQuery func(ctx context.Context, node video.NodeID, body []byte) ([]byte, error)

type query struct {
	_         struct{} `cbor:",toarray"`
	Procedure string
	Node      video.NodeID
	Request   cbor.RawMessage
}

// Query is CallNode on a read connection.
func (p Procedure[Request, Response]) Query(ctx context.Context, send SendQuery, node video.NodeID, request *Request) (*Response, error) {
	body, err := send(ctx, node, must(encoding.Marshal(query{Procedure: string(p), Node: node, Request: must(encoding.Marshal(request))})))
	if err != nil {
		return nil, err
	}
	response := new(Response)
	if err := decoding.Unmarshal(body, response); err != nil {
		return nil, fmt.Errorf("decode the response of node %d to %s: %w", node, p, err)
	}
	return response, nil
}

// QueryMux has the handlers of a node's queries, by procedure.
type QueryMux map[string]func(request []byte) (response any, err error)

// HandleQuery registers handler, which must not block, for the procedure.
func (p Procedure[Request, Response]) HandleQuery(mux QueryMux, handler func(context.Context, *Request) (*Response, error)) {
	mux[string(p)] = func(encoded []byte) (any, error) {
		request := new(Request)
		if err := decoding.Unmarshal(encoded, request); err != nil {
			return nil, err
		}
		return handler(context.Background(), request)
	}
}

// ServeQuery answers the body of a Query, unless checkNode refuses the node for which it is meant.
func (m QueryMux) ServeQuery(body []byte, checkNode func(video.NodeID) error) ([]byte, error) {
	var received query
	if err := decoding.Unmarshal(body, &received); err != nil {
		return nil, err
	} else if err := checkNode(received.Node); err != nil {
		return nil, err
	} else if m[received.Procedure] == nil {
		return nil, fmt.Errorf("procedure %.100q is no query", received.Procedure)
	}
	response, err := m[received.Procedure](received.Request)
	if err != nil {
		return nil, err
	}
	return encoding.Marshal(response)
}
