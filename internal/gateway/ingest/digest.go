package ingest

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strings"

	"github.com/sovira/vodstore/api"
)

// ExpectedDigest is the SHA-256 that a client has declared, or nil.
type ExpectedDigest []byte

// ParseDigest reads the values of digest fields (RFC 9530), which must agree. Other algorithms are accepted only beside sha-256.
func ParseDigest(values ...string) (expected ExpectedDigest, _ *api.Problem) {
	for member := range strings.SplitSeq(strings.Join(values, ","), ",") {
		member, _, _ = strings.Cut(strings.TrimSpace(member), ";")
		algorithm, value, _ := strings.Cut(member, "=")
		if member == "" || strings.HasPrefix(value, ":") && !strings.EqualFold(algorithm, "sha-256") {
			continue
		}
		sum, err := base64.RawStdEncoding.DecodeString(strings.Trim(value, ":="))
		if err != nil || len(sum) != sha256.Size {
			return nil, api.NewProblem(http.StatusBadRequest, "the digest is %.100q, expected sha-256=:BASE64: with %d bytes", member, sha256.Size)
		} else if expected != nil && !bytes.Equal(expected, sum) {
			return nil, api.NewProblem(http.StatusBadRequest, "the upload has two SHA-256 digests, %x and %x", expected, sum)
		}
		expected = sum
	}
	if expected == nil && len(values) > 0 {
		return nil, api.NewProblem(http.StatusBadRequest, "the digest is %.100q, expected sha-256=:BASE64:", strings.Join(values, ","))
	}
	return expected, nil
}

// Check returns a problem if a digest was declared and differs from that of the received bytes.
func (d ExpectedDigest) Check(actual [sha256.Size]byte) error {
	if d == nil || bytes.Equal(d, actual[:]) {
		return nil
	}
	problem := api.NewProblem(http.StatusUnprocessableEntity, "the received bytes have the SHA-256 %x, expected %x; nothing was stored", actual, d)
	problem.DigestMismatch = true
	return problem
}
