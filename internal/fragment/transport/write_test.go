package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

var exampleCopyHeader = transport.CopyHeader{
	Key: video.CopyKey{Version: video.Version{1}, Fragment: 11, ID: 5}, VideoID: "pilot", Node: 3, ExpectedBytes: 1 << 33,
	Age: 1500 * time.Millisecond, MaxWait: 3 * time.Second,
}

type recordingSink struct {
	blockDelay                       time.Duration
	blockErr, commitErr, progressErr error
	blocks                           [][]byte
	manifest                         []byte
	closed                           chan struct{}
}

func (s *recordingSink) ReceiveBlock(source io.Reader, length int) error {
	time.Sleep(s.blockDelay)
	block := make([]byte, length)
	_, err := io.ReadFull(source, block)
	s.blocks = append(s.blocks, block)
	return errors.Join(err, s.blockErr)
}

func (s *recordingSink) Commit(manifest []byte) error { s.manifest = manifest; return s.commitErr }
func (s *recordingSink) CheckProgress() error         { return s.progressErr }
func (s *recordingSink) Close()                       { s.closed <- struct{}{} }

type writeServer struct {
	*httptest.Server
	connectionCount atomic.Int32
}

func startWriteServer(t *testing.T, handler http.Handler) *writeServer {
	server := &writeServer{Server: httptest.NewUnstartedServer(handler)}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			server.connectionCount.Add(1)
		}
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func startSinkServer(t *testing.T, sink *recordingSink, openErr error) *writeServer {
	sink.closed = make(chan struct{}, 1)
	mux := http.NewServeMux()
	transport.HandleWrites(mux, func(_ context.Context, header transport.CopyHeader) (transport.CopySink, error) {
		assert.Equal(t, exampleCopyHeader, header)
		return sink, openErr
	})
	return startWriteServer(t, mux)
}

func (s *writeServer) openWriter(t *testing.T) (*transport.CopyWriter, error) {
	return transport.OpenCopyWriter(t.Context(), s.Client(), s.Listener.Addr().String(), exampleCopyHeader)
}

func (s *writeServer) writeCopy(t *testing.T, blocks ...[]byte) error {
	writer, err := s.openWriter(t)
	if err != nil {
		return err
	}
	defer writer.Abort()
	for _, block := range blocks {
		owner := buffer.Copy(block)
		err := writer.WriteBlock(owner.Bytes(), owner)
		if owner.Release(); err != nil {
			return err
		}
	}
	return writer.Commit([]byte("manifest"))
}

func TestWriteDeliversFramesAndReusesTheConnection(t *testing.T) {
	sink := &recordingSink{}
	server := startSinkServer(t, sink, nil)
	blocks := [][]byte{make([]byte, 12), make([]byte, 1<<20), make([]byte, 100), make([]byte, 300<<10)}
	const writeCount = 20
	for range writeCount {
		for _, block := range blocks {
			_, _ = rand.Read(block)
		}
		require.NoError(t, server.writeCopy(t, blocks...))
		<-sink.closed
		require.Equal(t, blocks, sink.blocks)
		require.Equal(t, "manifest", string(sink.manifest))
		sink.blocks = nil
	}
	require.Less(t, server.connectionCount.Load(), int32(writeCount/2))
}

func TestWriteReportsTheNodesError(t *testing.T) {
	cause := errors.New("disk /data is full")
	large := make([]byte, 4<<20)
	err := startSinkServer(t, &recordingSink{}, cause).writeCopy(t, large)
	require.ErrorIs(t, err, transport.ErrWriteRefused)
	require.ErrorContains(t, err, cause.Error())
	for _, sink := range []*recordingSink{{blockErr: cause}, {commitErr: cause}, {progressErr: cause, blockDelay: time.Second}} {
		require.ErrorContains(t, startSinkServer(t, sink, nil).writeCopy(t, large, large, large, large), cause.Error())
		<-sink.closed
	}
}

// FuzzBacklogRefusal checks that a refusal keeps its type and its backlog, before and after the acceptance.
func FuzzBacklogRefusal(f *testing.F) {
	f.Add(uint32(8123), "on storage-4")
	f.Add(uint32(0), "7 ms\nwrite backlog: ")
	f.Fuzz(func(t *testing.T, milliseconds uint32, detail string) {
		sent := transport.NewBacklogError(time.Duration(milliseconds)*time.Millisecond, detail)
		for _, server := range []*writeServer{startSinkServer(t, &recordingSink{}, sent), startSinkServer(t, &recordingSink{commitErr: sent}, nil)} {
			var received *transport.BacklogError
			require.ErrorAs(t, server.writeCopy(t), &received)
			require.Equal(t, sent.Backlog, received.Backlog)
		}
	})
}

func TestAbortedWriteIsNotCommitted(t *testing.T) {
	sink := &recordingSink{}
	writer, err := startSinkServer(t, sink, nil).openWriter(t)
	require.NoError(t, err)
	require.NoError(t, writer.WriteBlock(make([]byte, 1<<20), nil))
	writer.Abort()
	<-sink.closed
	require.Nil(t, sink.manifest)
	require.Error(t, writer.Commit(nil))
}

func TestWriteWaitsForABusyNodeAndAnIdleSender(t *testing.T) {
	t.Parallel()
	sink := &recordingSink{blockDelay: 4 * time.Second}
	writer, err := startSinkServer(t, sink, nil).openWriter(t)
	require.NoError(t, err)
	time.Sleep(6 * time.Second) // Long enough for a keep-alive frame.
	require.NoError(t, writer.WriteBlock(make([]byte, 16<<20), nil))
	require.NoError(t, writer.Commit(nil))
	<-sink.closed
	require.Len(t, sink.blocks, 1)
}

func TestWriteFailsOnAPausedNode(t *testing.T) {
	for name, accept := range map[string]bool{"before accepting": false, "after accepting": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startWriteServer(t, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				if controller := http.NewResponseController(response); accept {
					assert.NoError(t, errors.Join(controller.EnableFullDuplex(), controller.Flush()))
				}
				<-t.Context().Done()
			}))
			large := make([]byte, 16<<20)
			require.ErrorIs(t, server.writeCopy(t, large, large, large), transport.ErrWriteTimeout)
		})
	}
}

func TestWriteWaitsLongerForANodeThatServesOtherWrites(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	var openCount atomic.Int32
	transport.HandleWrites(mux, func(context.Context, transport.CopyHeader) (transport.CopySink, error) {
		if openCount.Add(1) == 2 {
			time.Sleep(4 * time.Second)
		}
		return &recordingSink{closed: make(chan struct{}, 1)}, nil
	})
	server := startWriteServer(t, mux)
	other, err := server.openWriter(t)
	require.NoError(t, err)
	defer other.Abort()
	require.NoError(t, server.writeCopy(t, []byte("block")))
}

func TestWriteRejectsAnInvalidHeader(t *testing.T) {
	server := startSinkServer(t, &recordingSink{}, nil)
	for videoID, expected := range map[string]string{"a/../b": "invalid video ID", "../a": "invalid staging ID"} {
		_, err := transport.OpenCopyWriter(t.Context(), server.Client(), server.Listener.Addr().String(), transport.CopyHeader{VideoID: videoID})
		require.ErrorContains(t, err, expected)
	}
}

// FuzzWriteFrames checks that a body is committed only if it ends with a complete commit frame.
func FuzzWriteFrames(f *testing.F) {
	for _, seed := range []string{"B\x01\x00\x00\x00aK\x00\x00\x00\x00C\x01\x00\x00\x00m", "C\x02\x00\x00\x00m", "C\x00\x00\x00\x00x", "B\xff\xff\xff\xff", "X\x00\x00\x00\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		sink, mux := &recordingSink{closed: make(chan struct{}, 1)}, http.NewServeMux()
		transport.HandleWrites(mux, func(context.Context, transport.CopyHeader) (transport.CopySink, error) { return sink, nil })
		response := httptest.NewRecorder()
		defer func() {
			aborted := recover()
			require.Len(t, sink.closed, 1)
			if sink.manifest == nil {
				require.Equal(t, http.ErrAbortHandler, aborted)
				return
			}
			require.Nil(t, aborted)
			require.True(t, bytes.HasSuffix(body, sink.manifest))
			require.EqualValues(t, 'C', body[len(body)-len(sink.manifest)-5])
		}()
		url := transport.WriteCopyPath + "?video=a&node=0&bytes=0&key=" + exampleCopyHeader.Key.String()
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodPut, url, bytes.NewReader(body)))
	})
}
