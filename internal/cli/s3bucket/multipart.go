package s3bucket

import (
	"context"
	"crypto/md5" //nolint:gosec // S3 defines Content-MD5.
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// PartBytes is the size beyond which an object is stored in parts.
const PartBytes = 16 << 20

// ErrUploadsUnlisted means that the server or the credentials do not allow ListMultipartUploads.
var ErrUploadsUnlisted = errors.New("the incomplete multipart uploads cannot be listed")

// putParts repeats each request by itself, which the library does not.
func (b *Bucket) putParts(ctx context.Context, name string, content *io.SectionReader, options minio.PutObjectOptions) (err error) {
	key, description := b.prefix+name, "store "+b.FormatURL(name)
	partCount, partBytes, _, err := minio.OptimalPartInfo(content.Size(), 0)
	if err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	uploadID, err := retryWithTimeout(ctx, b, description, 0, func(ctx context.Context) (string, error) {
		return b.client.NewMultipartUpload(ctx, b.name, key, options)
	})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil { // AbortUploads removes what this leaves.
			_ = b.abortUpload(ctx, name, uploadID)
		}
	}()
	parts := make([]minio.CompletePart, partCount)
	for index := range parts {
		offset := int64(index) * partBytes
		size, digest := min(partBytes, content.Size()-offset), md5.New() //nolint:gosec // See the import.
		if _, err := io.Copy(digest, io.NewSectionReader(content, offset, size)); err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
		partOptions := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(digest.Sum(nil)), DisableContentSha256: true}
		part, err := retryWithTimeout(ctx, b, description, size, func(ctx context.Context) (minio.ObjectPart, error) {
			return b.client.PutObjectPart(ctx, b.name, key, uploadID, index+1, io.NewSectionReader(content, offset, size), size, partOptions)
		})
		if err != nil {
			return err
		}
		parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: part.ETag}
	}
	_, err = retryWithTimeout(ctx, b, description, content.Size(), func(ctx context.Context) (minio.UploadInfo, error) {
		return b.client.CompleteMultipartUpload(ctx, b.name, key, uploadID, parts, minio.PutObjectOptions{})
	})
	return err
}

func (b *Bucket) abortUpload(ctx context.Context, name, uploadID string) error {
	_, err := retryWithTimeout(ctx, b, "abort an upload of "+b.FormatURL(name), 0, func(ctx context.Context) (any, error) {
		if err := b.client.AbortMultipartUpload(ctx, b.name, b.prefix+name, uploadID); minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
			return nil, err
		}
		return nil, nil
	})
	return err
}

// AbortUploads removes the parts of the incomplete uploads whose names begin with prefix. No listing of objects shows them.
func (b *Bucket) AbortUploads(ctx context.Context, prefix string) error {
	for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
		previous := page
		var err error
		page, err = retryWithTimeout(ctx, b, "list the uploads of "+b.FormatURL(prefix), 0, func(ctx context.Context) (minio.ListMultipartUploadsResult, error) {
			return b.client.ListMultipartUploads(ctx, b.name, b.prefix+prefix, previous.NextKeyMarker, previous.NextUploadIDMarker, "", 0)
		})
		if response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode == http.StatusForbidden || response.StatusCode == http.StatusNotImplemented {
			return fmt.Errorf("%w: %w", ErrUploadsUnlisted, err)
		} else if err != nil && response.Code != minio.NoSuchUpload {
			return err
		}
		for _, upload := range page.Uploads {
			if err := b.abortUpload(ctx, strings.TrimPrefix(upload.Key, b.prefix), upload.UploadID); err != nil {
				return err
			}
		}
	}
	return nil
}
