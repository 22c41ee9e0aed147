package restapi

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// digestingBody gives attempt the SHA-256 of a request body before it returns the end of that body.
type digestingBody struct {
	io.ReadCloser
	attempt        *catalog.Attempt
	state          hash.Hash
	remainingBytes int64 // negative if unknown
}

func newDigestingBody(request *http.Request, attempt *catalog.Attempt) io.ReadCloser {
	return &digestingBody{request.Body, attempt, sha256.New(), request.ContentLength}
}

func (b *digestingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.state.Write(buffer[:count])
	if b.remainingBytes -= int64(count); b.remainingBytes == 0 || errors.Is(err, io.EOF) {
		b.attempt.SetBodyDigest([sha256.Size]byte(b.state.Sum(nil)))
	}
	return count, err
}
