package tlsrecord

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/widegcm"
)

var errTakenOver = errors.New("tlsrecord: crypto/tls used a connection after TakeOver")

// Handshake is the connection below crypto/tls until TakeOver. It learns the traffic secrets, counts the
// records that they have protected, and lets crypto/tls read nothing beyond the record that it needs.
// TakeOver must not run concurrently with Read.
type Handshake struct {
	net.Conn
	raw      *nonblock.Conn // below any buffer of Conn
	isClient bool
	// writeMutex orders TakeOver and the alert of a concurrent Close, so that its record is either counted or refused.
	writeMutex    sync.Mutex
	input, output direction
	received      []byte // the record that is being read
	// isTransparent means that crypto/tls keeps the connection, so nothing is observed.
	isTransparent atomic.Bool
	isTakenOver   atomic.Bool
}

// NewHandshake returns the connection for a tls.Conn with a configuration from AdaptConfig. connection
// must be unused. Its own Read is called only if crypto/tls keeps it.
func NewHandshake(connection net.Conn, isClient bool) *Handshake {
	raw := nonblock.Unwrap(connection)
	h := &Handshake{Conn: connection, raw: raw, isClient: isClient}
	h.isTransparent.Store(raw == nil || !widegcm.IsSupported())
	return h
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
	if len(fields) != 3 || w.isTransparent.Load() || fields[0] != "CLIENT_TRAFFIC_SECRET_0" && fields[0] != "SERVER_TRAFFIC_SECRET_0" {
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
	} else if h.isTransparent.Load() {
		return h.Conn.Read(destination)
	}
	size := headerSize
	if len(h.received) >= headerSize {
		size = getRecordSize(h.received)
	}
	count, err := h.raw.Read(destination[:min(len(destination), size-len(h.received))])
	if h.received = append(h.received, destination[:count]...); len(h.received) >= headerSize && len(h.received) == getRecordSize(h.received) {
		h.input.acceptRecord(h.received) // It rejects the records of earlier keys.
		h.received = h.received[:0]
	}
	return count, err
}

// Write fails after TakeOver, because a record of crypto/tls would then repeat a nonce.
func (h *Handshake) Write(data []byte) (int, error) {
	if !h.countRecords(data) {
		return 0, errTakenOver
	}
	return h.Conn.Write(data)
}

// countRecords reports whether records may be sent.
func (h *Handshake) countRecords(records []byte) bool {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	for len(records) > 0 && !h.isTransparent.Load() {
		if len(records) < headerSize || len(records) < getRecordSize(records) {
			h.isTransparent.Store(true) // The count of records is unknown.
			break
		}
		h.output.acceptRecord(records[:getRecordSize(records)])
		records = records[getRecordSize(records):]
	}
	return !h.isTakenOver.Load()
}

// TakeOver returns the Conn that replaces secure, or nil if secure stays in use. secure must hold no
// unread data. The Conn reads up to inputBytes in one system call.
func (h *Handshake) TakeOver(secure *tls.Conn, inputBytes int) *Conn {
	state := secure.ConnectionState()
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	isUsable := !h.isTransparent.Swap(true) && state.HandshakeComplete && state.Version == tls.VersionTLS13 && state.CipherSuite == tls.TLS_AES_128_GCM_SHA256
	isUsable = isUsable && h.input.key != nil && h.output.key != nil && len(h.received) == 0
	input, output := h.input, h.output
	if h.input, h.output, h.received = (direction{}), (direction{}), nil; !isUsable {
		return nil
	}
	h.isTakenOver.Store(true)
	return newConn(h.raw, input, output, inputBytes, h.isClient)
}
