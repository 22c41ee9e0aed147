package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// The write protocol is one full-duplex HTTP request (internal/fragment/FORMAT.md).
const (
	WriteCopyPath = "/vodstore.v1.Storage/WriteCopy"
	// MaxWriteFrameBytes limits one block or manifest.
	MaxWriteFrameBytes = 64 << 20
	// WriteHeartbeatInterval is the time between a node's heartbeats during a write.
	WriteHeartbeatInterval = 500 * time.Millisecond

	writeKeepAliveInterval = 5 * time.Second
	writeIdleTimeout       = 30 * time.Second

	writeFrameBlock     = 'B'
	writeFrameCommit    = 'C'
	writeFrameKeepAlive = 'K'

	writeStatusHeartbeat = 'H'
	writeStatusCommitted = 'D'
	writeStatusFailed    = 'E'
	writeStatusBacklog   = 'W'
)

// CopyHeader describes a whole copy to be uploaded.
type CopyHeader struct {
	Key     video.CopyKey
	VideoID string
	// Node is the intended receiver. If it is nonzero, any other node at the address refuses.
	Node video.NodeID
	// ExpectedBytes estimates the copy's size, so that a node without room refuses at once. 0 if unknown.
	ExpectedBytes int64
	// Age is the time since the upload began to choose servers. MaxWait, unless 0, is the longest
	// backlog behind which the node may accept the copy. Both are sent in whole milliseconds.
	Age, MaxWait time.Duration
	// MayUseReserve lets a full disk accept a copy that records a removal.
	MayUseReserve bool
}

func (h CopyHeader) encodeQuery() string {
	return url.Values{
		"key": {h.Key.String()}, "video": {h.VideoID},
		"node": {strconv.FormatUint(uint64(h.Node), 10)}, "bytes": {strconv.FormatInt(h.ExpectedBytes, 10)},
		"age": {strconv.FormatInt(h.Age.Milliseconds(), 10)}, "max_wait": {strconv.FormatInt(h.MaxWait.Milliseconds(), 10)},
		"reserve": {strconv.FormatBool(h.MayUseReserve)},
	}.Encode()
}

func parseCopyHeader(query url.Values) (CopyHeader, error) {
	key, keyErr := video.ParseCopyKey(query.Get("key"))
	expectedBytes, bytesErr := strconv.ParseUint(query.Get("bytes"), 10, 62)
	nodeID, nodeErr := strconv.ParseUint(query.Get("node"), 10, 32)
	header := CopyHeader{Key: key, Node: video.NodeID(nodeID), VideoID: query.Get("video"), ExpectedBytes: int64(expectedBytes), MayUseReserve: query.Get("reserve") == "true"}
	age, ageErr := strconv.ParseUint(cmp.Or(query.Get("age"), "0"), 10, 40)
	maxWait, waitErr := strconv.ParseUint(cmp.Or(query.Get("max_wait"), "0"), 10, 40)
	header.Age, header.MaxWait = time.Duration(age)*time.Millisecond, time.Duration(maxWait)*time.Millisecond
	return header, errors.Join(keyErr, bytesErr, nodeErr, ageErr, waitErr, video.ValidateStoredID(header.VideoID))
}

// CopySink receives one upload on a storage node.
type CopySink interface {
	// ReceiveBlock consumes exactly length bytes from source.
	ReceiveBlock(source io.Reader, length int) error
	// Commit returns once the copy is durable.
	Commit(manifest []byte) error
	// CheckProgress returns an error if the disk has hung. It is called concurrently with the other methods.
	CheckProgress() error
	// Close discards the copy unless it is committed. It is called last.
	Close()
}

// HandleWrites serves the write protocol. An error from open refuses the copy. The context given
// to open ends when the sender disconnects or the write fails.
func HandleWrites(mux *http.ServeMux, open func(context.Context, CopyHeader) (CopySink, error)) {
	mux.HandleFunc("PUT "+WriteCopyPath, func(response http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		controller := http.NewResponseController(response)
		_ = controller.EnableFullDuplex() // Supported by every net/http server.
		var sink CopySink
		status := http.StatusBadRequest
		header, err := parseCopyHeader(request.URL.Query())
		if err == nil {
			status = http.StatusServiceUnavailable
			sink, err = open(ctx, header)
		}
		if err != nil {
			writeRefusal(response, status, err)
			_ = controller.SetReadDeadline(time.Now().Add(writeIdleTimeout))
			return
		}
		defer sink.Close()
		response.Header().Set("Content-Type", "application/octet-stream")
		_ = controller.Flush() // A broken connection also fails the next read.

		finished := make(chan error)
		reported := make(chan struct{})
		go func() {
			defer close(reported)
			reportWriteStatus(response, controller, sink, cancel, finished)
		}()
		err = receiveFrames(request.Body, sink, func() { _ = controller.SetReadDeadline(time.Now().Add(writeIdleTimeout)) })
		select {
		case finished <- err:
		case <-reported:
		}
		<-reported
		if err != nil {
			// Closing with unread data would reset the connection before the sender reads the cause.
			_ = controller.SetReadDeadline(time.Now().Add(WriteHeartbeatInterval))
			_, _ = io.Copy(io.Discard, request.Body)
			panic(http.ErrAbortHandler)
		}
	})
}

// reportWriteStatus sends heartbeats, and then the outcome from finished or from CheckProgress.
func reportWriteStatus(response io.Writer, controller *http.ResponseController, sink CopySink, cancel func(), finished <-chan error) {
	ticker := time.NewTicker(WriteHeartbeatInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-ticker.C:
			if err = sink.CheckProgress(); err == nil {
				_, _ = response.Write([]byte{writeStatusHeartbeat})
				_ = controller.Flush()
				continue
			}
		case err = <-finished:
			if err == nil {
				_, _ = response.Write([]byte{writeStatusCommitted})
				return
			}
		}
		_, _ = response.Write(encodeFailure(err))
		_ = controller.Flush()
		cancel()
		return
	}
}

// receiveFrames feeds sink until the commit frame. It calls extendDeadline before each frame.
func receiveFrames(body io.Reader, sink CopySink, extendDeadline func()) error {
	var header [5]byte
	for {
		extendDeadline()
		if _, err := io.ReadFull(body, header[:]); err != nil {
			return fmt.Errorf("read frame header: %w", err)
		}
		kind, length := header[0], binary.LittleEndian.Uint32(header[1:])
		switch {
		case length > MaxWriteFrameBytes:
			return fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, MaxWriteFrameBytes)
		case kind == writeFrameKeepAlive && length == 0:
		case kind == writeFrameBlock:
			if err := sink.ReceiveBlock(body, int(length)); err != nil {
				return err
			}
		case kind == writeFrameCommit:
			// Reading to the end of the body lets net/http notice a disconnection during Commit.
			manifest, err := io.ReadAll(io.LimitReader(body, int64(length)+1))
			if err != nil {
				return fmt.Errorf("read manifest: %w", err)
			}
			if len(manifest) != int(length) {
				return fmt.Errorf("commit frame has %d bytes, expected %d", len(manifest), length)
			}
			return sink.Commit(manifest)
		default:
			return fmt.Errorf("unknown frame kind 0x%02x with length %d", kind, length)
		}
	}
}
