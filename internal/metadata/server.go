package metadata

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	// quotaBytes is etcd's suggested maximum, about 10 times a shard of videosPerShard.
	quotaBytes    = 8 << 30
	electionTicks = 10
	checkInterval = 200 * time.Millisecond
	// handoverTimeout bounds the transfer of leadership at shutdown, when the peers may be stopping too.
	handoverTimeout = 300 * time.Millisecond
)

// serve runs etcd on the replica's files until ctx ends. It opens only two listeners, both with
// mutual TLS; etcd's HTTP gateway is not part of the binary.
func (r *replica) serve(ctx context.Context) error {
	process := r.member.node
	addresses, err := catalog.GetShardAddresses(r.member.config.Listen, r.shardIndex)
	if err != nil {
		return err
	}
	r.setState(true, "loading the database")
	server, err := etcdserver.NewServer(r.newServerConfig())
	if err != nil {
		return err
	}
	server.Start()
	defer server.HardStop()

	peerListener, err := listenForPeers(addresses.Peer)
	if err != nil {
		return err
	}
	failures := make(chan error, 2)
	peerServer := process.NewHTTPServer(etcdhttp.NewPeerHandler(server.Logger(), server))
	defer peerServer.Close()
	go func() {
		failures <- peerServer.Serve(tls.NewListener(peerListener, process.Credentials.NewTLSConfig()))
	}()

	clientListener, err := net.Listen("tcp", addresses.Client)
	if err != nil {
		return err
	}
	clientServer := v3rpc.Server(server, process.Credentials.NewTLSConfig(), r.interceptRead,
		grpc.ChainStreamInterceptor(rangeStreamer{server}.intercept),
		grpc.ForceServerCodecV2(encoding.GetCodecV2(proto.Name)), // unlike etcd's codec, it pools its buffers
		grpc.WaitForHandlers(true),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}))
	defer clientServer.Stop()
	go func() { failures <- clientServer.Serve(clientListener) }()

	r.raftNode = getRaftNode(server)
	r.server.Store(server)
	defer r.server.Store(nil)
	go r.waitUntilCaughtUp(ctx, server)
	r.logger.Info("serving", "revision", server.KV().Rev())
	checkTicker, compactionTimer := time.NewTicker(checkInterval), time.NewTimer(r.getCompactionDelay(time.Now()))
	for {
		select {
		case err := <-failures:
			return err
		case <-server.StopNotify():
			return errors.New("etcd has stopped")
		case <-checkTicker.C:
			r.clearQuotaAlarm(ctx, server)
			r.advanceAppliedIndex(ctx, server)
			if err := r.saveIncarnation(ctx, server); err != nil {
				return err
			}
		case <-compactionTimer.C:
			r.compact(ctx, server)
			compactionTimer.Reset(r.getCompactionDelay(time.Now()))
		case <-ctx.Done():
			clientServer.Stop() // scans must end before the database is closed
			timer := time.AfterFunc(handoverTimeout, server.HardStop)
			defer timer.Stop()
			server.Stop()
			return nil
		}
	}
}

func (r *replica) newServerConfig() config.ServerConfig {
	identity, logger := r.member.node.Credentials, r.newEtcdLogger()
	return config.ServerConfig{
		Name:       r.files.self.Name,
		DataDir:    r.files.directory,
		ClientURLs: types.MustNewURLs(r.files.self.ClientURLs),
		PeerURLs:   types.MustNewURLs(r.files.self.PeerURLs),
		PeerTLSInfo: transport.TLSInfo{
			CertFile: identity.Path(credentials.CertificateFile), KeyFile: identity.Path(credentials.KeyFile),
			TrustedCAFile: identity.Path(credentials.AuthorityFile), ServerName: credentials.ServerName, MinVersion: tls.VersionTLS13,
		},
		Logger:            logger,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(r.files.self.Name, logger),

		TickMs:        uint(r.member.config.ElectionTimeout.Milliseconds() / electionTicks),
		ElectionTicks: electionTicks,
		PreVote:       true,

		QuotaBackendBytes:   quotaBytes,
		BackendFreelistType: bolt.FreelistMapType,
		// A commit of the database blocks reads for its two fsyncs. Durability comes from the log.
		BackendBatchInterval: time.Second,
		// Defragmentation blocks the replica, so it happens only before the replica serves.
		BootstrapDefragThresholdMegabytes: 256,
		MaxSnapFiles:                      2,
		MaxWALFiles:                       2,

		MaxTxnOps:                   128,
		MaxRequestBytes:             1536 << 10,
		MaxConcurrentStreams:        math.MaxUint32,
		BcryptCost:                  uint(bcrypt.DefaultCost),
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
	}
}
