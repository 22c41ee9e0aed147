// Package video defines the identifiers and placement records that all processes share.
package video

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"time"
)

// Every object is coded into TotalFragments fragments; any DataFragments of them rebuild it.
const (
	DataFragments   = 8
	ParityFragments = 4
	TotalFragments  = DataFragments + ParityFragments
)

// The duration of a segment: exact for a synthetic video, and nominal for one cut at keyframes.
const (
	SegmentSeconds  = 4
	SegmentDuration = SegmentSeconds * time.Second
)

func isAlphanumeric(character rune) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9'
}

// ValidateID returns an error unless id is a valid video ID.
func ValidateID(id string) error {
	isInvalid := func(character rune) bool {
		return !isAlphanumeric(character) && !strings.ContainsRune("._-", character)
	}
	if id == "" || len(id) > maxIDLength || !isAlphanumeric(rune(id[0])) || strings.ContainsFunc(id, isInvalid) {
		return fmt.Errorf("invalid video ID %.140q: expected 1 to 128 characters of A-Z a-z 0-9 . _ - starting with a letter or digit", id)
	}
	return nil
}

// Version identifies one upload. It is random, so it is never reused.
type Version [16]byte

// NewVersion returns a random Version.
func NewVersion() Version {
	var version Version
	_, _ = rand.Read(version[:]) // crypto/rand.Read never returns an error.
	return version
}

// ParseVersion is the inverse of Version.String.
func ParseVersion(text string) (Version, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(Version{}) {
		return Version{}, fmt.Errorf("invalid version %.40q: expected 32 hexadecimal digits", text)
	}
	return Version(decoded), nil
}

func (v Version) String() string { return hex.EncodeToString(v[:]) }

// NodeID is the number that the catalog assigns to a storage node. IDs are dense, start at 1 and
// are never reused, so per-node state can be a slice indexed by NodeID.
type NodeID uint32

// CopyID distinguishes copies of one fragment that a node holds at different times. The copies
// that an upload writes have ID 0; every later copy has a random ID.
type CopyID uint64

// NewCopyID returns a random nonzero CopyID.
func NewCopyID() CopyID { return CopyID(mathrand.Uint64() | 1) }

// CopyKey names one fragment file on one storage node.
type CopyKey struct {
	_        struct{} `cbor:",toarray"`
	Version  Version
	Fragment uint8
	ID       CopyID
}

func (k CopyKey) String() string {
	return fmt.Sprintf("%s-%02d-%016x", k.Version, k.Fragment, uint64(k.ID))
}
