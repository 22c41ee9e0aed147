package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

const (
	authorityLifetime   = 20 * 365 * 24 * time.Hour
	certificateLifetime = 2 * 365 * 24 * time.Hour
)

// Create writes the credentials of a new cluster. It refuses to replace existing ones.
func Create(directory string, shardCount int, members []Member) (*Credentials, error) {
	if _, err := os.Stat(filepath.Join(directory, IdentityFile)); err == nil {
		return nil, fmt.Errorf("%s already holds the credentials of a cluster", directory)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// A parent that this user cannot read has had directory before.
	if err := fsync.SyncDirectoryIfSupported(filepath.Join(directory, "..")); err != nil && !errors.Is(err, os.ErrPermission) {
		return nil, err
	}
	identity := Identity{FormatVersion: identityFormatVersion, ClusterID: rand.Text(), ShardCount: shardCount, Members: members}
	authorityKey, err := createKey(filepath.Join(directory, AuthorityKeyFile))
	if err != nil {
		return nil, err
	}
	authority := newTemplate("vodstore cluster "+identity.ClusterID, authorityLifetime)
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	if err := writeCertificate(filepath.Join(directory, AuthorityFile), authority, authority, authorityKey.Public(), authorityKey); err != nil {
		return nil, err
	}
	_, keyErr := createKey(filepath.Join(directory, KeyFile))
	if err := errors.Join(keyErr, RenewCertificate(directory), (&Credentials{Identity: identity, Directory: directory}).WriteCreationPermits(),
		writeSecrets(filepath.Join(directory, TokensFile), []string{rand.Text()}),
		writeSecrets(filepath.Join(directory, SigningKeysFile), []string{rand.Text()})); err != nil {
		return nil, err
	}
	// The identity is written last: its presence marks a complete directory.
	if err := identity.Save(directory); err != nil {
		return nil, err
	}
	return Load(directory)
}

// Save atomically writes the identity file of directory.
func (i Identity) Save(directory string) error {
	text, err := json.MarshalIndent(i, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(directory, IdentityFile), append(text, '\n'))
}

// RenewCertificate signs a new node certificate for the existing node key. Only one file changes,
// so running processes never see a mismatched pair.
func RenewCertificate(directory string) error {
	authority, err := tls.LoadX509KeyPair(filepath.Join(directory, AuthorityFile), filepath.Join(directory, AuthorityKeyFile))
	if err != nil {
		return fmt.Errorf("load certificate authority from %s: %w", directory, err)
	}
	keyText, err := os.ReadFile(filepath.Join(directory, KeyFile))
	if err != nil {
		return err
	}
	block, _ := pem.Decode(keyText)
	if block == nil {
		return fmt.Errorf("%s contains no PEM block", filepath.Join(directory, KeyFile))
	}
	key, err := x509.ParseECPrivateKey(block.Bytes)
	if err != nil {
		return fmt.Errorf("parse %s: %w", filepath.Join(directory, KeyFile), err)
	}
	template := newTemplate(ServerName, certificateLifetime)
	template.DNSNames = []string{ServerName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	return writeCertificate(filepath.Join(directory, CertificateFile), template, authority.Leaf, key.Public(), authority.PrivateKey)
}

func newTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Unix(0, 0), // The clock of the issuer or of a node may be wrong.
		NotAfter:              time.Now().Add(lifetime),
		BasicConstraintsValid: true,
	}
}

func createKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writePEM(path, "EC PRIVATE KEY", encoded)
}

func writeCertificate(path string, template, parent *x509.Certificate, publicKey, signer any) error {
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, signer)
	if err != nil {
		return err
	}
	return writePEM(path, "CERTIFICATE", encoded)
}

func writePEM(path, blockType string, content []byte) error {
	return writeFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
}
