package etcdadapter

import (
	"fmt"
	"net/http"
)

const processHeader = "Vodstore-Process"

// PeerVerifier keeps a replaced member's process out of Raft. It has the ID of its replacement, so
// each could acknowledge entries that the other lacks.
type PeerVerifier interface {
	// GetProcessID identifies this run of this member.
	GetProcessID() string
	// VerifyProcess returns an error unless processID is that of the member.
	VerifyProcess(memberIndex int, processID string) error
	// HasMoved reports that the member has left the address that it had when this one started.
	HasMoved(memberIndex int) bool
}

// verifySenders passes on the Raft messages of verified processes.
func (c *Config) verifySenders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for index, member := range c.Files.members {
			if member.ID.String() != request.Header.Get("X-Server-From") {
				continue
			}
			if err := c.Peers.VerifyProcess(index, request.Header.Get(processHeader)); err != nil {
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
	config *Config
}

func (t peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for index, member := range t.config.Files.members {
		if member.PeerURLs[0] == "https://"+request.URL.Host && t.config.Peers.HasMoved(index) {
			return nil, fmt.Errorf("%s has left %s", member.Name, request.URL.Host)
		}
	}
	request = request.Clone(request.Context())
	request.Header.Set(processHeader, t.config.Peers.GetProcessID())
	return t.Transport.RoundTrip(request)
}
