// Package etcdadapter is the only production code that uses the internals of etcd's server: its
// files, which a stale disk requires replacing, and the running replica. version_test.go lists the assumptions.
package etcdadapter

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/fdlimit"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const (
	// QuotaBytes is etcd's suggested maximum, about 10 times a shard of the default size.
	QuotaBytes    = 8 << 30
	electionTicks = 10
	// handoverTimeout bounds the transfer of leadership at shutdown, when the peers may be stopping too.
	handoverTimeout = 300 * time.Millisecond
)

// Config describes one replica.
type Config struct {
	Node            *node.Node
	Files           *Files
	ShardIndex      int
	Addresses       kv.ShardAddresses // to listen on
	ElectionTimeout time.Duration
	LogLevel        slog.Level
	GetRefusal      func() error // returns why the replica answers no client, or nil
	Peers           PeerVerifier
	Committed       *control.ShardConfiguration // as in Files.Install
	quotaBytes      int64                       // 0 selects QuotaBytes
}

// Server is a running replica.
type Server struct {
	etcd            *etcdserver.EtcdServer
	files           *Files
	configuration   atomic.Pointer[control.ShardConfiguration] // the last result of GetConfiguration
	database        atomic.Pointer[checkedBackend]
	damage          damageReport
	isOverQuota     atomic.Bool
	currentAt       atomic.Pointer[time.Time] // the start of the last successful WaitForCommits
	getOwnerRefusal func() error
	peerServer      *http.Server
	peerTransports  []*http.Transport
	clientServer    *grpc.Server
	failures        chan error
	indexing        sync.WaitGroup
	stopIndexing    context.CancelFunc
}

// StartServer runs etcd on the replica's files. It opens only two listeners, both with mutual TLS;
// etcd's HTTP gateway is not part of the binary. A damaged database gives a *DamageError.
func StartServer(c Config) (*Server, error) {
	content, err := c.Files.prepareStart(c.Committed)
	if err != nil {
		return nil, err
	}
	configuration := c.Files.newConfiguration(&content.members)
	etcd, err := etcdserver.NewServer(c.newServerConfig(content.members.byID[types.ID(configuration.FindReplica(c.Files.name).ID)]))
	if err != nil {
		return nil, err
	}
	s := &Server{etcd: etcd, files: c.Files, getOwnerRefusal: c.GetRefusal, failures: make(chan error, 3)}
	s.configuration.Store(configuration)
	s.installChecks(&content.table)
	s.installPeerDialer(&c)
	etcd.Start()
	peerListener, err := listenForPeers(c.Addresses.Peer)
	if err != nil {
		etcd.HardStop()
		return nil, err
	}
	clientListener, err := net.Listen("tcp", c.Addresses.Client)
	if err != nil {
		etcd.HardStop()
		return nil, errors.Join(err, peerListener.Close())
	}
	const maxClientDescriptorShare = 0.8 // etcd exits if it cannot open a file.
	clientListener = fdlimit.LimitListener(clientListener, maxClientDescriptorShare, c.Node.Logger)
	nodes := &nodeScanner{server: s}
	ctx, stopIndexing := context.WithCancel(context.Background())
	s.stopIndexing = stopIndexing
	s.indexing.Go(func() { nodes.run(ctx) })
	s.peerServer = c.Node.NewHTTPServer(s.verifySenders(c.Peers, s.verifyRaftSnapshots(etcdhttp.NewPeerHandler(etcd.Logger(), etcd))))
	s.clientServer = v3rpc.Server(etcd, c.Node.Credentials.NewTLSConfig(), nil,
		grpc.ChainUnaryInterceptor(c.checkShardCount, s.refuseClientCall, s.describeStaleRead),
		grpc.ChainStreamInterceptor(s.refuseClientStream, rangeStreamer{s, nodes}.intercept),
		grpc.ForceServerCodecV2(encoding.GetCodecV2(proto.Name)), // unlike etcd's codec, it pools its buffers
		grpc.WaitForHandlers(true),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}))
	go func() {
		s.failures <- s.peerServer.Serve(tls.NewListener(peerListener, c.Node.Credentials.NewTLSConfig()))
	}()
	go func() { s.failures <- s.clientServer.Serve(clientListener) }()
	go func() {
		<-etcd.StopNotify()
		s.failures <- errors.New("etcd has stopped")
	}()
	return s, nil
}

func (c *Config) checkShardCount(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := kv.CheckShardCountHeader(ctx, c.Node.Credentials.ShardCount); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

// getRefusal returns the error that sends a client to another member, or nil.
func (s *Server) getRefusal() error {
	if err := cmp.Or(s.GetDamage(), s.getOwnerRefusal()); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// refuseClientCall also fails a call that was waiting for a leader, or that has found damage.
func (s *Server) refuseClientCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := s.getRefusal(); err != nil {
		return nil, err
	}
	if err := kv.RefuseNewUpload(ctx, request); err != nil && s.isInTakedownReserve() {
		return nil, err
	}
	response, err := handle(ctx, request)
	return response, cmp.Or(s.getRefusal(), err)
}

func (s *Server) refuseClientStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	err := handle(service, refusingStream{stream, s})
	return cmp.Or(s.getRefusal(), err)
}

type refusingStream struct {
	grpc.ServerStream
	server *Server
}

func (s refusingStream) SendMsg(message any) error {
	if err := s.server.getRefusal(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// NewLocalClient returns a client that bypasses the listener and GetRefusal.
func (s *Server) NewLocalClient() clientv3.KV {
	return clientv3.NewKVFromKVClient(adapter.KvServerToKvClient(v3rpc.NewKVServer(s.etcd)), nil)
}

// Failures receives an error when etcd or one of its listeners stops.
func (s *Server) Failures() <-chan error { return s.failures }

// Stop transfers the leadership if possible, and closes the replica.
func (s *Server) Stop() {
	s.clientServer.Stop() // scans must end before the database is closed
	s.stopIndexing()
	s.indexing.Wait()
	timer := time.AfterFunc(handoverTimeout, s.etcd.HardStop)
	defer timer.Stop()
	s.etcd.Stop()
	s.peerServer.Close()
	for _, peerTransport := range s.peerTransports {
		peerTransport.CloseIdleConnections()
	}
}

func (c *Config) newServerConfig(self *membership.Member) config.ServerConfig {
	identity, logger := c.Node.Credentials, c.newEtcdLogger()
	return config.ServerConfig{
		Name:       self.Name,
		DataDir:    c.Files.Directory,
		ClientURLs: types.MustNewURLs(self.ClientURLs),
		PeerURLs:   types.MustNewURLs(self.PeerURLs),
		PeerTLSInfo: transport.TLSInfo{
			CertFile: identity.Path(credentials.CertificateFile), KeyFile: identity.Path(credentials.KeyFile),
			TrustedCAFile: identity.Path(credentials.AuthorityFile), ServerName: credentials.ServerName, MinVersion: tls.VersionTLS13,
		},
		Logger:            logger,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(self.Name, logger),

		TickMs:        uint(c.ElectionTimeout.Milliseconds() / electionTicks),
		ElectionTicks: electionTicks,
		PreVote:       true,
		MaxLearners:   math.MaxInt, // A refusal must not depend on other replicas: see applyChange.

		QuotaBackendBytes:   cmp.Or(c.quotaBytes, QuotaBytes),
		BackendFreelistType: bolt.FreelistMapType,
		// A commit of the database blocks reads for its two fsyncs. Durability comes from the log.
		BackendBatchInterval: time.Second,
		// Defragmentation blocks the replica, so it happens only before the replica serves.
		BootstrapDefragThresholdMegabytes: 256,
		MaxSnapFiles:                      2,
		MaxWALFiles:                       2,

		MaxTxnOps:                   128,
		MaxRequestBytes:             4 << 20, // A commit holds its values and their markers.
		MaxConcurrentStreams:        math.MaxUint32,
		BcryptCost:                  uint(bcrypt.DefaultCost),
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
	}
}
