// Package credentials creates and loads the directory that identifies a cluster and authenticates
// its processes.
package credentials

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

// The files of a credentials directory. Nodes need all but AuthorityKeyFile; only gateways need
// the two secrets files.
const (
	IdentityFile     = "identity.json"
	AuthorityFile    = "ca.crt"
	AuthorityKeyFile = "ca.key"
	CertificateFile  = "node.crt"
	KeyFile          = "node.key"
	TokensFile       = "api-tokens"
	SigningKeysFile  = "signing-keys"
)

// externalEtcdFile made v0.7.0 and earlier releases use an etcd that the operator ran.
const (
	externalEtcdFile    = "external-etcd.json"
	externalEtcdMessage = `%s names an external etcd, which is no longer supported. Move the catalog to the built-in metadata members:
  1. With the previous release, run vodstore catalog backup, and then stop all nodes.
  2. On every machine, delete that file, and set metadata_members in identity.json.
  3. With this release, run vodstore catalog init --restore for each member, and start the members.
  4. Run vodstore catalog restore, and start the other nodes`
)

// ServerName is the name in every node certificate. The cluster's own authority proves
// membership, so certificates do not depend on addresses.
const ServerName = "vodstore.internal"

const identityFormatVersion = 1

// Identity is the part of a cluster's configuration that init writes.
type Identity struct {
	FormatVersion int      `json:"format_version"`
	ClusterID     string   `json:"cluster_id"`
	ShardCount    int      `json:"shard_count"`
	Members       []Member `json:"metadata_members"` // the voters of a new catalog; later, the first contacts
}

// Member is a configured metadata member.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"` // host:port of its control listener; shards use the following ports
}

// Credentials is a loaded credentials directory.
type Credentials struct {
	Identity
	Directory      string
	authority      *x509.CertPool
	keys           atomic.Pointer[nodeKeys]
	learnedMembers atomic.Pointer[[]Member]
	notBefore      time.Time // the latest of the certificates that Load has read
}

// Load reads the credentials in directory.
func Load(directory string) (*Credentials, error) {
	loaded := &Credentials{Directory: directory, authority: x509.NewCertPool()}
	text, err := os.ReadFile(loaded.Path(IdentityFile))
	if err != nil {
		return nil, fmt.Errorf("load credentials (create them with `vodstore init`): %w", err)
	}
	if err := json.Unmarshal(text, &loaded.Identity); err != nil {
		return nil, fmt.Errorf("parse %s: %w", loaded.Path(IdentityFile), err)
	}
	if loaded.FormatVersion != identityFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", loaded.Path(IdentityFile), loaded.FormatVersion, identityFormatVersion)
	}
	if _, err := os.Stat(loaded.Path(externalEtcdFile)); err == nil {
		return nil, fmt.Errorf(externalEtcdMessage, loaded.Path(externalEtcdFile))
	}
	authority, err := os.ReadFile(loaded.Path(AuthorityFile))
	if err != nil {
		return nil, err
	}
	if !loaded.authority.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s contains no certificate", loaded.Path(AuthorityFile))
	}
	keys, err := loaded.loadKeys()
	if err != nil {
		return loaded, err
	}
	loaded.notBefore = keys.certificate.Leaf.NotBefore
	for block, rest := pem.Decode(authority); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && certificate.NotBefore.After(loaded.notBefore) {
			loaded.notBefore = certificate.NotBefore
		}
	}
	return loaded, nil
}

// ResolveMember returns member with the address that the identity has for its name, if it has one.
func (i Identity) ResolveMember(member Member) Member {
	if index := FindMember(i.Members, member.Name); index >= 0 {
		return i.Members[index]
	}
	return member
}

// FindMember returns the index of the member name, or -1.
func FindMember(members []Member, name string) int {
	return slices.IndexFunc(members, func(member Member) bool { return member.Name == name })
}

// MergeMembers returns the first member of each name.
func MergeMembers(lists ...[]Member) (merged []Member) {
	for _, member := range slices.Concat(lists...) {
		if FindMember(merged, member.Name) < 0 {
			merged = append(merged, member)
		}
	}
	return merged
}

// SetMembers replaces the members of ReloadIdentity by those that the catalog has reported.
func (c *Credentials) SetMembers(members []Member) { c.learnedMembers.Store(&members) }

// ReadStoredIdentity returns what IdentityFile has now, or Identity if that is invalid or belongs to another cluster.
func (c *Credentials) ReadStoredIdentity() Identity {
	var stored Identity
	text, err := os.ReadFile(c.Path(IdentityFile))
	if err != nil || json.Unmarshal(text, &stored) != nil || stored.ClusterID != c.ClusterID {
		return c.Identity
	}
	return stored
}

// ReloadIdentity returns Identity with the members of SetMembers, at the addresses that IdentityFile has now.
func (c *Credentials) ReloadIdentity() Identity {
	reloaded, stored := c.Identity, c.ReadStoredIdentity()
	if learned := c.learnedMembers.Load(); learned != nil {
		reloaded.Members = *learned
	}
	reloaded.Members = slices.Clone(reloaded.Members)
	for index, member := range reloaded.Members {
		reloaded.Members[index] = stored.ResolveMember(member)
	}
	return reloaded
}

// Path returns the path of one file of the directory.
func (c *Credentials) Path(file string) string { return filepath.Join(c.Directory, file) }
