package forwarding

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"github.com/sovira/vodstore/internal/rpc/control"
)

// A forwarded request is a GET or HEAD of forwardPath on the owner's mutual TLS listener. Its
// response is the one for the viewer, or has statusDeclined.
const (
	forwardPath     = "/vodstore.v1.Gateway/Forward"
	uriHeader       = "Vodstore-Uri" // the viewer's request URI
	senderHeader    = "Vodstore-Sender"
	conditionHeader = "Vodstore-Condition" // the sender's
	handoverHeader  = "Vodstore-Handover"  // in a response, asks the sender to adopt the stream
	// requestIDHeader offers to read the body, and names the request in ReadOrders. A response whose body
	// the sender has read has delegatedLengthHeader in place of Content-Length.
	requestIDHeader       = "Vodstore-Request-Id"
	delegatedLengthHeader = "Vodstore-Delegated-Length"
	statusDeclined        = http.StatusMisdirectedRequest
)

// ErrDeclined leaves a forwarded request to its sender.
var ErrDeclined = errors.New("the stream's owner does not serve the request")

// Handle serves forwarded requests on mux while isReady. serve must call Accept. Any error of it
// declines the request, so a viewer gets errors only from the gateway that it asked.
func (f *Forwarder) Handle(mux *http.ServeMux, isReady func() bool, serve func(http.ResponseWriter, *http.Request) error) {
	heartbeatProcedure.Handle(mux, func(context.Context, *control.Empty) (*control.Empty, error) {
		if !isReady() {
			return nil, ErrDeclined
		}
		return &control.Empty{}, nil
	})
	mux.HandleFunc("GET "+forwardPath, func(writer http.ResponseWriter, request *http.Request) {
		var err error
		if request.URL, err = url.ParseRequestURI(request.Header.Get(uriHeader)); err != nil || !isReady() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else if serve(f.addDelegate(writer, request)) != nil {
			clear(writer.Header())
			writer.WriteHeader(statusDeclined)
		}
	})
}

// Accept returns ErrDeclined if the sender of a forwarded request serves it better. own is the
// condition of this gateway.
func (f *Forwarder) Accept(writer http.ResponseWriter, request *http.Request, streamID uint64, own Condition) error {
	if sender, _ := strconv.Atoi(request.Header.Get(conditionHeader)); own > Condition(sender) {
		return ErrDeclined
	}
	if f.recordSender(streamID, request.Header.Get(senderHeader)) {
		writer.Header().Set(handoverHeader, "1")
	}
	return nil
}
