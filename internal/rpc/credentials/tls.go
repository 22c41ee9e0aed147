package credentials

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// nodeKeys is what a process derives from one version of CertificateFile and KeyFile.
type nodeKeys struct {
	certificateFile, keyFile os.FileInfo
	certificate              tls.Certificate
	// tickets only holds the key that encrypts session tickets.
	tickets tls.Config
}

func isUnchanged(before, after os.FileInfo) bool {
	return os.SameFile(before, after) && before.ModTime().Equal(after.ModTime()) && before.Size() == after.Size()
}

// loadKeys returns the keys on disk. It parses the files only if they have changed.
func (c *Credentials) loadKeys() (*nodeKeys, error) {
	certificateFile, certificateErr := os.Stat(c.Path(CertificateFile))
	keyFile, keyErr := os.Stat(c.Path(KeyFile))
	err := errors.Join(certificateErr, keyErr)
	if keys := c.keys.Load(); err == nil && keys != nil && isUnchanged(keys.certificateFile, certificateFile) && isUnchanged(keys.keyFile, keyFile) {
		return keys, nil
	}
	keys := &nodeKeys{certificateFile: certificateFile, keyFile: keyFile}
	if err == nil {
		keys.certificate, err = tls.LoadX509KeyPair(c.Path(CertificateFile), c.Path(KeyFile))
	}
	if err == nil {
		err = keys.deriveTicketKey()
	}
	if err != nil {
		return nil, fmt.Errorf("load node certificate from %s: %w", c.Directory, err)
	}
	c.keys.Store(keys)
	return keys, nil
}

// deriveTicketKey gives all nodes with the same certificate the same key, so that one ticket
// resumes a session with any of them. Only a holder of the node key can derive it, and a renewal
// invalidates all tickets (journal/connection-storm.md).
func (k *nodeKeys) deriveTicketKey() error {
	secret, err := x509.MarshalPKCS8PrivateKey(k.certificate.PrivateKey)
	if err != nil {
		return err
	}
	key, err := hkdf.Key(sha256.New, secret, k.certificate.Certificate[0], "vodstore session ticket key", 32)
	if err == nil {
		k.tickets.SetSessionTicketKeys([][32]byte{[32]byte(key)})
	}
	return err
}

// getKeys returns the last valid keys while those on disk are unreadable or do not match.
func (c *Credentials) getKeys() (*nodeKeys, error) {
	keys, err := c.loadKeys()
	if previous := c.keys.Load(); err != nil && previous != nil {
		return previous, nil //nolint:nilerr // GetCertificateExpiry reports it.
	}
	return keys, err
}

func (c *Credentials) getCertificate() (*tls.Certificate, error) {
	keys, err := c.getKeys()
	if err != nil {
		return nil, err
	}
	return &keys.certificate, nil
}

func (c *Credentials) encryptTicket(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	keys, err := c.getKeys()
	if err != nil {
		return nil, err
	}
	return keys.tickets.EncryptTicket(state, session)
}

func (c *Credentials) decryptTicket(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
	keys, err := c.getKeys()
	if err != nil {
		return nil, err
	}
	return keys.tickets.DecryptTicket(ticket, state)
}

// GetCertificateExpiry returns when the node certificate on disk expires, or the zero time if it is
// unreadable.
func (c *Credentials) GetCertificateExpiry() time.Time {
	keys, err := c.loadKeys()
	if err != nil {
		return time.Time{}
	}
	return keys.certificate.Leaf.NotAfter
}

// GetVerificationTime implements tls.Config.Time. A clock before the NotBefore of this node's own certificates is wrong.
func (c *Credentials) GetVerificationTime() time.Time {
	if now := time.Now(); now.After(c.notBefore) {
		return now
	}
	return c.notBefore
}

// NewTLSConfig returns a mutual TLS configuration for clients and servers. Each handshake uses the
// node certificate that is on disk, so a renewal needs no restart. A client resumes its last
// session with any node, which omits the signatures but not the ephemeral key exchange.
func (c *Credentials) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		ServerName:                  ServerName,
		Time:                        c.GetVerificationTime,
		RootCAs:                     c.authority,
		ClientCAs:                   c.authority,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.getCertificate() },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.getCertificate() },
		ClientSessionCache:          tls.NewLRUClientSessionCache(1), // Its key is ServerName.
		WrapSession:                 c.encryptTicket,
		UnwrapSession:               c.decryptTicket,
	}
}

// NewResumingTLSConfig is NewTLSConfig for a client that dials many nodes before the first one has
// answered. It gets its first ticket from a handshake with itself.
func (c *Credentials) NewResumingTLSConfig() *tls.Config {
	config := c.NewTLSConfig()
	_, _ = connectLocally(config, config) // Without a ticket, dials make full handshakes and report the cause.
	return config
}

// connectLocally makes a handshake within this process, and returns the client's state once it has
// read any ticket. It needs a socket pair because net.Pipe blocks when both sides write.
func connectLocally(clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return tls.ConnectionState{}, os.NewSyscallError("socketpair", err)
	}
	var sides [2]net.Conn
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socketpair")
		side, sideErr := net.FileConn(file)
		if err = errors.Join(err, sideErr, file.Close()); sideErr == nil {
			defer side.Close()
		}
		sides[index] = side
	}
	if err != nil {
		return tls.ConnectionState{}, err
	}
	client, server := tls.Client(sides[0], clientConfig), tls.Server(sides[1], serverConfig)
	go func() {
		_ = server.Handshake() // The client receives the cause as an alert.
		server.Close()
	}()
	_, err = io.Copy(io.Discard, client)
	return client.ConnectionState(), err
}
