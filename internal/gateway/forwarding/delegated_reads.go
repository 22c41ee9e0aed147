package forwarding

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// overdueTimeout is how long past its deadline a delegated read is still attempted.
const overdueTimeout = 15 * time.Second

var errRequestEnded = errors.New("the forwarded request has ended")

// ServeReads makes the senders of forwarded requests read segments themselves, so that only headers and
// ReadOrders pass between gateways (journal/delegated-reads.md). Call it before SetNodes and process.Serve.
func (f *Forwarder) ServeReads(process *node.Node, reader *fetch.Reader) {
	f.reader = reader
	f.queryClient = transport.NewClient(transport.ClientConfig{TLS: process.Credentials.NewResumingTLSConfig(), Lazy: true})
	process.Server.RegisterOnShutdown(f.queryClient.Close)
	transport.ServeQueries(process, f.handleReadOrder)
}

// pendingRequest is the sender's side of a forwarded request. It collects what the owner orders it to read.
type pendingRequest struct {
	id      uint64
	context context.Context

	mutex    sync.Mutex
	body     response.Body
	hasEnded bool
}

// beginRequest accepts ReadOrders until endRequest. ctx bounds their reads.
func (f *Forwarder) beginRequest(ctx context.Context) *pendingRequest {
	request := &pendingRequest{id: rand.Uint64(), context: ctx, body: f.Sender.NewBody()}
	f.pendingRequests.Store(request.id, request)
	return request
}

// endRequest leaves request.body to the caller.
func (f *Forwarder) endRequest(request *pendingRequest) {
	f.pendingRequests.Delete(request.id)
	request.mutex.Lock()
	defer request.mutex.Unlock()
	request.hasEnded = true
}

// appendSlice takes over the reference to entry.
func (r *pendingRequest) appendSlice(entry *segmentcache.Entry, offset, length int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasEnded {
		entry.Release()
		return errRequestEnded
	}
	r.body.AppendSlice(entry, offset, length)
	return nil
}

func (r *pendingRequest) holdsMemory() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.hasEnded && r.body.GetSize() > 0
}

func (f *Forwarder) handleReadOrder(encoded []byte) ([]byte, error) {
	var order ReadOrder
	if err := cbor.Unmarshal(encoded, &order); err != nil {
		return nil, fmt.Errorf("decode read order: %w", err)
	}
	if order.Assignment == nil || !order.containsRange(order.Offset, order.Length) || !order.containsRange(order.ReturnedOffset, order.ReturnedLength) {
		return nil, fmt.Errorf("invalid read order: offset=%d length=%d returned_offset=%d returned_length=%d", order.Offset, order.Length, order.ReturnedOffset, order.ReturnedLength)
	}
	request, found := f.pendingRequests.Load(order.RequestID)
	if !found {
		return nil, errRequestEnded
	}
	result, err := f.executeOrder(request.(*pendingRequest), &order)
	if err != nil {
		result.Error = err.Error()
	}
	return cbor.Marshal(&result)
}

func (o *ReadOrder) containsRange(offset, length int) bool {
	return offset >= 0 && length >= 0 && length <= int(o.Assignment.Object.Size)-offset
}

// executeOrder reads through this gateway's cache, so a crowd shares its reads here.
func (f *Forwarder) executeOrder(request *pendingRequest, order *ReadOrder) (result ReadResult, _ error) {
	assignment, receivedAt := order.Assignment, time.Now()
	deadline := receivedAt.Add(assignment.Slack)
	ctx, cancel := context.WithDeadline(request.context, deadline.Add(overdueTimeout))
	defer cancel()
	if request.holdsMemory() {
		deadline = segmentcache.ImmediateDeadline
	}
	result.Window = assignment.Window
	key := segmentcache.NewKey(assignment.Version, assignment.ObjectIndex, assignment.Object)
	entry, outcome, err := f.Cache.Get(ctx, key, deadline, segmentcache.WithoutSharedErrors(func() (object *buffer.Buffer, err error) {
		object, result.AssignmentResult, err = f.reader.ReadAssignment(ctx, assignment, receivedAt)
		return object, err
	}))
	if outcome == segmentcache.Coalesced {
		result.Work.Delay = f.reader.FindSharedDelay(assignment.Version, assignment.ObjectIndex, receivedAt)
	}
	if err != nil {
		return result, err
	}
	result.Outcome, result.Returned = outcome, append([]byte(nil), entry.Bytes()[order.ReturnedOffset:][:order.ReturnedLength]...)
	return result, request.appendSlice(entry, order.Offset, order.Length)
}
