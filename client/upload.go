package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"

	"github.com/sovira/vodstore/api"
)

// ErrChecksumMismatch means that transferred bytes differ from those that the record describes.
var ErrChecksumMismatch = errors.New("SHA-256 mismatch")

// UploadOptions are the optional parameters of an upload.
type UploadOptions struct {
	// SegmentBytes, if positive, stores a synthetic video: opaque bytes cut into segments of this size.
	SegmentBytes int
	// OnProgress receives the number of bytes sent. It decreases when an attempt is repeated.
	OnProgress func(sentBytes int64)
}

// Upload stores source as the video id, replacing an earlier version, and returns once it is
// durable. A failed attempt is repeated from the start; see also UploadResumable.
func (c *Client) Upload(ctx context.Context, id string, source io.ReaderAt, size int64, options UploadOptions) (record *api.Video, err error) {
	err = c.retry(ctx, c.config.RetryTimeout, func(gateway string) (err error) {
		record, err = c.putVideo(ctx, gateway, id, io.NewSectionReader(source, 0, size), size, options)
		return err
	})
	return record, err
}

// UploadStream is Upload for a source of unknown size that can be read once, so only attempts
// that fail before the first byte are repeated.
func (c *Client) UploadStream(ctx context.Context, id string, source io.Reader, options UploadOptions) (record *api.Video, err error) {
	tracked := &singleUseReader{source: source}
	tracked.output, tracked.input = io.Pipe()
	defer tracked.output.Close()
	defer context.AfterFunc(ctx, func() { tracked.input.CloseWithError(context.Cause(ctx)) })()
	err = c.retry(ctx, c.config.RetryTimeout, func(gateway string) (err error) {
		record, err = c.putVideo(ctx, gateway, id, tracked, -1, options)
		var transient *transientError
		if tracked.used.Load() && errors.As(err, &transient) {
			return transient.error
		}
		return err
	})
	return record, err
}

func (c *Client) putVideo(ctx context.Context, gateway, id string, source io.Reader, size int64, options UploadOptions) (*api.Video, error) {
	path, err := formatVideoPath(id, "")
	if err != nil {
		return nil, err
	}
	if options.SegmentBytes != 0 {
		path += "?segment_bytes=" + strconv.Itoa(options.SegmentBytes)
	}
	digest := &lockedHash{Hash: sha256.New()}
	body := io.TeeReader(source, io.MultiWriter(digest, &progressWriter{onProgress: options.OnProgress}))
	var record api.Video
	if err := c.sendAndDecode(ctx, gateway, request{method: http.MethodPut, path: path, body: body, size: size, slowResponse: true}, &record); err != nil {
		return nil, err
	}
	return &record, compareDigest(&record, digest)
}

// FindIdentical returns the record of id if it has the content of source, and otherwise nil. It reads
// source only when the sizes are equal.
func (c *Client) FindIdentical(ctx context.Context, id string, source io.ReaderAt, size int64) (*api.Video, error) {
	record, err := c.GetVideo(ctx, id)
	if HasStatus(err, http.StatusNotFound) || (err == nil && record.Size != size) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	digest, err := hashSource(ctx, source, size)
	if err != nil || hex.EncodeToString(digest.Sum(nil)) != record.SHA256 {
		return nil, err
	}
	return record, nil
}

func hashSource(ctx context.Context, source io.ReaderAt, size int64) (hash.Hash, error) {
	digest, buffer := sha256.New(), make([]byte, 256<<10)
	const stepBytes = 64 << 20
	for offset := int64(0); offset < size && ctx.Err() == nil; offset += stepBytes {
		if _, err := io.CopyBuffer(digest, io.NewSectionReader(source, offset, min(stepBytes, size-offset)), buffer); err != nil {
			return nil, err
		}
	}
	return digest, context.Cause(ctx)
}

func compareDigest(record *api.Video, digest hash.Hash) error {
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != record.SHA256 {
		return fmt.Errorf("%w: video %s is stored with %s, the local bytes have %s", ErrChecksumMismatch, record.ID, record.SHA256, actual)
	}
	return nil
}
