// Package node is what every server process shares: flags, credentials, the mutual TLS listener,
// health endpoints and metrics.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const shutdownTimeout = 5 * time.Second

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Config holds the flags of every role.
type Config struct {
	Name          string     `required:"" help:"Unique name of this node."`
	Credentials   string     `required:"" type:"path" help:"Directory created by vodstore init."`
	Listen        string     `required:"" help:"host:port of the mutual TLS listener for other nodes."`
	Advertise     string     `help:"host:port at which other nodes reach this one (default: --listen, with the host name in place of a wildcard)."`
	MetricsListen string     `help:"host:port of a plain HTTP listener for /healthz, /readyz and /metrics, which --listen also serves."`
	LogLevel      slog.Level `default:"info" help:"debug, info, warn or error."`
}

// Node is a process with a bound listener. Add handlers to Mux, then call Serve.
type Node struct {
	Name        string
	Role        cluster.Role
	Address     string
	Credentials *credentials.Credentials
	Logger      *slog.Logger
	Metrics     *prometheus.Registry
	Mux         *http.ServeMux
	Server      *http.Server // serves Mux; other protocols register in TLSNextProto and NextProtos
	Client      *http.Client // for control calls to other nodes
	Listener    net.Listener // may be wrapped before Serve
	Ready       atomic.Bool
	// ReadWallClock is time.Now, except in tests of wrong clocks.
	ReadWallClock func() time.Time

	metricsListen string
}

// New loads the credentials and binds the listener.
func New(role cluster.Role, config Config) (*Node, error) {
	if !namePattern.MatchString(config.Name) {
		return nil, fmt.Errorf("invalid --name %q: expected 1 to 63 characters of A-Z a-z 0-9 . _ - starting with a letter or digit", config.Name)
	}
	loaded, err := credentials.Load(config.Credentials)
	if err != nil {
		return nil, err
	}
	listener, err := nonblock.ListenInCluster(config.Listen)
	if err != nil {
		return nil, err
	}
	node := &Node{
		Name:          config.Name,
		Role:          role,
		Address:       cmp.Or(config.Advertise, getReachableAddress(listener)),
		Credentials:   loaded,
		Logger:        slog.New(newLimitedHandler(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel}))).With("node", config.Name),
		Metrics:       prometheus.NewRegistry(),
		Mux:           http.NewServeMux(),
		Client:        control.NewHTTPClient(loaded.NewResumingTLSConfig()),
		Listener:      listener,
		ReadWallClock: time.Now,
		metricsListen: config.MetricsListen,
	}
	node.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	node.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "vodstore_certificate_expiry_timestamp_seconds", Help: "When the node certificate expires."},
		func() float64 { return float64(loaded.GetCertificateExpiry().Unix()) }))
	node.Server = node.NewHTTPServer(node.Mux)
	node.Server.TLSConfig = loaded.NewTLSConfig()
	node.Server.Protocols = new(http.Protocols)
	node.Server.Protocols.SetHTTP1(true)
	node.HandleHealth(node.Mux)
	control.GetFormatLevel.Handle(node.Mux, func(context.Context, *control.Empty) (*control.NodeFormatLevel, error) {
		return &control.NodeFormatLevel{Name: node.Name, FormatLevel: cluster.FormatLevel}, nil
	})
	node.Mux.HandleFunc("/debug/pprof/", pprof.Index)
	node.Mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	return node, nil
}

func getReachableAddress(listener net.Listener) string {
	address := listener.Addr().(*net.TCPAddr)
	if hostname, err := os.Hostname(); err == nil && address.IP.IsUnspecified() {
		return net.JoinHostPort(hostname, fmt.Sprint(address.Port))
	}
	return address.String()
}

// NewHTTPServer returns a server with bounded headers and idle time.
func (n *Node) NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 30 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          log.New(serverLogWriter{n.Logger}, "", 0),
	}
}

// maxConcurrentScrapes bounds the memory of /metrics responses, which need no token.
const maxConcurrentScrapes = 64

// HandleHealth registers /healthz, /readyz and /metrics.
func (n *Node) HandleHealth(mux *http.ServeMux) {
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if !n.Ready.Load() {
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
}

// Serve runs the listeners until ctx ends, then shuts them down gracefully.
func (n *Node) Serve(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return RunHTTPServer(ctx, n.Server, func() error { return n.Server.ServeTLS(n.Listener, "", "") })
	})
	if n.metricsListen != "" {
		mux := http.NewServeMux()
		n.HandleHealth(mux)
		server := n.NewHTTPServer(mux)
		server.Addr = n.metricsListen
		group.Go(func() error { return RunHTTPServer(ctx, server, server.ListenAndServe) })
	}
	return group.Wait()
}

// StoppableServer has the methods of an http.Server that end it.
type StoppableServer interface {
	Shutdown(context.Context) error
	Close() error
}

// RunHTTPServer calls serve, and shuts server down when ctx ends. Requests in progress get
// shutdownTimeout to finish.
func RunHTTPServer(ctx context.Context, server StoppableServer, serve func() error) error {
	result := make(chan error, 1)
	go func() { result <- serve() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}
