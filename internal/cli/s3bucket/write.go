package s3bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

// ErrNoSuchKey means that the bucket exists, but lacks the object.
var ErrNoSuchKey = errors.New("no such key")

// minUploadBytesPerSecond bounds the duration of an attempt to store an object.
const minUploadBytesPerSecond = 32 << 10

// PutObject stores content under name. The server checks the MD5 digest of each part.
func (b *Bucket) PutObject(ctx context.Context, name string, content *io.SectionReader, contentType string) error {
	_, err := retryRequest(ctx, b, "store "+b.FormatURL(name), func() (minio.UploadInfo, error) {
		ctx, cancel := context.WithTimeout(ctx, idleTimeout+time.Duration(content.Size()/minUploadBytesPerSecond)*time.Second)
		defer cancel()
		options := minio.PutObjectOptions{ContentType: contentType, SendContentMd5: true, DisableContentSha256: true}
		return b.client.Client.PutObject(ctx, b.name, b.prefix+name, io.NewSectionReader(content, 0, content.Size()), content.Size(), options)
	})
	return err
}

// PutBytes is PutObject for content in memory.
func (b *Bucket) PutBytes(ctx context.Context, name string, content []byte, contentType string) error {
	return b.PutObject(ctx, name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), contentType)
}

// RemoveObject also succeeds for an absent object.
func (b *Bucket) RemoveObject(ctx context.Context, name string) error {
	_, err := retryRequest(ctx, b, "delete "+b.FormatURL(name), func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, idleTimeout)
		defer cancel()
		return nil, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
	})
	return err
}

// RemoveDirectory removes every object whose name begins with directory, which ends with a slash.
func (b *Bucket) RemoveDirectory(ctx context.Context, directory string) error {
	for file, err := range b.ListFiles(ctx, directory, true) {
		if err == nil {
			err = b.RemoveObject(ctx, file.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadObject passes the body of an object to consume, which may be called again after a failure. It returns ErrNoSuchKey for an absent one.
func (b *Bucket) ReadObject(ctx context.Context, name string, consume func(io.Reader) error) error {
	isAbsent, err := retryRequest(ctx, b, "download "+b.FormatURL(name), func() (bool, error) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
		defer timer.Stop()
		body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return true, nil
		} else if err != nil {
			return false, err
		}
		defer body.Close()
		return false, consume(io.TeeReader(body, writerFunc(func([]byte) { timer.Reset(idleTimeout) })))
	})
	if isAbsent {
		return fmt.Errorf("%s: %w", b.FormatURL(name), ErrNoSuchKey)
	}
	return err
}
