package forwarding

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// ReadOrder asks the sender of a forwarded request to read an object, and to append a part of it to the
// viewer's response. It is a query on the sender's mutual TLS port.
type ReadOrder struct {
	RequestID      uint64 // set by Delegate.Read
	Assignment     *fetch.Assignment
	Offset, Length int
	// The result has ReturnedLength bytes from ReturnedOffset, for a request of another rendition.
	ReturnedOffset, ReturnedLength int
}

// ReadResult answers a ReadOrder, also after a failed read, whose window and disk work remain.
type ReadResult struct {
	fetch.AssignmentResult
	Outcome  segmentcache.Outcome
	Returned []byte `cbor:",omitempty"`
	Error    string `cbor:",omitempty"`
}

// Delegate is the owner's side of a forwarded request whose sender can read the body itself. It is
// also the request's ResponseWriter, which replaces the Content-Length of such a body.
type Delegate struct {
	http.ResponseWriter
	sender    *peer
	requestID uint64
	hasRead   bool
}

type delegateKey struct{}

// addDelegate changes nothing if the sender is unknown, or of a release that reads nothing itself.
func addDelegate(writer http.ResponseWriter, request *http.Request, sender *peer) (http.ResponseWriter, *http.Request) {
	requestID, err := strconv.ParseUint(request.Header.Get(requestIDHeader), 10, 64)
	if err != nil || sender == nil || sender.queries == nil {
		return writer, request
	}
	delegate := &Delegate{ResponseWriter: writer, sender: sender, requestID: requestID}
	return delegate, request.WithContext(context.WithValue(request.Context(), delegateKey{}, delegate))
}

// GetDelegate returns the Delegate of a request, or nil.
func GetDelegate(ctx context.Context) *Delegate {
	delegate, _ := ctx.Value(delegateKey{}).(*Delegate)
	return delegate
}

// HasRead reports whether the sender holds the start of the body. It must then read all the rest too.
func (d *Delegate) HasRead() bool { return d.hasRead }

// Read waits until the sender has read and verified the object. The result is valid after an error too.
func (d *Delegate) Read(ctx context.Context, order ReadOrder) (result ReadResult, err error) {
	order.RequestID = d.requestID
	var decoded ReadResult
	encoded, err := cbor.Marshal(&order)
	if err == nil {
		encoded, err = d.sender.query(ctx, encoded)
	}
	if err == nil {
		err = cbor.Unmarshal(encoded, &decoded)
	}
	switch {
	case err != nil:
		result.Window = order.Assignment.Window
		return result, err
	case decoded.Error != "":
		return decoded, errors.New(decoded.Error)
	case len(decoded.Returned) != order.ReturnedLength:
		return decoded, fmt.Errorf("the sender returned %d bytes, expected %d", len(decoded.Returned), order.ReturnedLength)
	}
	d.hasRead = true
	return decoded, nil
}

// Unwrap serves http.ResponseController.
func (d *Delegate) Unwrap() http.ResponseWriter { return d.ResponseWriter }

// WriteHeader implements http.ResponseWriter.
func (d *Delegate) WriteHeader(status int) {
	d.replaceContentLength()
	d.ResponseWriter.WriteHeader(status)
}

func (d *Delegate) Write(data []byte) (int, error) {
	d.replaceContentLength()
	return d.ResponseWriter.Write(data)
}

func (d *Delegate) replaceContentLength() {
	if header := d.Header(); d.hasRead && header["Content-Length"] != nil {
		header[delegatedLengthHeader] = header["Content-Length"]
		delete(header, "Content-Length")
	}
}

var errSilentSender = errors.New("the sender of the request answers no heartbeat")

// query waits for as long as the peer answers heartbeats, because it may be waiting for busy disks.
func (p *peer) query(ctx context.Context, body []byte) ([]byte, error) {
	if p.isQuerySilent() {
		return nil, errSilentSender
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(silenceThreshold, func() {
		for !p.isQuerySilent() {
			if p.queries.Probe(time.Now()); !wait.Sleep(ctx, silenceThreshold) {
				return
			}
		}
		cancel(errSilentSender)
	}).Stop()
	return p.queries.Query(ctx, body)
}

func (p *peer) isQuerySilent() bool {
	state := p.queries.GetState()
	return state.GetSilence(time.Now()) > heartbeatTimeout+p.getLocalDelay()
}

// addQueryPeer returns nil before ServeReads.
func (f *Forwarder) addQueryPeer(address string) *transport.Peer {
	if f.queryClient == nil {
		return nil
	}
	return f.queryClient.AddPeer(address)
}
