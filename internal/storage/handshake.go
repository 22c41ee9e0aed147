package storage

import (
	"crypto/tls"
	"slices"
)

// refuseEarlyReaders fails the handshake of the read protocol until the node is ready, so a
// gateway may take a connection as proof that the node serves. Control calls are always accepted.
func (s *server) refuseEarlyReaders(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	isReader := slices.ContainsFunc(hello.SupportedProtos, func(protocol string) bool { return s.Server.TLSNextProto[protocol] != nil })
	if isReader && !s.Ready.Load() {
		return nil, errNotReady
	}
	return nil, nil
}
