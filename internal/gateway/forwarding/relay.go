package forwarding

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// responseTimeout exceeds the 75 s within which an owner ends a request itself. Reading again
	// what saturated disks are late with would only add to their load.
	responseTimeout = 80 * time.Second
	// livenessInterval separates the checks of an owner after the first, while a request waits for it.
	livenessInterval = 500 * time.Millisecond
	// idleTimeout ends a transfer that has not progressed by progressBytes.
	idleTimeout   = 3 * time.Second
	progressBytes = 64 << 10
	// The owner has a body in memory, so a transfer that takes longer than slowTransferTime plus its
	// time at slowTransferRate lacks bandwidth or CPU time. Relaying needs twice as much of both.
	slowTransferTime = 500 * time.Millisecond
	slowTransferRate = 10e6 // bytes per second
)

// viewerHeaders are those that a playback response depends on.
var viewerHeaders = []string{
	"Accept-Encoding", "Range", "If-Range", "If-Match", "If-None-Match", "X-Original-Uri", "Prefer", "Via", "Cdn-Loop", "User-Agent",
	"Cmcd-Request", "Cmcd-Object", "Cmcd-Status", "Cmcd-Session",
}

// Relay reports whether it has answered request with the response of the stream's owner. Otherwise
// it has written nothing, and the caller answers. own is the condition of this gateway.
func (f *Forwarder) Relay(writer http.ResponseWriter, request *http.Request, route Route, own Condition) bool {
	if _, isAdopted := f.adopted.GetIfPresent(route.streamID); own != MetadataUnreachable && (isAdopted || route.owner.isBypassed()) {
		return false
	}
	return f.forwardRequest(request.Context(), writer, request, route, own)
}

// RelayWithoutMetadata is Relay for a gateway that cannot open the stream's version. After the owner it asks the
// starter, even if that counts as down or has offloaded the stream. ctx bounds the wait for their responses.
func (f *Forwarder) RelayWithoutMetadata(ctx context.Context, writer http.ResponseWriter, request *http.Request, route Route) bool {
	for _, route.owner = range slices.Compact([]*peer{route.owner, route.starter}) {
		if route.owner != nil && ctx.Err() == nil && f.forwardRequest(ctx, writer, request, route, MetadataUnreachable) {
			return true
		}
	}
	return false
}

func (f *Forwarder) forwardRequest(ctx context.Context, writer http.ResponseWriter, request *http.Request, route Route, own Condition) bool {
	f.forwardedRequests.Inc()
	f.load.exchangeCount.Add(1)
	return f.relayResponse(ctx, writer, request, route, own) == nil
}

// relayResponse has written nothing if it fails.
func (f *Forwarder) relayResponse(ctx context.Context, writer http.ResponseWriter, request *http.Request, route Route, own Condition) error {
	owner, streamID := route.owner, route.streamID
	body := f.Sender.NewBody()
	defer body.Release()
	status, header, err := f.fetchResponse(ctx, owner, request, own, &body)
	if err != nil {
		if errors.Is(context.Cause(request.Context()), context.Canceled) {
			panic(http.ErrAbortHandler) // The viewer has left.
		}
		f.fallbacks.Inc()
		go owner.checkLiveness()
		return err
	}
	if route.CheckVideoOrder != nil {
		videoOrder, _ := strconv.ParseUint(header.Get(videoOrderHeader), 10, 64) // It is 0 without the header.
		if err := route.CheckVideoOrder(videoOrder); err != nil {
			f.fallbacks.Inc()
			return err
		}
	}
	if header.Get(handoverHeader) != "" {
		f.adopted.Set(streamID, struct{}{})
	}
	header.Del(handoverHeader)
	header.Del(videoOrderHeader)
	header.Del("Connection")
	maps.Copy(writer.Header(), header)
	writer.WriteHeader(status)
	body.Transmit(writer, request)
	return nil
}

// fetchResponse receives a whole response. The owner's failure therefore never truncates the
// viewer's response, and a slow viewer holds nothing on the owner.
func (f *Forwarder) fetchResponse(ctx context.Context, owner *peer, request *http.Request, own Condition, body *response.Body) (status int, _ http.Header, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(responseTimeout, cancel)
	defer timeout.Stop()
	defer time.AfterFunc(silenceThreshold, func() {
		for owner.checkLiveness() && wait.Sleep(ctx, livenessInterval) {
		}
		cancel()
	}).Stop()

	pending, sentAt := f.beginRequest(ctx), time.Now()
	defer pending.body.Release()
	received, err := owner.roundTrip(ctx, f.newForwardedRequest(owner, request, own, pending.id))
	f.endRequest(pending)
	if err != nil {
		return 0, nil, err
	}
	defer received.Body.Close()
	if received.StatusCode < http.StatusBadRequest || received.StatusCode == statusDeclined {
		owner.recordAnsweredRequest(sentAt)
	}
	owner.recordLoad(received.Header[loadHeader])
	delete(received.Header, loadHeader)
	status, size, source := received.StatusCode, int(received.ContentLength), io.Reader(received.Body)
	switch delegatedLength := received.Header[delegatedLengthHeader]; {
	case status < http.StatusBadRequest && delegatedLength != nil:
		if size != 0 || delegatedLength[0] != strconv.Itoa(pending.body.GetSize()) {
			return 0, nil, ErrDeclined
		}
		received.Header["Content-Length"] = delegatedLength
		delete(received.Header, delegatedLengthHeader)
		*body, pending.body = pending.body, *body
		f.delegatedBytes.Add(float64(body.GetSize()))
		return status, received.Header, nil
	case status < http.StatusBadRequest && source == http.NoBody:
		return status, received.Header, nil
	case status == statusDeclined && received.Header[refusalHeader] != nil:
		return 0, nil, RefusalError{api.Resource(received.Header.Get(refusalHeader))}
	case status >= http.StatusBadRequest || size < 0:
		return 0, nil, ErrDeclined
	}
	pending.body.Release() // The owner has given up its order, and this memory would delay the next line.
	entry, err := f.Cache.ReadUncached(ctx, size, func() (*buffer.Buffer, error) {
		return receiveBody(owner, source, size, timeout)
	})
	if err != nil {
		return 0, nil, err
	}
	body.AppendSlice(entry, 0, size)
	f.forwardedBytes.Add(float64(size))
	return status, received.Header, nil
}

// receiveBody extends timeout for as long as the transfer progresses.
func receiveBody(owner *peer, source io.Reader, size int, timeout *time.Timer) (content *buffer.Buffer, err error) {
	slowAt := time.Now().Add(slowTransferTime + time.Duration(size)*time.Second/slowTransferRate)
	content = buffer.Get(size)
	for chunk := range slices.Chunk(content.Bytes(), progressBytes) {
		timeout.Reset(idleTimeout)
		if _, err = io.ReadFull(source, chunk); err != nil {
			break
		}
		owner.recordAnswer()
	}
	if time.Now().After(slowAt) {
		owner.recordSlowTransfer()
	}
	return content, err
}

func (f *Forwarder) newForwardedRequest(owner *peer, request *http.Request, own Condition, requestID uint64) *http.Request {
	header := http.Header{uriHeader: {request.RequestURI}, senderHeader: {f.Name}, conditionHeader: {strconv.Itoa(int(own))}, loadHeader: f.load.current.Load().header, "User-Agent": nil}
	header[videoOrderHeader] = []string{"1"}
	if f.reader != nil {
		header[requestIDHeader] = []string{strconv.FormatUint(requestID, 10)}
	}
	for _, name := range viewerHeaders {
		if values, found := request.Header[name]; found {
			header[name] = values
		}
	}
	return &http.Request{Method: request.Method, URL: &url.URL{Scheme: "https", Host: owner.address, Path: forwardPath}, Header: header}
}
