package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// MaxQueryBytes limits the body of a query. Its response is limited by MaxPayloadBytes.
const MaxQueryBytes = 256 << 10

// ErrQueryUnsupported means that the node is of a release that answers no queries.
var ErrQueryUnsupported = errors.New("the node does not answer queries on read connections")

// QueryHandler is a Handler that also answers queries: small calls that share the connections of reads.
type QueryHandler interface {
	// HandleQuery runs on a goroutine of its own. It owns body, and is not told when the caller leaves.
	HandleQuery(body []byte) (response []byte, err error)
}

// ServeQueries adds the read protocol to the listener of a node that stores no copies. Call it before n.Serve.
func ServeQueries(n *node.Node, handle func(body []byte) ([]byte, error)) {
	Serve(n, queryOnlyHandler(handle))
}

type queryOnlyHandler func(body []byte) ([]byte, error)

func (h queryOnlyHandler) HandleQuery(body []byte) ([]byte, error) { return h(body) }
func (queryOnlyHandler) Submit(request *Request)                   { request.Fail(StatusBusy) }
func (queryOnlyHandler) Cancel(*Request)                           {}
func (queryOnlyHandler) GetFeedback() selection.Feedback           { return selection.Feedback{} }

// Query sends body to the node's QueryHandler, and returns the response. It counts as no read in the peer's state.
func (p *Peer) Query(ctx context.Context, body []byte) ([]byte, error) {
	if len(body) == 0 || len(body) > MaxQueryBytes {
		return nil, fmt.Errorf("query %s: body has %d bytes, expected 1 to %d", p.address, len(body), MaxQueryBytes)
	}
	call := &Call{Read: Read{Length: len(body)}, Group: NewGroup(), query: body}
	p.Send(call, time.Now())
	select {
	case <-call.Group.NotifyAfter(1):
	case <-ctx.Done():
		p.Cancel(call, false)
		call.Buffer.Release()
		p.Probe(time.Now()) // A connection that stays silent is then replaced.
		return nil, fmt.Errorf("query %s: %w", p.address, context.Cause(ctx))
	}
	defer call.Buffer.Release()
	switch {
	case call.Status == StatusMissing:
		return nil, fmt.Errorf("query %s: %w", p.address, ErrQueryUnsupported)
	case call.Status == StatusDisconnected:
		return nil, fmt.Errorf("query %s: %w", p.address, p.GetLastError())
	case call.Status != StatusOK || len(call.Data) == 0:
		return nil, fmt.Errorf("query %s: status %s", p.address, call.Status)
	case call.Data[0] == queryFailed:
		return nil, fmt.Errorf("query %s: %s", p.address, call.Data[1:])
	}
	return bytes.Clone(call.Data[1:]), nil
}

// The first byte of the response to a query. The handler's response, or the text of its error, follows.
const (
	querySucceeded = iota
	queryFailed
)

func (c *serverConnection) answerQuery(request *Request, body []byte) {
	handler, answersQueries := c.handler.(QueryHandler)
	if !answersQueries {
		request.Fail(StatusMissing)
		return
	}
	outcome := byte(querySucceeded)
	response, err := handler.HandleQuery(body)
	if err == nil && len(response) >= MaxPayloadBytes {
		err = fmt.Errorf("response has %d bytes, expected fewer than %d", len(response), MaxPayloadBytes)
	}
	if err != nil {
		outcome, response = queryFailed, []byte(err.Error())
	}
	payload := buffer.Get(1 + len(response))
	payload.Bytes()[0] = outcome
	copy(payload.Bytes()[1:], response)
	request.Respond(payload)
}
