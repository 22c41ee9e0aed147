package etcdadapter

import (
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// newPeerDialer returns a dialer whose connections end acknowledgementTimeout into a partition, also
// while they are idle. etcd's own would stay dead for up to 30 s after it, and swallow the votes.
func newPeerDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, Control: setUserTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}}
}

// installPeerDialer reconnects the peers of a server that has not started through newPeerDialer.
func (s *Server) installPeerDialer(config *Config) {
	transport := *getPrivateField[rafthttp.Transporter](s.etcd, "r", "transport")
	transport.RemoveAllPeers()
	for _, name := range []string{"streamRt", "pipelineRt"} {
		field := getPrivateField[http.RoundTripper](transport, name)
		replacement := (*field).(*http.Transport).Clone()
		replacement.DialContext = newPeerDialer(s.etcd.Cfg.PeerDialTimeout()).DialContext
		replacement.TLSClientConfig.Time = config.Node.Credentials.GetVerificationTime
		*field, s.peerTransports = peerTransport{replacement, s, config.Peers}, append(s.peerTransports, replacement)
	}
	for _, member := range s.etcd.Cluster().Members() {
		if member.ID != s.etcd.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
}
