package restapi

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

var digestFields = []string{api.DigestHeader, "Content-Digest"}

func listDigests(fields http.Header) (values []string) {
	for _, name := range digestFields {
		values = append(values, fields[name]...)
	}
	return values
}

// listAnnouncedTrailers includes those of a body with a length, whose header net/http leaves unparsed.
func listAnnouncedTrailers(header, trailer http.Header) []string {
	names := slices.Collect(maps.Keys(trailer))
	for name := range strings.SplitSeq(strings.Join(header["Trailer"], ","), ",") {
		names = append(names, http.CanonicalHeaderKey(strings.TrimSpace(name)))
	}
	return names
}

// parseBodyDigest includes the trailer of a body without a length, so it must not run before the end of such a body.
func parseBodyDigest(request *http.Request) (ingest.ExpectedDigest, *api.Problem) {
	values, trailer := listDigests(request.Header), http.Header{}
	if request.ContentLength < 0 {
		trailer = request.Trailer
	}
	values = append(values, listDigests(trailer)...)
	for name := range trailer { // checkTrailers has seen only the announced ones.
		if isRestrictingField(name) && !slices.Contains(digestFields, name) && request.Header[name] == nil {
			return nil, newTrailerProblem(name)
		}
	}
	for _, name := range listAnnouncedTrailers(request.Header, trailer) {
		if len(values) == 0 && slices.Contains(digestFields, name) {
			return nil, api.NewProblem(http.StatusBadRequest, "the announced trailer %s is missing: a proxy may have dropped it, so send the digest as a header, or upgrade the client", name)
		}
	}
	return ingest.ParseDigest(values...)
}

// withDigestSuffix gives handler the digest that api.DigestSuffix announces as a trailer.
func withDigestSuffix(handler httpio.HandlerFunc) httpio.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if slices.Equal(request.Header[api.DigestHeader], []string{api.DigestSuffix}) {
			sentTrailer := request.Trailer
			request = request.Clone(request.Context())
			request.Header.Del(api.DigestHeader)
			request.ContentLength, request.Trailer = -1, http.Header{api.DigestHeader: nil}
			request.Body = &suffixedBody{request.Body, bufio.NewReaderSize(request.Body, spoolChunkBytes), request.Trailer, sentTrailer}
		}
		return handler(writer, request)
	}
}

// suffixedBody moves the last sha256.Size bytes of source to trailer, and adds the fields of sentTrailer.
type suffixedBody struct {
	io.Closer
	source               *bufio.Reader
	trailer, sentTrailer http.Header
}

func (b *suffixedBody) Read(buffer []byte) (int, error) {
	next, err := b.source.Peek(sha256.Size + 1)
	switch {
	case err == nil:
		return b.source.Read(buffer[:min(len(buffer), b.source.Buffered()-sha256.Size)])
	case !errors.Is(err, io.EOF):
	case len(next) < sha256.Size:
		return 0, fmt.Errorf("its digest needs %d bytes: %w", sha256.Size, io.ErrUnexpectedEOF)
	default:
		maps.Copy(b.trailer, b.sentTrailer)
		b.trailer[api.DigestHeader] = append([]string{api.FormatDigest(next)}, b.sentTrailer[api.DigestHeader]...)
	}
	return 0, err
}
