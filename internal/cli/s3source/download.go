package s3source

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

var md5Pattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// DownloadFile stores the decoded content of file at localPath. It repeats a failed transfer from its
// start, so that the checksums cover all of it.
func (b *Bucket) DownloadFile(ctx context.Context, file discovery.File, localPath string, addProgress func(byteCount int64)) error {
	_, err := retryRequest(ctx, b, "download "+b.FormatURL(file.Name), func() (any, error) {
		output, err := os.OpenFile(localPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return nil, err
		}
		return nil, cmp.Or(b.copyObject(ctx, file, file.Size, output, addProgress), output.Close())
	})
	return err
}

// ReadStart implements discovery.Source.
func (b *Bucket) ReadStart(ctx context.Context, file discovery.File, maxBytes int64) ([]byte, error) {
	return retryRequest(ctx, b, "download "+b.FormatURL(file.Name), func() ([]byte, error) {
		var content bytes.Buffer
		err := b.copyObject(ctx, file, min(file.Size, maxBytes), writerFunc(func(data []byte) {
			content.Write(data[:min(len(data), int(maxBytes)-content.Len())])
		}), func(int64) {})
		return content.Bytes(), err
	})
}

// copyObject decodes the first length stored bytes of file. It verifies the checksums of a whole object.
func (b *Bucket) copyObject(ctx context.Context, file discovery.File, length int64, destination io.Writer, addProgress func(int64)) (err error) {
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
	digest := md5.New() //nolint:gosec // See the import.
	decodeErr, err := copyDecoded(destination, io.TeeReader(body, writerFunc(func(data []byte) {
		timer.Reset(idleTimeout)
		digest.Write(data)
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
	case isMD5(file.EntityTag, header) && actual != file.EntityTag:
		return fmt.Errorf("%w: it has the MD5 digest %s, expected %s", errCorrupt, actual, file.EntityTag)
	case decodeErr != nil:
		return backoff.Permanent(fmt.Errorf("decode the Content-Encoding %q: %w", header.Get("Content-Encoding"), decodeErr))
	}
	return nil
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
