package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/digest"
)

// ErrVersionChanged means that a video was replaced during its download.
var ErrVersionChanged = errors.New("the video was replaced during the download")

// DownloadOptions are the optional parameters of Download.
type DownloadOptions struct {
	// Prefix supplies the bytes that an interrupted download has already written. They are
	// included in the checksum, and only the rest is written.
	Prefix io.Reader
	// OnProgress receives the number of bytes that the caller has, including Prefix.
	OnProgress func(byteCount int64)
}

// Download writes the uploaded bytes of the version that record describes, continuing on another
// gateway after a failure. The output is valid only if the error is nil: the SHA-256 is checked last.
func (c *Client) Download(ctx context.Context, record *api.Video, output io.Writer, options DownloadOptions) error {
	path, err := formatVideoPath(record.ID, "/source")
	if err != nil {
		return err
	}
	state, progress := sha256.New(), &progressWriter{onProgress: options.OnProgress}
	if options.Prefix != nil {
		if _, err := digest.Copy(ctx, progress, state, options.Prefix); err != nil {
			return fmt.Errorf("read the downloaded prefix: %w", err)
		}
	}
	err = c.retryWhileAdvancing(ctx, &progress.byteCount, func(gateway string) error {
		if progress.byteCount >= record.Size {
			return nil
		}
		header := http.Header{"If-Match": {`"` + record.Version + `"`}, "Range": {fmt.Sprintf("bytes=%d-", progress.byteCount)}}
		response, err := c.send(ctx, gateway, request{method: http.MethodGet, path: path, header: header})
		if HasStatus(err, http.StatusPreconditionFailed) {
			return fmt.Errorf("download version %s of %s: %w", record.Version, record.ID, ErrVersionChanged)
		}
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if progress.byteCount > 0 && response.StatusCode != http.StatusPartialContent {
			return fmt.Errorf("%s answered a Range request with status %d, expected 206", gateway, response.StatusCode)
		}
		_, err = digest.Copy(ctx, io.MultiWriter(output, progress), state, response.Body)
		return err
	})
	if err != nil {
		return err
	}
	return compareDigest(record, state.Sum(nil))
}
