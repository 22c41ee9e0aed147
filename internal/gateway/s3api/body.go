package s3api

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

const (
	payloadHashOption = "x-amz-content-sha256"
)

// emptyChecksums are those of no bytes. The SDK for JavaScript adds one to each URL that it presigns for a later body.
var emptyChecksums = map[utils.HashType]string{
	utils.HashTypeCRC32: "AAAAAA==", utils.HashTypeCRC32C: "AAAAAA==", utils.HashTypeCRC64NVME: "AAAAAAAAAAA=",
	utils.HashTypeSha1: "2jmj7l5rSw0yVb/vlWAYkK/YBwk=", utils.HashTypeSha256: "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=",
}

// prepareBody ends the header's timeout, and makes signed chunks need their final one.
func prepareBody(request fiber.Ctx) error {
	_ = request.RequestCtx().Conn().SetReadDeadline(time.Time{}) // It fails only if the next read does.
	body := openRawBody(request.RequestCtx())
	if strings.HasPrefix(request.Get(payloadHashOption), "STREAMING-AWS4-") {
		body = signedChunks{body}
	}
	utils.ContextKeyBodyReader.Set(request, body)
	return request.Next()
}

// signedChunks has no regular end. versitygw verifies a chunk only when it parses the next, and would accept
// the end of its input instead. It reports the end by itself once it has verified the final chunk.
type signedChunks struct{ io.Reader }

func (c signedChunks) Read(destination []byte) (int, error) {
	count, err := c.Reader.Read(destination)
	if err == nil || count > 0 { // The stream repeats its error.
		return count, nil
	}
	return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
}

// openRawBody returns the body as it was sent.
func openRawBody(request context.Context) io.Reader {
	if getRequest(request).RequestBodyStream() == nil {
		return strings.NewReader(string(getRequest(request).Request.Body()))
	}
	return request.Value(string(utils.ContextKeyBodyStream)).(io.Reader)
}

// requestBody ends only if it has its declared size and checksums, and its token is still valid. It attributes failed reads to the client.
type requestBody struct {
	verified io.Reader
	// checksums has those of the options, and at the end that of a trailer.
	checksums      map[utils.HashType]string
	trailer        middlewares.ChecksumReader // or nil
	remainingBytes int64                      // negative if unknown
	ctx            context.Context
	checkToken     func() error
	end            error
}

// openBody takes the body that versitygw has decoded. It refuses one that cannot be stored before reading it.
func (s *server) openBody(ctx, request context.Context, values options, decoded io.Reader) (_ *requestBody, err error) {
	body := &requestBody{verified: decoded, checksums: values.listChecksums(), ctx: ctx, checkToken: func() error {
		_, err := s.checkScopes(request, writeScopes)
		return err
	}}
	body.trailer, _ = decoded.(middlewares.ChecksumReader)
	if body.remainingBytes, err = getDeclaredSize(request, values); err != nil {
		return nil, err
	} else if err := s.checkSize(body.remainingBytes); err != nil {
		return nil, err
	}
	for algorithm, empty := range emptyChecksums {
		if string(getRequest(request).QueryArgs().Peek(checksumPrefix+string(algorithm))) == empty && body.checksums[algorithm] == empty {
			delete(body.checksums, algorithm)
		}
	}
	for algorithm, expected := range body.checksums {
		err = cmp.Or(err, body.addCheck(algorithm, expected))
	}
	return body, cmp.Or(err, body.addDigestChecks(request, values))
}

func (s *server) checkSize(size int64) error {
	if videos := s.Store.Videos; size > int64(videos.MaxUploadBytes) {
		return videos.NewTooLargeProblem()
	} else if err := videos.SpoolDir.CheckSpace(size); err != nil {
		return videos.ReportSpoolFailure(err)
	}
	return nil
}

// getDeclaredSize returns a negative size if there is none. It refuses the aws-chunked bodies that versitygw does not decode or verify.
func getDeclaredSize(request context.Context, values options) (int64, error) {
	payloadType := string(getRequest(request).Request.Header.Peek(payloadHashOption))
	decodedSize, hasDecodedSize := values["x-amz-decoded-content-length"]
	_, hasTrailer := values["x-amz-trailer"]
	switch isChunked := strings.HasPrefix(payloadType, "STREAMING-"); {
	case (isChunked || hasDecodedSize) && !isSignedInHeader(request):
		return 0, newNotImplemented("aws-chunked without a signature in the Authorization header")
	case hasTrailer && !strings.HasSuffix(payloadType, "-TRAILER"):
		return 0, api.NewProblem(http.StatusBadRequest, "%s is %.80q, which has no x-amz-trailer", payloadHashOption, payloadType)
	case isChunked:
		return strconv.ParseInt(decodedSize, 10, 64) // versitygw has parsed it.
	case getFormFields(request) != nil:
		return -1, nil
	}
	return int64(getRequest(request).Request.Header.ContentLength()), nil
}

func getSignature(request context.Context) (signature auth.Signature, isSigned bool) {
	signature, isSigned = request.Value(string(utils.ContextKeySignature)).(auth.Signature)
	return signature, isSigned
}

func isSignedInHeader(request context.Context) bool {
	signature, isSigned := getSignature(request)
	return isSigned && signature.AuthType == auth.AuthTypeHeader
}

// addDigestChecks adds the other kinds of checksum, except those that versitygw checks.
func (b *requestBody) addDigestChecks(request context.Context, values options) (err error) {
	_, isSigned := getSignature(request)
	hasCheckedMD5 := isSigned && getFormFields(request) == nil && getRequest(request).Request.Header.Peek("Content-Md5") != nil
	if expected, found := values["content-md5"]; found && !hasCheckedMD5 {
		err = b.addCheck(utils.HashTypeContentMD5, expected)
	}
	if expected, found := values[payloadHashOption]; found && !isSignedInHeader(request) && !utils.IsUnsignedPaylod(expected) {
		err = cmp.Or(err, b.addCheck(utils.HashTypeSha256Hex, expected))
	}
	for _, name := range []string{"repr-digest", "content-digest"} {
		if value, found := values[name]; found {
			expected, problem := ingest.ParseDigest(value)
			if problem != nil {
				return problem
			}
			err = cmp.Or(err, b.addCheck(utils.HashTypeSha256, base64.StdEncoding.EncodeToString(expected)))
		}
	}
	return err
}

func (b *requestBody) addCheck(algorithm utils.HashType, expected string) error {
	checked, err := utils.NewHashReader(b.verified, expected, algorithm)
	if err != nil || algorithm == utils.HashTypeNone {
		return newNotImplemented("the checksum " + string(algorithm))
	} else if expected == "" {
		return api.NewProblem(http.StatusBadRequest, "the checksum %s is empty", algorithm)
	}
	b.verified = checked
	return nil
}

func (b *requestBody) Read(destination []byte) (int, error) {
	if b.end != nil {
		return 0, b.end
	}
	count, err := b.verified.Read(destination)
	isSized := b.remainingBytes >= 0
	b.remainingBytes -= int64(count)
	switch {
	case b.ctx.Err() != nil:
		count, b.end = 0, context.Cause(b.ctx)
	case isSized && (b.remainingBytes < 0 || err == io.EOF && b.remainingBytes > 0):
		count, b.end = 0, describeBodyError(errors.New("its size differs from the declared one"))
	case err == io.EOF:
		if b.end = cmp.Or(b.checkToken(), io.EOF); b.trailer != nil && b.trailer.Checksum() != "" {
			b.checksums[utils.HashType(b.trailer.Algorithm())] = b.trailer.Checksum()
		}
	case err != nil:
		b.end = describeBodyError(err)
	}
	return count, b.end
}

// writeChecksums returns the verified checksums to the client.
func (b *requestBody) writeChecksums(request context.Context) {
	for algorithm, value := range b.checksums {
		getRequest(request).Response.Header.Set(checksumPrefix+string(algorithm), value)
	}
}
