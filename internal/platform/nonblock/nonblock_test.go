package nonblock

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func connectPair(t *testing.T) (client *Conn, server net.Conn) {
	listener, err := ListenInCluster("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := Dial(t.Context(), new(net.Dialer), listener.Addr().String())
	require.NoError(t, err)
	client = Unwrap(dialed)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func TestWriteVectorResumesAfterFullSendBuffer(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetWriteBuffer(64<<10))
	data := generateBytes(16 << 20)
	pieces := slices.Concat([][]byte{nil}, slices.Collect(slices.Chunk(data[:3000], 1)), [][]byte{{}, data[3000:], nil})
	unsent, err := client.WriteVector(pieces, false)
	require.NoError(t, err)
	require.NotEmpty(t, unsent)
	go func() {
		defer client.Close()
		unsent, err := client.WriteVector(unsent, true)
		assert.NoError(t, err)
		assert.Empty(t, unsent)
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}

func TestDeadlinesAndErrorsMatchPackageNet(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetDeadline(time.Now().Add(200*time.Millisecond)))
	count, err := client.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, count, 64<<20)
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, client.SetDeadline(time.Time{}))
	require.NoError(t, server.Close()) // Unread data makes this a reset.
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.NoError(t, client.Close())
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestReadCachedNeverReturnsPartialData(t *testing.T) {
	data, path := generateBytes(3*maxCallBytes), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	descriptor := int(file.Fd())
	require.False(t, ReadCached(descriptor, make([]byte, 100), int64(len(data)-99)))
	require.False(t, IsCached(descriptor, int64(len(data)-99), 100))
	if _, err := unix.Preadv2(descriptor, [][]byte{{0}}, 0, unix.RWF_NOWAIT); err != nil {
		t.Skipf("the file system of %s has no RWF_NOWAIT: %s", path, err)
	}
	for _, length := range []int{1, 5000, 2 * maxCallBytes} {
		destination := make([]byte, length)
		require.True(t, ReadCached(descriptor, destination, 4090))
		require.True(t, bytes.Equal(data[4090:][:length], destination))
	}
}

func TestSleepIsNeverShort(t *testing.T) {
	for _, duration := range []time.Duration{-1, 0, 1, 300 * time.Microsecond, 5 * time.Millisecond, 1} {
		startedAt := time.Now()
		Sleep(duration)
		require.GreaterOrEqual(t, time.Since(startedAt), duration)
	}
}

func TestCoalesceKeepsOrderAndJoinsSmallWrites(t *testing.T) {
	client, server := connectPair(t)
	var batches []string
	sink := func(pieces [][]byte) error {
		batches = append(batches, string(bytes.Join(pieces, nil)))
		_, err := client.WriteVector(pieces, true)
		return err
	}
	large := string(generateBytes(600))
	require.NoError(t, client.Coalesce(512, sink, func() error {
		for _, text := range []string{"a", "b", large, "c"} {
			if _, err := client.Write([]byte(text)); err != nil {
				return err
			}
		}
		return nil
	}))
	_, err := client.Write([]byte("d"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "ab"+large+"cd", string(received))
	require.Equal(t, []string{"ab" + large, "c"}, batches)
}

func TestClusterConnectionsReplaceOnlyBBR(t *testing.T) {
	setting, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	require.NoError(t, err)
	expected := strings.TrimSpace(string(setting))
	if strings.HasPrefix(expected, "bbr") {
		expected = "reno"
	}
	client, server := connectPair(t)
	for _, connection := range []*Conn{client, Unwrap(server)} {
		require.NoError(t, connection.raw.Control(func(descriptor uintptr) {
			name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			assert.NoError(t, err)
			assert.Equal(t, expected, name)
		}))
	}
}

func TestCorkKeepsTheOrderAndSendsWithoutUncork(t *testing.T) {
	client, server := connectPair(t)
	data := generateBytes(3*corkBytes + 1)
	go func() {
		client.Cork()
		for index, piece := range slices.Collect(slices.Chunk(data, 1000)) {
			switch index {
			case 200:
				client.Uncork()
			case 210:
				client.Cork()
			}
			_, err := client.Write(piece)
			assert.NoError(t, err)
		}
	}()
	received := make([]byte, len(data))
	_, err := io.ReadFull(server, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}
