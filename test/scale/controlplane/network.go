package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// network serves all simulated nodes on one port, each at its own loopback address.
type network struct {
	port   int
	server *http.Server

	mutex    sync.Mutex
	handlers map[netip.Addr]http.Handler
	traffic  map[string]procedureTraffic
}

type procedureTraffic struct{ callCount, byteCount int64 }

func listenOnLoopback(ctx context.Context, port int, tlsConfig *tls.Config) (*network, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		if controlErr := socket.Control(func(descriptor uintptr) { err = unix.BindToDevice(int(descriptor), "lo") }); controlErr != nil {
			return controlErr
		}
		return err
	}}
	listener, err := config.Listen(ctx, "tcp4", fmt.Sprint(":", port))
	if err != nil {
		return nil, err
	}
	n := &network{port: port, handlers: map[netip.Addr]http.Handler{}, traffic: map[string]procedureTraffic{}}
	n.server = &http.Server{Handler: n, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	go func() { _ = n.server.Serve(tls.NewListener(listener, tlsConfig)) }() // returns when the server is closed
	return n, nil
}

func (n *network) addNode(handler http.Handler) (address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host := netip.AddrFrom4([4]byte{127, 1, byte(len(n.handlers) >> 8), byte(len(n.handlers))})
	n.handlers[host] = handler
	return netip.AddrPortFrom(host, uint16(n.port)).String()
}

type countingWriter struct {
	http.ResponseWriter
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	return w.ResponseWriter.Write(data)
}

func (n *network) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	n.mutex.Lock()
	handler := n.handlers[request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).AddrPort().Addr().Unmap()]
	n.mutex.Unlock()
	counting := &countingWriter{writer, max(0, request.ContentLength)}
	handler.ServeHTTP(counting, request)
	name := strings.TrimPrefix(request.URL.Path, "/vodstore.v1.")
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.traffic[name] = procedureTraffic{n.traffic[name].callCount + 1, n.traffic[name].byteCount + counting.byteCount}
}

// takeTraffic describes the calls since the previous one, with the bytes of both directions.
func (n *network) takeTraffic(seconds float64) (descriptions []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(n.traffic)) {
		descriptions = append(descriptions, fmt.Sprintf("%s %.1f/s, %.2f MB/s", name, float64(n.traffic[name].callCount)/seconds, float64(n.traffic[name].byteCount)/1e6/seconds))
	}
	clear(n.traffic)
	return descriptions
}
