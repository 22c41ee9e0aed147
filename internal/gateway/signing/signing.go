// Package signing creates and verifies the tokens in playback and stream paths.
package signing

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// A token is base64url of: format version (1 byte), expiry in Unix seconds (8), stream ID (8), and
// the first 16 bytes of an HMAC-SHA256 over those, the video version and the video ID.
const (
	formatVersion  = 1
	claimsBytes    = 17
	signatureBytes = 16
	// recordedDeletesFlag, in the format version, is Claims.AreDeletesRecorded. Earlier releases sign that byte, but ignore this bit.
	recordedDeletesFlag = 0x40
	previewFlag         = 0x20 // Claims.IsPreview
)

// Strict decoding rejects a change of the last character's unused bits.
var encoding = base64.RawURLEncoding.Strict()

// The errors of Verify.
var (
	ErrInvalid = errors.New("the path's signature is invalid")
	ErrExpired = errors.New("the path has expired")
	ErrNoKey   = errors.New("the signing-keys file of this gateway has no valid key")
)

// Claims is what a token grants. A playback token has a zero Version, and its StreamID is the
// creation time, in Unix nanoseconds, of the version that was current when it was issued.
type Claims struct {
	video.Reference
	StreamID  uint64
	ExpiresAt time.Time
	// AreDeletesRecorded means that the catalog has a record of each delete since the token was issued. Releases up to v0.7.0 do not set it.
	AreDeletesRecorded bool
	// IsPreview means that the video's availability does not apply.
	IsPreview bool
}

// Keys signs with its first key and accepts all, which allows a rotation without downtime.
type Keys []string

// Sign returns the token for claims.
func (k Keys) Sign(claims Claims) string {
	token := make([]byte, 0, claimsBytes+signatureBytes)
	if token = append(token, formatVersion); claims.AreDeletesRecorded {
		token[0] |= recordedDeletesFlag
	}
	if claims.IsPreview {
		token[0] |= previewFlag
	}
	token = binary.BigEndian.AppendUint64(token, uint64(claims.ExpiresAt.Unix()))
	token = binary.BigEndian.AppendUint64(token, claims.StreamID)
	return encoding.EncodeToString(append(token, computeSignature(k[0], token, claims.Reference)...))
}

// Verify checks that token was issued for reference and is valid at now.
func (k Keys) Verify(token string, reference video.Reference, now time.Time) (Claims, error) {
	// The decoder skips newlines, so the length of the text is checked as well.
	if len(k) == 0 {
		return Claims{}, ErrNoKey
	}
	decoded, err := encoding.DecodeString(token)
	if err != nil || len(token) != encoding.EncodedLen(len(decoded)) || len(decoded) != claimsBytes+signatureBytes {
		return Claims{}, ErrInvalid
	}
	for _, key := range k {
		if !hmac.Equal(decoded[claimsBytes:], computeSignature(key, decoded[:claimsBytes], reference)) {
			continue
		}
		claims := Claims{
			Reference: reference,
			ExpiresAt: time.Unix(int64(binary.BigEndian.Uint64(decoded[1:])), 0),
			StreamID:  binary.BigEndian.Uint64(decoded[9:]),
		}
		claims.AreDeletesRecorded, claims.IsPreview = decoded[0]&recordedDeletesFlag != 0, decoded[0]&previewFlag != 0
		if !now.Before(claims.ExpiresAt) {
			return Claims{}, ErrExpired
		}
		return claims, nil
	}
	return Claims{}, ErrInvalid
}

func computeSignature(key string, encodedClaims []byte, reference video.Reference) []byte {
	hash := hmac.New(sha256.New, []byte(key))
	hash.Write(encodedClaims)
	hash.Write(reference.Version[:])
	hash.Write([]byte(reference.ID))
	return hash.Sum(nil)[:signatureBytes]
}
