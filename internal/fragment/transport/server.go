package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const (
	// A connection with maxRequests unanswered reads, or with maxQueuedBytes of unsent responses,
	// gets StatusCongested; an urgent read, at twice the bytes. A client that has twice maxRequests is disconnected.
	maxRequests    = 16384
	maxQueuedBytes = 64 << 20
	// maxBatchFrames and maxChunkBytes limit one write.
	maxBatchFrames = 256
	// maxReceivedFrames requests are handled together, and their responses share a write.
	maxReceivedFrames = 64
	writeTimeout      = 20 * time.Second
	// receiveTimeout exceeds the interval of a client's idle heartbeats.
	receiveTimeout = 2 * time.Minute
)

// Serve adds the read protocol to the node's listener. Call it before n.Serve.
func Serve(n *node.Node, handler Handler) {
	n.Listener = Register(n.Server, n.Listener, handler, n.Logger)
}

// Register adds the read protocol to a TLS server, which must then serve the returned listener.
func Register(httpServer *http.Server, listener net.Listener, handler Handler, logger *slog.Logger) net.Listener {
	server := &server{handler: handler, logger: logger}
	httpServer.RegisterOnShutdown(func() {
		for socket := range server.sockets.Range {
			_ = socket.(net.Conn).Close()
		}
	})
	if httpServer.TLSNextProto == nil {
		httpServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){}
	}
	for _, protocol := range []string{encryptedProtocol, plaintextProtocol} {
		httpServer.TLSConfig.NextProtos = append(httpServer.TLSConfig.NextProtos, protocol)
		httpServer.TLSNextProto[protocol] = func(_ *http.Server, secure *tls.Conn, _ http.Handler) {
			err := server.serveConnection(secure)
			logger.Debug("read connection closed", "client", secure.RemoteAddr(), "error", err)
		}
	}
	return socketListener{listener}
}

type server struct {
	handler     Handler
	logger      *slog.Logger
	sockets     sync.Map // the set of open *socket
	clientCount atomic.Int32
}

func (s *server) getFeedback() selection.Feedback {
	feedback := s.handler.GetFeedback()
	feedback.ClientCount = int(s.clientCount.Load())
	return feedback
}

// serverConnection has one goroutine, which receives requests. Any goroutine may send responses.
type serverConnection struct {
	*server
	socket *socket
	stream io.ReadWriter
	// batch and writeDeadlineSetAt belong to the goroutine that has set sending.
	batch              batch
	writeDeadlineSetAt time.Time
	// counted is whether clientCount includes this connection. Only the receiver uses it.
	counted bool

	mutex        sync.Mutex
	requests     map[uint32]*Request // received and not yet completely answered
	responses    []*Request          // ready to send, most urgent first
	free         []*Request
	queuedBytes  int
	heartbeatDue bool
	corked       bool // the receiver is handling requests, and sends afterwards
	sending      bool
	closed       bool
}

func (s *server) serveConnection(secure *tls.Conn) error {
	connection := &serverConnection{
		server: s, socket: secure.NetConn().(*socket), requests: map[uint32]*Request{},
	}
	s.sockets.Store(connection.socket, nil)
	defer s.sockets.Delete(connection.socket)
	// The client sends nothing before this frame, so TLS has buffered no plaintext frame.
	greeting := responseHeader{feedback: s.getFeedback()}
	if _, err := secure.Write(greeting.appendTo(nil)); err != nil {
		return err
	}
	connection.stream = connection.socket.enableBatching(secure)
	connection.socket.limitUnsentBytes()
	defer connection.close()
	return connection.receiveRequests()
}

func (c *serverConnection) receiveRequests() error {
	input := make([]byte, maxReceivedFrames*requestFrameSize)
	var extendedAt time.Time
	for now, length := time.Now(), 0; ; {
		if now.Sub(extendedAt) > time.Second {
			extendedAt = now
			_ = c.socket.SetReadDeadline(now.Add(receiveTimeout)) // The read reports a closed socket.
		}
		count, err := c.stream.Read(input[length:])
		if err != nil {
			return err
		}
		now = time.Now()
		c.setCorked(true)
		frames := input[:length+count]
		for size := measureRequestFrame(frames); len(frames) >= size; size = measureRequestFrame(frames) {
			if err := c.handleFrame(frames[:size], now); err != nil {
				return err
			}
			frames = frames[size:]
		}
		c.setCorked(false)
		if size := measureRequestFrame(frames); size > len(input) {
			input = make([]byte, size)
		}
		length = copy(input, frames)
	}
}

func (c *serverConnection) setCorked(corked bool) {
	c.mutex.Lock()
	c.corked = corked
	c.unlockAndSend()
}

// unlockAndSend releases the mutex, and sends what is ready unless another goroutine will.
func (c *serverConnection) unlockAndSend() {
	claimed := c.claimSending()
	c.mutex.Unlock()
	if claimed {
		c.sendInline()
	}
}

func (c *serverConnection) handleFrame(input []byte, now time.Time) error {
	frame, err := parseRequestFrame(input, now)
	if err != nil {
		return err
	}
	switch frame.kind {
	case typeHeartbeat:
		c.mutex.Lock()
		c.heartbeatDue = true
		c.mutex.Unlock()
	case typeCancel:
		c.cancelRequest(frame.id, frame.keepsWindow)
	default:
		return c.submitRequest(&frame, now)
	}
	return nil
}

func (c *serverConnection) submitRequest(frame *requestFrame, now time.Time) error {
	if !c.counted && !frame.read.Background && frame.kind != typeQuery {
		c.counted = true
		c.clientCount.Add(1)
	}
	c.mutex.Lock()
	if c.requests[frame.id] != nil || len(c.requests) >= 2*maxRequests {
		c.mutex.Unlock()
		return errors.New("client reused a request ID or does not receive its responses")
	}
	var request *Request
	if last := len(c.free) - 1; last >= 0 {
		request, c.free = c.free[last], c.free[:last]
	} else {
		request = new(Request)
	}
	*request = Request{Read: frame.read, State: request.State, connection: c, id: frame.id}
	isUrgent := !frame.read.Background && frame.read.Deadline.Sub(now) <= selection.UrgentSlack
	isCongested := len(c.requests) >= maxRequests || c.queuedBytes >= 2*maxQueuedBytes || c.queuedBytes >= maxQueuedBytes && !isUrgent
	c.requests[frame.id] = request
	request.bypassesHandler = isCongested || frame.kind == typeQuery
	c.mutex.Unlock()
	switch {
	case isCongested:
		request.Fail(StatusCongested)
	case frame.kind == typeQuery:
		go c.answerQuery(request, bytes.Clone(frame.query))
	default:
		c.handler.Submit(request)
	}
	return nil
}

func (c *serverConnection) cancelRequest(id uint32, keepsWindow bool) {
	c.mutex.Lock()
	request := c.requests[id]
	if request != nil {
		request.cancelled, request.KeepsWindow = true, keepsWindow
	}
	c.mutex.Unlock()
	if request != nil && !request.bypassesHandler {
		c.handler.Cancel(request)
	}
}

// close cancels all requests. Like submitRequest it runs on the receiver, so none is reused meanwhile.
func (c *serverConnection) close() {
	_ = c.socket.Close()
	if c.counted {
		c.clientCount.Add(-1)
	}
	c.mutex.Lock()
	c.closed = true
	ids := make([]uint32, 0, len(c.requests))
	for id := range c.requests {
		ids = append(ids, id)
	}
	c.mutex.Unlock()
	for _, id := range ids {
		c.cancelRequest(id, false)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range c.responses {
		c.recycleRequest(request)
	}
	c.responses = nil
}

func (c *serverConnection) enqueueResponse(request *Request, status Status, payload payload) {
	c.mutex.Lock()
	if request.cancelled || c.closed {
		request.payload = payload
		c.recycleRequest(request)
		c.mutex.Unlock()
		return
	}
	request.status, request.payload = status, payload
	c.queuedBytes += payload.getSize()
	position := sort.Search(len(c.responses), func(index int) bool { return request.precedes(c.responses[index]) })
	c.responses = slices.Insert(c.responses, position, request)
	c.unlockAndSend()
}

// recycleRequest requires the mutex.
func (c *serverConnection) recycleRequest(request *Request) {
	request.payload.release()
	delete(c.requests, request.id)
	if len(c.free) < maxBatchFrames {
		c.free = append(c.free, request)
	}
}
