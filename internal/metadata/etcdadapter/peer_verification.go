package etcdadapter

import (
	"fmt"
	"net/http"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const processHeader = "Vodstore-Process"

// PeerVerifier keeps a replaced member's process out of Raft. It has the ID of its replacement, so
// each could acknowledge entries that the other lacks.
type PeerVerifier interface {
	// GetProcessID identifies this run of this member.
	GetProcessID() string
	// VerifyProcess returns an error unless processID is that of the member.
	VerifyProcess(member credentials.Member, processID string) error
	// HasMoved reports that the member has left the address that it had when this one started.
	HasMoved(member credentials.Member) bool
}

// verifySenders passes on the Raft messages of verified processes in this replica's configuration.
func (s *Server) verifySenders(peers PeerVerifier, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if sender := request.Header.Get("X-Server-From"); sender != "" {
			err := fmt.Errorf("replica %.16s is not in the shard's configuration", sender)
			for _, replica := range s.GetConfiguration().Replicas {
				if types.ID(replica.ID).String() == sender {
					err = peers.VerifyProcess(replica.Member, request.Header.Get(processHeader))
				}
			}
			if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable) // 403 would stop the sender's etcd.
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// peerTransport names this process in each request, and sends none to a member's former address.
type peerTransport struct {
	*http.Transport
	server *Server
	peers  PeerVerifier
}

func (t peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	address, _ := kv.GetControlAddress(request.URL.Host, t.server.files.shardIndex) // An invalid one fails below.
	for _, replica := range t.server.GetConfiguration().Replicas {
		if replica.Address == address && t.peers.HasMoved(replica.Member) {
			return nil, fmt.Errorf("%s has left %s", replica.Name, request.URL.Host)
		}
	}
	request = request.Clone(request.Context())
	request.Header.Set(processHeader, t.peers.GetProcessID())
	return t.Transport.RoundTrip(request)
}
