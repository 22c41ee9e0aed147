package credentials

import (
	"crypto/tls"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// measureThreadTime returns the CPU time that run uses on the calling goroutine.
func measureThreadTime(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	run()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// BenchmarkHandshake reports each side's CPU time for a TCP connection, the handshake and a first byte.
func BenchmarkHandshake(b *testing.B) {
	for _, mode := range []string{"full", "resumed"} {
		for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.SecP256r1MLKEM768, tls.X25519, tls.CurveP256} {
			b.Run(mode+"/"+curve.String(), func(b *testing.B) {
				created := createCredentials(b)
				client := created.NewTLSConfig()
				client.CurvePreferences, client.SessionTicketsDisabled = []tls.CurveID{curve}, mode == "full"
				listener, err := tls.Listen("tcp", "127.0.0.1:0", created.NewTLSConfig())
				require.NoError(b, err)
				serverTime := make(chan time.Duration, 1)
				go func() {
					serverTime <- measureThreadTime(func() {
						for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
							_, _ = connection.Write([]byte{0}) // The client reports a failure.
							connection.Close()
						}
					})
				}()
				b.ReportAllocs()
				clientTime := measureThreadTime(func() {
					for b.Loop() {
						connection, err := tls.Dial("tcp", listener.Addr().String(), client)
						require.NoError(b, err)
						_, err = connection.Read(make([]byte, 1))
						require.NoError(b, err)
						connection.Close()
					}
				})
				listener.Close()
				b.ReportMetric(float64(clientTime.Microseconds())/float64(b.N), "client-µs/op")
				b.ReportMetric(float64((<-serverTime).Microseconds())/float64(b.N), "server-µs/op")
			})
		}
	}
}
