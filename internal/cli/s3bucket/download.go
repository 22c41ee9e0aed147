package s3bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5" //nolint:gosec // S3 defines the ETag as an MD5 digest.
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

var md5Pattern = regexp.MustCompile(`^[0-9a-fA-F]{32}$`)

// DownloadFile stores the decoded content of file at localPath. It repeats a failed transfer from its
// start, so that the checksums cover all of it.
func (b *Bucket) DownloadFile(ctx context.Context, file discovery.File, localPath string, addProgress func(byteCount int64)) error {
	attempts := &objectAttempts{}
	_, err := retryRequest(ctx, b, "download "+b.FormatURL(file.Name), func() (any, error) {
		output, err := os.OpenFile(localPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return nil, err
		}
		return nil, cmp.Or(b.copyObject(ctx, file, file.Size, attempts, output, addProgress), output.Close())
	})
	return err
}

// ReadStart implements discovery.Source.
func (b *Bucket) ReadStart(ctx context.Context, file discovery.File, maxBytes int64) ([]byte, error) {
	attempts := &objectAttempts{}
	return retryRequest(ctx, b, "download "+b.FormatURL(file.Name), func() ([]byte, error) {
		var content bytes.Buffer
		err := b.copyObject(ctx, file, min(file.Size, maxBytes), attempts, writerFunc(func(data []byte) {
			content.Write(data[:min(len(data), int(maxBytes)-content.Len())])
		}), func(int64) {})
		return content.Bytes(), err
	})
}

// copyObject decodes the first length stored bytes of file. It verifies the checksums of a whole object.
func (b *Bucket) copyObject(ctx context.Context, file discovery.File, length int64, attempts *objectAttempts, destination io.Writer, addProgress func(int64)) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
	defer timer.Stop()
	isWhole := length == file.Size
	options := minio.GetObjectOptions{Checksum: isWhole}
	if !isWhole {
		options.Set("Range", fmt.Sprintf("bytes=0-%d", length-1))
	}
	body, received, header, err := b.client.GetObject(ctx, b.name, b.prefix+file.Name, options)
	if err != nil {
		return err
	}
	defer body.Close()
	if received.ETag != file.EntityTag {
		return backoff.Permanent(fmt.Errorf("the object has changed: its ETag is %s, but was listed as %s", received.ETag, file.EntityTag))
	}
	var byteCount int64
	defer func() {
		if err != nil {
			addProgress(-byteCount)
		}
	}()
	digest, hasMD5 := md5.New(), isMD5(file.EntityTag, header) //nolint:gosec // See the import.
	expected := findUntypedChecksum(file.EntityTag, header)
	checksum := expected.Type.Hasher() // nil without a checksum
	if composite := findCompositeChecksum(file.EntityTag, header); isWhole && composite.IsSet() {
		timer.Stop() // Each request for a part has its own timeout.
		if err := attempts.loadSizes(ctx, b, file); err != nil {
			return err
		} else if timer.Reset(idleTimeout); attempts.sizes != nil {
			expected, checksum = composite, newCompositeHash(composite.Type, attempts.sizes)
		}
	}
	var multipart *multipartDigest
	if isWhole && checksum == nil && header.Get("X-Amz-Checksum-Type") != "FULL_OBJECT" && isMultipartMD5(file.EntityTag, header) {
		timer.Stop()
		if err := attempts.loadSizes(ctx, b, file); err != nil {
			return err
		}
		timer.Reset(idleTimeout)
		multipart = newMultipartDigest(file, attempts.sizes)
	}
	decodeErr, err := copyDecoded(destination, io.TeeReader(body, writerFunc(func(data []byte) {
		timer.Reset(idleTimeout)
		if hasMD5 { // It costs more than any other step of an import.
			digest.Write(data)
		}
		if checksum != nil {
			checksum.Write(data)
		}
		if multipart != nil {
			multipart.addBytes(data)
		}
		byteCount += int64(len(data))
		addProgress(int64(len(data)))
	})), header, file.Size)
	switch actual := fmt.Sprintf("%x", digest.Sum(nil)); {
	case err != nil && byteCount == file.Size && !errors.As(err, new(*os.PathError)): // The library has compared a checksum.
		return fmt.Errorf("%w: %w", errCorrupt, err)
	case err != nil || !isWhole:
		return err
	case byteCount != file.Size:
		return fmt.Errorf("%w: it has %d bytes, expected %d", errCorrupt, byteCount, file.Size)
	case hasMD5 && !strings.EqualFold(actual, file.EntityTag):
		return fmt.Errorf("%w: it has the MD5 digest %s, expected %s", errCorrupt, actual, file.EntityTag)
	case checksum != nil && !bytes.Equal(checksum.Sum(nil), expected.Raw()):
		return fmt.Errorf("%w: it has the %s checksum %x, expected %x", errCorrupt, expected.Type, checksum.Sum(nil), expected.Raw())
	case multipart != nil && !attempts.acceptDownload(multipart):
		return fmt.Errorf("%w, or its ETag %s is no MD5 digest of its parts, so a second download must equal it", errCorrupt, file.EntityTag)
	case decodeErr != nil:
		return backoff.Permanent(fmt.Errorf("decode the Content-Encoding %q: %w", header.Get("Content-Encoding"), decodeErr))
	}
	return nil
}

// findUntypedChecksum returns a checksum of the whole object that the library ignores, because the
// response does not state its type. That of a multipart upload may be composite, except for CRC-64.
func findUntypedChecksum(entityTag string, header http.Header) minio.Checksum {
	if header.Get("X-Amz-Checksum-Type") != "" {
		return minio.Checksum{}
	}
	for _, algorithm := range []minio.ChecksumType{minio.ChecksumCRC64NVME, minio.ChecksumCRC32C, minio.ChecksumCRC32, minio.ChecksumSHA256, minio.ChecksumSHA1} {
		value := header.Get(algorithm.Key())
		isComposite := strings.Contains(value, "-") || strings.Contains(entityTag, "-") && algorithm != minio.ChecksumCRC64NVME
		if checksum := minio.NewChecksumString(algorithm, value); checksum.IsSet() && !isComposite {
			return checksum
		}
	}
	return minio.Checksum{}
}

// isMD5 is false for multipart uploads, and for encryption with KMS or with a customer's key.
func isMD5(entityTag string, header http.Header) bool {
	return md5Pattern.MatchString(entityTag) && !strings.HasPrefix(header.Get("X-Amz-Server-Side-Encryption"), "aws:") &&
		header.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm") == ""
}

type writerFunc func(data []byte)

func (w writerFunc) Write(data []byte) (int, error) {
	w(data)
	return len(data), nil
}
