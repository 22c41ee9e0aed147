// Package tlsrecord remains only until its last caller uses ServeTLS.
package tlsrecord

import (
	"net"
	"net/http"
)

// ServeHTTPS is server.ServeTLS.
func ServeHTTPS(server *http.Server, listener net.Listener) error {
	return server.ServeTLS(listener, "", "")
}
