package s3bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
)

// ErrNoSuchKey means that the bucket exists, but lacks the object.
var ErrNoSuchKey = errors.New("no such key")

// PutObject stores content under name. The server checks the MD5 digest of each part.
func (b *Bucket) PutObject(ctx context.Context, name string, content *io.SectionReader, contentType string) error {
	if content.Size() > PartBytes {
		return b.putParts(ctx, name, content, minio.PutObjectOptions{ContentType: contentType})
	}
	_, err := retryWithTimeout(ctx, b, "store "+b.FormatURL(name), content.Size(), func(ctx context.Context) (minio.UploadInfo, error) {
		options := minio.PutObjectOptions{ContentType: contentType, SendContentMd5: true, DisableContentSha256: true, DisableMultipart: true}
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
	_, err := retryWithTimeout(ctx, b, "delete "+b.FormatURL(name), 0, func(ctx context.Context) (any, error) {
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

// ReadObject passes the body of an object to consume. It returns ErrNoSuchKey for an absent one.
func (b *Bucket) ReadObject(ctx context.Context, name string, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.Close()
	failures := make(chan error, 1)
	go func() {
		err := b.copyResuming(ctx, name, writer)
		failures <- err
		writer.CloseWithError(err)
	}()
	err := consume(reader)
	select {
	case failure := <-failures:
		return cmp.Or(failure, err)
	default: // consume has not read to the end.
		return err
	}
}

// copyResuming continues a failed transfer at its offset. Each attempt that makes progress renews the retry timeout.
func (b *Bucket) copyResuming(ctx context.Context, name string, output io.Writer) error {
	var offset int64
	var entityTag string
	sendRequest := func() (isComplete bool, _ error) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
		defer timer.Stop()
		var options minio.GetObjectOptions
		if offset > 0 {
			options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		}
		body, received, header, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
		if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return false, backoff.Permanent(ErrNoSuchKey)
		} else if err != nil {
			return false, err
		}
		defer body.Close()
		if offset > 0 && (received.ETag != entityTag || header.Get("Content-Range") == "") {
			return false, backoff.Permanent(fmt.Errorf("it cannot be continued at byte %d: the object has changed, or the server ignores ranges", offset))
		}
		byteCount, err := io.Copy(output, io.TeeReader(body, writerFunc(func([]byte) { timer.Reset(idleTimeout) })))
		if offset, entityTag = offset+byteCount, received.ETag; byteCount > 0 && !errors.Is(err, io.ErrClosedPipe) {
			return err == nil, nil
		}
		return err == nil, err
	}
	for {
		if isComplete, err := retryRequest(ctx, b, "download "+b.FormatURL(name), sendRequest); isComplete || err != nil {
			return err
		}
	}
}
