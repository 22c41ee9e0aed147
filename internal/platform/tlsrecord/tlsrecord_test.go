package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/widegcm"
)

func newConfigs(t *testing.T) (client, server *tls.Config) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	client = source.Client().Transport.(*http.Transport).TLSClientConfig
	client.ServerName, client.ClientSessionCache = "example.com", tls.NewLRUClientSessionCache(1)
	return client, &tls.Config{Certificates: source.TLS.Certificates}
}

func listen(t *testing.T) net.Listener {
	listener, err := nonblock.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// connect returns both ends of a connection on which the client has received a session ticket and one byte.
func connect(t *testing.T, replacesClient, replacesServer bool) (client, server net.Conn) {
	if !widegcm.IsSupported() {
		t.Skip("the processor lacks AVX-512 with VAES and VPCLMULQDQ")
	}
	clientConfig, serverConfig := newConfigs(t)
	listener := listen(t)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	clientHandshake, serverHandshake := NewHandshake(nonblock.NewConn(dialed), true), NewHandshake(nonblock.NewConn(accepted), false)
	secureClient, secureServer := tls.Client(clientHandshake, clientHandshake.AdaptConfig(clientConfig)), tls.Server(serverHandshake, serverHandshake.AdaptConfig(serverConfig))
	var group sync.WaitGroup
	group.Go(func() { write(t, secureServer, []byte{1}) })
	_, err = secureClient.Read(make([]byte, 1))
	require.NoError(t, err)
	group.Wait()
	finish := func(handshake *Handshake, secure *tls.Conn, isReplaced bool) net.Conn {
		if !isReplaced {
			handshake.isTransparent.Store(true)
			return secure
		}
		replacement := handshake.TakeOver(secure, 0)
		require.NotNil(t, replacement)
		_, err := secure.Write([]byte{1})
		require.ErrorIs(t, err, errTakenOver)
		return replacement
	}
	return finish(clientHandshake, secureClient, replacesClient), finish(serverHandshake, secureServer, replacesServer)
}

func write(t *testing.T, connection net.Conn, data []byte) {
	_, err := connection.Write(data)
	assert.NoError(t, err)
}

func TestBothDirectionsInteroperateAcrossKeyUpdates(t *testing.T) {
	content := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, replaces := range [][2]bool{{true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprint(replaces), func(t *testing.T) {
			client, server := connect(t, replaces[0], replaces[1])
			var group sync.WaitGroup
			for index, end := range []net.Conn{client, server} {
				drawSize := func(random *rand.Rand) int { return 1 + random.IntN(1<<random.IntN(20)) }
				group.Go(func() {
					for unsent, random := content, rand.New(rand.NewPCG(1, uint64(index))); len(unsent) > 0; {
						if replacement, found := end.(*Conn); found && random.IntN(10) == 0 {
							replacement.isUpdateRequested.Store(true)
						}
						size := min(len(unsent), drawSize(random))
						write(t, end, unsent[:size])
						unsent = unsent[size:]
					}
					assert.NoError(t, end.(interface{ CloseWrite() error }).CloseWrite())
				})
				group.Go(func() {
					var received []byte
					var err error
					for random := rand.New(rand.NewPCG(2, uint64(index))); err == nil; {
						var count int
						chunk := make([]byte, drawSize(random))
						count, err = end.Read(chunk)
						received = append(received, chunk[:count]...)
					}
					assert.Equal(t, io.EOF, err)
					assert.True(t, bytes.Equal(content, received))
				})
			}
			group.Wait()
		})
	}
}

func TestReaderAcceptsOnlyValidRecords(t *testing.T) {
	type sealFunc func(contentType byte, content string) []byte
	for name, test := range map[string]struct {
		build                       func(seal sealFunc, keys *direction) []byte
		expectedData, expectedError string
	}{
		"padding": {func(seal sealFunc, _ *direction) []byte { return seal(0, "a\x00\x17\x00\x00") }, "a\x00", ""},
		"divided KeyUpdate": {func(seal sealFunc, keys *direction) []byte {
			records := slices.Concat(seal(typeHandshake, keyUpdateRequested[:2]), seal(typeHandshake, keyUpdateRequested[2:]))
			keys.updateKey()
			return append(records, seal(typeApplicationData, "a")...)
		}, "a", ""},
		"data within a KeyUpdate": {func(seal sealFunc, _ *direction) []byte {
			return slices.Concat(seal(typeHandshake, keyUpdateRequested[:2]), seal(typeApplicationData, "a"))
		}, "", "unexpected record"},
		"data after close_notify": {func(seal sealFunc, _ *direction) []byte {
			return slices.Concat(seal(typeAlert, closeNotify), seal(typeApplicationData, "a"))
		}, "", ""},
		"changed bit": {func(seal sealFunc, _ *direction) []byte {
			records := slices.Concat(seal(typeApplicationData, "a"), seal(typeApplicationData, "b"))
			records[len(records)-widegcm.TagSize-2] ^= 1
			return records
		}, "a", "bad record MAC"},
		"replay":   {func(seal sealFunc, _ *direction) []byte { return bytes.Repeat(seal(typeApplicationData, "a"), 2) }, "a", "bad record MAC"},
		"omission": {func(seal sealFunc, keys *direction) []byte { keys.sequence++; return seal(typeApplicationData, "a") }, "", "bad record MAC"},
		"empty records": {func(seal sealFunc, _ *direction) (records []byte) {
			for range maxRecordsWithoutData + 1 {
				records = append(records, seal(typeApplicationData, "")...)
			}
			return records
		}, "", "without data"},
		"truncation":          {func(seal sealFunc, _ *direction) []byte { return seal(typeApplicationData, "a")[:10] }, "", "unexpected EOF"},
		"only padding":        {func(seal sealFunc, _ *direction) []byte { return seal(0, "\x00") }, "", "unexpected record"},
		"alert":               {func(seal sealFunc, _ *direction) []byte { return seal(typeAlert, "\x02\x50") }, "", "internal error"},
		"ticket for a server": {func(seal sealFunc, _ *direction) []byte { return seal(typeHandshake, "\x04\x00\x00\x01\x00") }, "", "unexpected handshake message"},
		"other message":       {func(seal sealFunc, _ *direction) []byte { return seal(typeHandshake, "\x01\x00\x00\x01\x00") }, "", "unexpected handshake message"},
		"unencrypted alert":   {func(sealFunc, *direction) []byte { return []byte("\x15\x03\x03\x00\x02" + closeNotify) }, "", "type 21"},
		"short record":        {func(sealFunc, *direction) []byte { return []byte("\x17\x03\x03\x00\x00") }, "", "bad record MAC"},
		"long record":         {func(sealFunc, *direction) []byte { return []byte("\x17\x03\x03\xff\xff") }, "", "65540 bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			client, server := connect(t, true, true)
			sender := client.(*Conn)
			write(t, sender.Conn, test.build(func(contentType byte, content string) []byte {
				record, _ := sender.output.appendRecord(nil, contentType, [][]byte{[]byte(content)})
				return record
			}, &sender.output))
			require.NoError(t, sender.Conn.Close())
			received, err := io.ReadAll(server)
			if require.Equal(t, test.expectedData, string(received)); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Nil(t, server.(*Conn).reader.input)
			require.Equal(t, name == "divided KeyUpdate", server.(*Conn).isUpdateRequested.Load())
		})
	}
}

func TestReadContinuesAfterATimeoutWithinARecord(t *testing.T) {
	client, server := connect(t, true, true)
	sender, received := client.(*Conn), make([]byte, 10)
	record := sender.AppendRecords(nil, [][]byte{[]byte("ab"), nil, []byte("c")})
	write(t, sender.Conn, record[:7])
	require.NoError(t, server.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	_, err := server.Read(received)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, err.(net.Error).Timeout()) //nolint:errorlint // net/http uses this assertion.
	require.NoError(t, server.SetReadDeadline(time.Time{}))
	write(t, sender.Conn, record[7:])
	count, err := server.Read(received)
	require.NoError(t, err)
	require.Equal(t, "abc", string(received[:count]))
}

func TestKeyIsReplacedAtItsLimit(t *testing.T) {
	client, server := connect(t, true, true)
	client.(*Conn).output.sequence, server.(*Conn).reader.keys.sequence = maxRecordsPerKey, maxRecordsPerKey
	write(t, client, []byte("a"))
	_, err := server.Read(make([]byte, 1))
	require.NoError(t, err)
	require.EqualValues(t, 1, server.(*Conn).reader.keys.sequence)
}

func TestServeHTTPS(t *testing.T) {
	clientConfig, serverConfig := newConfigs(t)
	listener, body := listen(t), bytes.Repeat([]byte("0123456789"), 100_000)
	server := &http.Server{TLSConfig: serverConfig, ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		received, _ := io.ReadAll(request.Body)
		writer.Header().Set("Connection-State", fmt.Sprint(request.TLS.Version, request.TLS.DidResume, request.Context().Value(stateKey{}) != nil))
		writer.Header().Set("Content-Length", fmt.Sprint(len(received)))
		_, _ = io.Copy(writer, io.LimitReader(bytes.NewReader(received), int64(len(received)))) // This looks for a ReadFrom.
	})}
	result := make(chan error, 1)
	go func() { result <- ServeHTTPS(server, listener) }()
	for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
		for index, protocol := range []string{"HTTP/1.1", "HTTP/2.0"} {
			clientConfig.MaxVersion = version
			transport := &http.Transport{TLSClientConfig: clientConfig.Clone(), ForceAttemptHTTP2: protocol == "HTTP/2.0", HTTP2: &http.HTTP2Config{MaxReadFrameSize: minFrameBytes}}
			for range 2 {
				response, err := (&http.Client{Transport: transport}).Post("https://"+listener.Addr().String(), "", bytes.NewReader(body))
				require.NoError(t, err)
				received, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.True(t, bytes.Equal(body, received))
				require.Equal(t, protocol, response.Proto)
				require.Equal(t, fmt.Sprint(version, index > 0, version == tls.VersionTLS13 && widegcm.IsSupported()), response.Header.Get("Connection-State"))
			}
			transport.CloseIdleConnections()
		}
	}
	clientConfig.MaxVersion = 0
	var connection net.Conn
	trace := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn }})
	request := httptest.NewRequestWithContext(trace, http.MethodPut, "https://"+listener.Addr().String(), bytes.NewReader(body))
	response, err := NewTransport(&http.Transport{TLSClientConfig: clientConfig}).RoundTrip(request)
	require.NoError(t, err, "the response follows a session ticket")
	received, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.True(t, bytes.Equal(body, received))
	_, isReplaced := connection.(*Conn)
	require.Equal(t, widegcm.IsSupported(), isReplaced)
	require.NoError(t, connection.Close())

	response, err = http.Get("http://" + listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
	require.NoError(t, server.Shutdown(t.Context()))
	require.ErrorIs(t, <-result, http.ErrServerClosed)
}
