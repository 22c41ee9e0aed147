// Package control defines the calls between processes: Connect procedures with CBOR messages over
// mutual TLS. Fragment data uses package transport instead.
package control

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

const (
	maxMessageBytes = 64 << 20
	// nodeIDHeader names the storage node for which a call is meant.
	nodeIDHeader = "Vodstore-Node-Id"
	// fenceHeader has the newest incarnation and epoch that the caller of a controller knows.
	fenceHeader = "Vodstore-Fence"
)

var (
	encoding = must(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	decoding = must(cbor.DecOptions{MaxArrayElements: maxMessageBytes, MaxMapPairs: maxMessageBytes, UTF8: cbor.UTF8DecodeInvalid}.DecMode())
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type codec struct{}

func (codec) Name() string                             { return "cbor" }
func (codec) Marshal(message any) ([]byte, error)      { return encoding.Marshal(message) }
func (codec) Unmarshal(data []byte, message any) error { return decoding.Unmarshal(data, message) }

// Empty is the message of a procedure that takes or returns nothing.
type Empty struct{}

// Procedure is the URL path of a call with its message types.
type Procedure[Request, Response any] string

// Handle registers handler for the procedure.
func (p Procedure[Request, Response]) Handle(mux *http.ServeMux, handler func(context.Context, *Request) (*Response, error)) {
	mux.Handle(string(p), connect.NewUnaryHandlerSimple(string(p), handler,
		connect.WithCodec(codec{}), connect.WithReadMaxBytes(maxMessageBytes), connect.WithCompression("gzip", nil, nil)))
}

// Call invokes the procedure on whichever process is at address (host:port). ctx must have a deadline.
func (p Procedure[Request, Response]) Call(ctx context.Context, client *http.Client, address string, request *Request) (*Response, error) {
	return p.send(ctx, client, address, connect.NewRequest(request))
}

func getRequestHeader(ctx context.Context, name string) string {
	if call, exists := connect.CallInfoForHandlerContext(ctx); exists {
		return call.RequestHeader().Get(name)
	}
	return ""
}

// GetExpectedNodeID returns the id that the caller of a handler has passed to CallNode, or 0.
func GetExpectedNodeID(ctx context.Context) video.NodeID {
	id, _ := strconv.ParseUint(getRequestHeader(ctx, nodeIDHeader), 10, 32) // 0 without the header
	return video.NodeID(id)
}

// CallNode is Call for the storage node id. Another node that has taken over address refuses it.
func (p Procedure[Request, Response]) CallNode(ctx context.Context, client *http.Client, id video.NodeID, address string, request *Request) (*Response, error) {
	message := connect.NewRequest(request)
	message.Header().Set(nodeIDHeader, strconv.Itoa(int(id)))
	return p.send(ctx, client, address, message)
}

// GetCallerFence returns the fence that the caller of a handler has passed to CallLeader, or the zero value.
func GetCallerFence(ctx context.Context) (fence cluster.Fence) {
	_, _ = fmt.Sscan(getRequestHeader(ctx, fenceHeader), &fence.Incarnation, &fence.Epoch) // It fails without the header.
	return fence
}

// CallLeader is Call for a controller. One that was deposed by the leader of fence refuses it.
func (p Procedure[Request, Response]) CallLeader(ctx context.Context, client *http.Client, fence cluster.Fence, address string, request *Request) (*Response, error) {
	message := connect.NewRequest(request)
	message.Header().Set(fenceHeader, fmt.Sprint(fence.Incarnation, fence.Epoch))
	return p.send(ctx, client, address, message)
}

func (p Procedure[Request, Response]) send(ctx context.Context, client *http.Client, address string, message *connect.Request[Request]) (*Response, error) {
	response, err := connect.NewClient[Request, Response](client, "https://"+address+string(p),
		connect.WithCodec(codec{}), connect.WithReadMaxBytes(maxMessageBytes), connect.WithAcceptCompression("gzip", nil, nil),
	).CallUnary(ctx, message)
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// IsReady reports whether the node at address answers /readyz with 200 before ctx ends.
func IsReady(ctx context.Context, client *http.Client, address string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // Reaching the end lets the connection be reused.
	return response.StatusCode == http.StatusOK
}

// NewHTTPClient returns an HTTP/1.1 client for calls between processes.
func NewHTTPClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return nonblock.Dial(ctx, &net.Dialer{Timeout: 5 * time.Second}, address)
		},
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: 5 * time.Second,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}
}
