package transport_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/buffer"
	"github.com/sovira/vodstore/internal/erasure"
	"github.com/sovira/vodstore/internal/nonblock"
	"github.com/sovira/vodstore/internal/transport"
	"github.com/sovira/vodstore/internal/transport/transporttest"
)

const alternativeFileBytes = 512 << 20

// readFunc fills output from an offset. Each worker has its own.
type readFunc func(output *buffer.Buffer, offset int64) error

// startFunc starts a server for file and returns the constructor of its workers.
type startFunc func(b *testing.B, file *os.File, size int) func() readFunc

var missCount atomic.Int64

func readFile(descriptor int, destination []byte, offset int64) {
	if !nonblock.ReadCached(descriptor, destination, offset) {
		missCount.Add(1)
		_, _ = unix.Pread(descriptor, destination, offset)
	}
}

type fileHandler struct{ descriptor int }

func (h fileHandler) Submit(request *transport.Request) {
	block := buffer.Get(request.Length)
	readFile(h.descriptor, block.Bytes(), request.Offset)
	request.Respond(block)
}
func (fileHandler) Cancel(*transport.Request)       {}
func (fileHandler) GetFeedback() transport.Feedback { return transport.Feedback{} }

func startProduct(plaintext bool) startFunc {
	return func(b *testing.B, file *os.File, size int) func() readFunc {
		credentials := transporttest.CreateCredentials(b)
		client := transport.NewClient(transport.ClientConfig{TLS: credentials.NewTLSConfig(), Plaintext: plaintext})
		b.Cleanup(client.Close)
		peer := client.AddPeer(transporttest.StartServer(b, credentials, fileHandler{int(file.Fd())}))
		return func() readFunc {
			call := &transport.Call{Group: transport.NewGroup()}
			var completed []*transport.Call
			return func(output *buffer.Buffer, offset int64) error {
				call.Read, call.Buffer, call.Data = transport.Read{Offset: offset, Length: size}, output, output.Bytes()[erasure.BlockHeaderSize:]
				peer.Send(call, time.Now())
				for completed = completed[:0]; len(completed) == 0; completed = call.Group.TakeCompleted(completed) {
					<-call.Group.NotifyAfter(1)
				}
				if call.Status != transport.StatusOK {
					return fmt.Errorf("status %s", call.Status)
				}
				return nil
			}
		}
	}
}

func startHTTP(useTLS, useHTTP2, useSendfile bool) startFunc {
	return func(b *testing.B, file *os.File, size int) func() readFunc {
		// net/http sends from a file's current offset, so each request needs its own descriptor.
		files := sync.Pool{New: func() any { opened, _ := os.Open(file.Name()); return opened }}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			offset, _ := strconv.ParseInt(request.URL.Path[1:], 10, 64)
			writer.Header().Set("Content-Length", strconv.Itoa(size))
			writer.Header().Set("Content-Type", "application/octet-stream")
			if useSendfile {
				own := files.Get().(*os.File)
				defer files.Put(own)
				_, _ = own.Seek(offset, io.SeekStart)
				_, _ = io.CopyN(writer, own, int64(size))
				return
			}
			block := buffer.Get(size)
			defer block.Release()
			_, _ = file.ReadAt(block.Bytes(), offset)
			_, _ = writer.Write(block.Bytes())
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		if server.EnableHTTP2 = useHTTP2; useTLS {
			server.StartTLS()
		} else {
			server.Start()
		}
		b.Cleanup(server.Close)
		server.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = 64
		return func() readFunc {
			return func(output *buffer.Buffer, offset int64) error {
				response, err := server.Client().Get(server.URL + "/" + strconv.FormatInt(offset, 10))
				if err != nil {
					return err
				}
				defer response.Body.Close()
				_, err = io.ReadFull(response.Body, output.Bytes())
				return err
			}
		}
	}
}

// startMinimal has one connection for each worker and no headers, so only the source of the bytes
// differs between its variants: "pread", "sendfile" or "mmap".
func startMinimal(source string) startFunc {
	return func(b *testing.B, file *os.File, size int) func() readFunc {
		listener, err := nonblock.Listen("127.0.0.1:0")
		require.NoError(b, err)
		b.Cleanup(func() { listener.Close() })
		descriptor := int(file.Fd())
		mapping, err := unix.Mmap(descriptor, 0, alternativeFileBytes, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(b, err)
		b.Cleanup(func() { _ = unix.Munmap(mapping) })
		serve := func(connection *nonblock.Conn) {
			defer connection.Close()
			raw, _ := connection.SyscallConn()
			var offset int64
			for input := bufio.NewReader(connection); binary.Read(input, binary.LittleEndian, &offset) == nil; {
				switch end := offset + int64(size); source {
				case "pread":
					block := buffer.Get(size)
					readFile(descriptor, block.Bytes(), offset)
					_, _ = connection.Write(block.Bytes())
					block.Release()
				case "mmap":
					_, _ = connection.Write(mapping[offset:end])
				default:
					_ = raw.Write(func(socket uintptr) bool {
						for offset < end {
							if _, err := unix.Sendfile(int(socket), descriptor, &offset, int(end-offset)); err != nil {
								return err != unix.EAGAIN
							}
						}
						return true
					})
				}
			}
		}
		return func() readFunc {
			connection, err := nonblock.Dial(b.Context(), new(net.Dialer), listener.Addr().String())
			require.NoError(b, err)
			b.Cleanup(func() { connection.Close() })
			accepted, err := listener.Accept()
			require.NoError(b, err)
			go serve(nonblock.Unwrap(accepted))
			return func(output *buffer.Buffer, offset int64) error {
				if err := binary.Write(connection, binary.LittleEndian, offset); err != nil {
					return err
				}
				_, err := io.ReadFull(connection, output.Bytes())
				return err
			}
		}
	}
}

// BenchmarkAlternatives reports the CPU time of client and server for one read from the page cache,
// with 8 reads in flight. Every 8 bytes of the file hold their own offset.
func BenchmarkAlternatives(b *testing.B) {
	content := make([]byte, alternativeFileBytes)
	for offset := 0; offset < len(content); offset += 8 {
		binary.LittleEndian.PutUint64(content[offset:], uint64(offset))
	}
	path := filepath.Join(b.TempDir(), "copy")
	require.NoError(b, os.WriteFile(path, content, 0o600))
	file, err := os.Open(path)
	require.NoError(b, err)
	defer file.Close()
	require.NoError(b, file.Sync())
	for _, alternative := range []struct {
		name  string
		start startFunc
	}{
		{"framed", startProduct(true)}, {"framed-tls", startProduct(false)},
		{"http1", startHTTP(false, false, false)}, {"http1-sendfile", startHTTP(false, false, true)},
		{"http1-tls", startHTTP(true, false, false)}, {"http2-tls", startHTTP(true, true, false)},
		{"minimal-pread", startMinimal("pread")}, {"minimal-sendfile", startMinimal("sendfile")}, {"minimal-mmap", startMinimal("mmap")},
	} {
		for _, size := range []int{2064, 312_512} {
			b.Run(fmt.Sprintf("%s/%d", alternative.name, size), func(b *testing.B) { measureAlternative(b, alternative.start(b, file, size), size) })
		}
	}
}

func measureAlternative(b *testing.B, newWorker func() readFunc, size int) {
	var before, after unix.Rusage
	var workers sync.WaitGroup
	var started atomic.Int64
	b.ResetTimer()
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &before))
	for range 8 {
		read, output := newWorker(), buffer.Get(size)
		workers.Go(func() {
			for index := started.Add(1); index <= int64(b.N); index = started.Add(1) {
				offset := index * 7919 % int64(alternativeFileBytes/size) * int64(size)
				err := read(output, offset)
				if last := binary.LittleEndian.Uint64(output.Bytes()[size-8:]); err != nil || last != uint64(offset)+uint64(size)-8 {
					assert.Fail(b, "incorrect read", "offset=%d last_word=%d error=%v", offset, last, err)
					return
				}
			}
		})
	}
	workers.Wait()
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(b.N), "cpu-us/op")
	b.ReportMetric(float64(missCount.Swap(0)), "misses")
}
