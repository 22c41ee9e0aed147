package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// DeriveS3Keys returns the S3 credentials of the API token whose SHA-256, in hexadecimal, is digest. SigV4 needs a secret that
// both sides know, and a gateway has only the digest of a scoped token.
func DeriveS3Keys(digest string) (accessKeyID, secretAccessKey string) {
	derive := func(purpose string) string {
		mac := hmac.New(sha256.New, []byte(digest))
		mac.Write([]byte(purpose))
		return hex.EncodeToString(mac.Sum(nil))
	}
	return strings.ToUpper(derive("S3 access key ID")[:20]), derive("S3 secret access key")[:40]
}
