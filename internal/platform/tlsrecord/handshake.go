package tlsrecord

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"strings"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/widegcm"
)

var errTakenOver = errors.New("tlsrecord: crypto/tls used a connection after TakeOver")

// Handshake is the connection below crypto/tls until TakeOver. It learns the traffic secrets, counts the
// records that they have protected, and lets crypto/tls read nothing beyond the record that it needs.
// Until TakeOver, its methods must not run concurrently.
type Handshake struct {
	net.Conn
	isClient      bool
	input, output direction
	received      []byte // the record that is being read
	// isTransparent means that crypto/tls keeps the connection, so nothing is observed.
	isTransparent bool
	isTakenOver   atomic.Bool
}

// NewHandshake returns the connection for a tls.Conn with a configuration from AdaptConfig. No record may
// have been read in part, and none written.
func NewHandshake(connection *nonblock.Conn, isClient bool) *Handshake {
	return &Handshake{Conn: connection, isClient: isClient, isTransparent: !widegcm.IsSupported()}
}

// NetConn returns the connection that NewHandshake was given.
func (h *Handshake) NetConn() net.Conn { return h.Conn }

// AdaptConfig returns a copy of config for this connection only.
func (h *Handshake) AdaptConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.KeyLogWriter = (*secretWriter)(h)
	return config
}

// secretWriter receives one line of the NSS key log format in each Write, before the secret's first use.
type secretWriter Handshake

func (w *secretWriter) Write(line []byte) (int, error) {
	fields := strings.Fields(string(line))
	if len(fields) != 3 || w.isTransparent || fields[0] != "CLIENT_TRAFFIC_SECRET_0" && fields[0] != "SERVER_TRAFFIC_SECRET_0" {
		return len(line), nil
	}
	keys := &w.input
	if strings.HasPrefix(fields[0], "CLIENT") == w.isClient {
		keys = &w.output
	}
	if secret, err := hex.DecodeString(fields[2]); err == nil && len(secret) == sha256.Size {
		keys.setSecret(secret)
	}
	return len(line), nil
}

func (h *Handshake) Read(destination []byte) (int, error) {
	if h.isTakenOver.Load() {
		return 0, errTakenOver
	} else if h.isTransparent {
		return h.Conn.Read(destination)
	}
	size := headerSize
	if len(h.received) >= headerSize {
		size = getRecordSize(h.received)
	}
	count, err := h.Conn.Read(destination[:min(len(destination), size-len(h.received))])
	if h.received = append(h.received, destination[:count]...); len(h.received) >= headerSize && len(h.received) == getRecordSize(h.received) {
		h.input.acceptRecord(h.received) // It rejects the records of earlier keys.
		h.received = h.received[:0]
	}
	return count, err
}

// Write fails after TakeOver, because a record of crypto/tls would then repeat a nonce.
func (h *Handshake) Write(data []byte) (int, error) {
	if h.isTakenOver.Load() {
		return 0, errTakenOver
	}
	for records := data; len(records) > 0 && !h.isTransparent; {
		if len(records) < headerSize || len(records) < getRecordSize(records) {
			h.isTransparent = true // The count of records is unknown.
			break
		}
		h.output.acceptRecord(records[:getRecordSize(records)])
		records = records[getRecordSize(records):]
	}
	return h.Conn.Write(data)
}

// TakeOver returns the Conn that replaces secure, or nil if secure stays in use. secure must hold no
// unread data. The Conn reads up to inputBytes in one system call.
func (h *Handshake) TakeOver(secure *tls.Conn, inputBytes int) *Conn {
	state := secure.ConnectionState()
	isUsable := !h.isTransparent && state.HandshakeComplete && state.Version == tls.VersionTLS13 && state.CipherSuite == tls.TLS_AES_128_GCM_SHA256
	isUsable = isUsable && h.input.key != nil && h.output.key != nil && len(h.received) == 0
	input, output := h.input, h.output
	if h.input, h.output, h.received, h.isTransparent = (direction{}), (direction{}), nil, true; !isUsable {
		return nil
	}
	h.isTakenOver.Store(true)
	return newConn(h.Conn.(*nonblock.Conn), input, output, inputBytes)
}
