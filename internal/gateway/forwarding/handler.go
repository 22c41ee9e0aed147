package forwarding

import (
	"context"
	"errors"
	"maps"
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
	loadHeader      = "Vodstore-Load"      // a loadReport, in both directions
	refusalHeader   = "Vodstore-Refusal"   // with statusDeclined, the resource of a RefusalError
	// videoOrderHeader, in a request, asks for it in the response. A sender of v0.8.0 would pass it to the viewer.
	videoOrderHeader = "Vodstore-Video-Order"
	// requestIDHeader offers to read the body, and names the request in ReadOrders. A response whose body
	// the sender has read has delegatedLengthHeader in place of Content-Length.
	requestIDHeader       = "Vodstore-Request-Id"
	delegatedLengthHeader = "Vodstore-Delegated-Length"
	statusDeclined        = http.StatusMisdirectedRequest
)

// ErrDeclined leaves a forwarded request to its sender.
var ErrDeclined = errors.New("the stream's owner does not serve the request")

// Handle serves forwarded requests on mux while isReady, and always those of a sender without metadata. serve must call
// Accept for a running stream. Any error of it declines the request, so a viewer gets errors only from the gateway that it asked.
func (f *Forwarder) Handle(mux *http.ServeMux, isReady func() bool, serve func(http.ResponseWriter, *http.Request) error) {
	heartbeatProcedure.Handle(mux, func(context.Context, *control.Empty) (*control.Empty, error) {
		if !isReady() {
			return nil, ErrDeclined
		}
		return &control.Empty{}, nil
	})
	mux.HandleFunc("GET "+forwardPath, func(writer http.ResponseWriter, request *http.Request) {
		f.load.requestCount.Add(1)
		f.load.exchangeCount.Add(1)
		sender := (*f.peers.Load())[newGatewayID(request.Header.Get(senderHeader))]
		if report := request.Header[loadHeader]; sender != nil && report != nil { // Another sender would pass the header to the viewer.
			sender.recordLoad(report)
			writer.Header()[loadHeader] = f.load.current.Load().header
		}
		var err error
		if request.URL, err = url.ParseRequestURI(request.Header.Get(uriHeader)); err != nil || !isReady() && parseCondition(request) != MetadataUnreachable {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else if err := serve(addDelegate(writer, request, sender)); err != nil {
			maps.DeleteFunc(writer.Header(), func(name string, _ []string) bool { return name != loadHeader })
			if refusal, isRefused := errors.AsType[RefusalError](err); isRefused {
				writer.Header().Set(refusalHeader, string(refusal.Resource))
			}
			writer.WriteHeader(statusDeclined)
		}
	})
}

// parseCondition returns that of the sender of a forwarded request.
func parseCondition(request *http.Request) Condition {
	condition, _ := strconv.Atoi(request.Header.Get(conditionHeader))
	return Condition(condition)
}

// SetVideoOrder adds the video order of the lookup that allows a forwarded request to the header of its response.
func SetVideoOrder(header http.Header, request *http.Request, videoOrder uint64) {
	if request.Header[videoOrderHeader] != nil {
		header[videoOrderHeader] = []string{strconv.FormatUint(videoOrder, 10)}
	}
}

// Accept returns ErrDeclined if the sender of a forwarded request serves it better. own is the
// condition of this gateway.
func (f *Forwarder) Accept(writer http.ResponseWriter, request *http.Request, streamID uint64, own Condition) error {
	if own > parseCondition(request) {
		return ErrDeclined
	}
	if f.recordSender(streamID, request.Header.Get(senderHeader)) {
		writer.Header().Set(handoverHeader, "1")
	}
	return nil
}
