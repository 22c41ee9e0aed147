package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/digest"
)

// ErrChecksumMismatch means that transferred bytes differ from the original. Such an upload is not stored.
var ErrChecksumMismatch = errors.New("SHA-256 mismatch")

// UploadOptions are the optional parameters of an upload.
type UploadOptions struct {
	// SegmentBytes, if positive, stores a synthetic video: opaque bytes cut into segments of this size.
	SegmentBytes int
	// Precondition is checked in the transaction that commits the upload.
	Precondition Precondition
	// PublicPatterns (api.PublicPatterns) select unreferenced files of a package that viewers may fetch.
	PublicPatterns []string
	// SourceName is the file name or relative path from which the ID was derived. If the ID ends with
	// its hash, it is stored so that SearchVideos finds its words. Otherwise it is ignored.
	SourceName string
	// EntryPath names the playlist or MPD to serve, in an archive that has several titles.
	EntryPath string
	// Period's bounds replace the video's in the transaction that commits the upload. A zero bound keeps the video's.
	Period api.Period
	// OnProgress receives the number of bytes sent. It decreases when an attempt is repeated.
	OnProgress func(sentBytes int64)
}

// Upload stores source as the video id, replacing an earlier version, and returns once it is
// durable. A failed attempt is repeated from the start; see also UploadResumable.
func (c *Client) Upload(ctx context.Context, id string, source io.ReaderAt, size int64, options UploadOptions) (*api.Video, error) {
	ctx = ensureIdempotencyKey(ctx)
	record, err := sendAndCompare(ctx, source, size, func(declaredDigest string, record *api.Video) error {
		return c.retry(ctx, c.config.RetryTimeout, func(gateway string) error {
			return c.putVideo(ctx, gateway, id, request{header: http.Header{api.DigestHeader: {declaredDigest}}, body: io.NewSectionReader(source, 0, size), size: size}, nil, options, record)
		})
	})
	if mayHaveCommittedWithoutReceipt(options.Precondition, err) {
		return c.findEarlierCommit(ctx, id, source, size, options.Precondition, err)
	}
	return record, err
}

// mayHaveCommittedWithoutReceipt reports whether a conditional upload may have been refused because of its own earlier attempt.
func mayHaveCommittedWithoutReceipt(precondition Precondition, err error) bool {
	return precondition != Precondition{} && IsOutcomeUnknown(err)
}

// findEarlierCommit returns the record of an attempt whose response was lost, which has made its
// repetition fail the precondition. If the video is not the result of this upload, it returns refusal.
func (c *Client) findEarlierCommit(ctx context.Context, id string, source io.ReaderAt, size int64, precondition Precondition, refusal error) (*api.Video, error) {
	record, err := c.FindIdentical(ctx, id, source, size)
	if record == nil {
		return nil, cmp.Or(err, refusal)
	}
	if err := c.ConfirmVideo(ctx, record); err != nil {
		return nil, err
	} else if precondition.IfVersion == "" {
		return record, nil
	}
	list, err := c.ListVersions(ctx, id)
	if err != nil || len(list.Versions) < 2 || list.Versions[1].Version != precondition.IfVersion {
		return nil, cmp.Or(err, refusal)
	}
	record.Replaced = &list.Versions[1]
	return record, nil
}

// sendAndCompare hashes source, and calls send to upload it and fill in the record, which must have that hash.
func sendAndCompare(ctx context.Context, source io.ReaderAt, size int64, send func(declaredDigest string, record *api.Video) error) (*api.Video, error) {
	sum, err := digest.Compute(ctx, source, size)
	if err != nil {
		return nil, err
	}
	var record api.Video
	if err := send(api.FormatDigest(sum[:]), &record); err != nil {
		return nil, err
	}
	return &record, compareDigest(&record, sum[:])
}

// UploadStream is Upload for a source of unknown size that can be read once, so only attempts
// that fail before the first byte are repeated.
func (c *Client) UploadStream(ctx context.Context, id string, source io.Reader, options UploadOptions) (*api.Video, error) {
	ctx = ensureIdempotencyKey(ctx) // A proxy that buffers the body may repeat the request.
	tracked := &singleUseReader{ctx: ctx, source: source, sum: make(chan []byte, 1), trailer: http.Header{api.DigestHeader: nil}}
	tracked.output, tracked.input = io.Pipe()
	defer tracked.output.Close()
	defer context.AfterFunc(ctx, func() { tracked.input.CloseWithError(context.Cause(ctx)) })()
	var record api.Video
	err := c.retry(ctx, c.config.RetryTimeout, func(gateway string) error {
		// A proxy may drop a trailer, but a gateway of v0.8.0 refuses the suffix.
		err := c.putVideo(ctx, gateway, id, request{header: http.Header{}, body: tracked, size: -1, needsOwnConnection: true}, &tracked.suffix, options, &record)
		if HasStatus(err, http.StatusBadRequest) && strings.Contains(err.Error(), strconv.Quote(api.DigestSuffix)) && !tracked.used.Load() {
			err = c.putVideo(ctx, gateway, id, request{header: http.Header{}, trailer: tracked.trailer, body: tracked, size: -1}, nil, options, &record)
		}
		var transient *transientError
		if tracked.used.Load() && errors.As(err, &transient) {
			return transient.error
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	select {
	case sum := <-tracked.sum:
		return &record, compareDigest(&record, sum)
	default:
		return &record, fmt.Errorf("%w: video %s was acknowledged before the end of its source", ErrChecksumMismatch, id)
	}
}

// putVideo sends digestSuffix, unless that is nil, after the body of call.
func (c *Client) putVideo(ctx context.Context, gateway, id string, call request, digestSuffix io.Reader, options UploadOptions, record *api.Video) error {
	path, err := formatVideoPath(id, "")
	if err != nil {
		return err
	}
	query := url.Values{"public": options.PublicPatterns}
	if name := video.SelectSourceName(id, options.SourceName); name != "" {
		query.Set("source_name", name)
	}
	if options.EntryPath != "" {
		query.Set("entry", options.EntryPath)
	}
	for name, bound := range formatPeriodFields(options.Period) {
		query.Set(name, bound)
	}
	if options.SegmentBytes != 0 {
		query.Set("segment_bytes", strconv.Itoa(options.SegmentBytes))
	}
	call.body = io.TeeReader(call.body, &progressWriter{onProgress: options.OnProgress})
	if digestSuffix != nil {
		call.header.Set(api.DigestHeader, api.DigestSuffix)
		call.body = io.MultiReader(call.body, digestSuffix)
	}
	call.method, call.path, call.slowResponse = http.MethodPut, strings.TrimSuffix(path+"?"+query.Encode(), "?"), true
	maps.Copy(call.header, options.Precondition.formatHeader())
	return c.sendAndDecode(ctx, gateway, call, record)
}

// FindIdentical returns the record of id if it has the content of source, and otherwise nil. It reads
// source only when the sizes are equal. Call ConfirmVideo before you omit an upload because of it.
func (c *Client) FindIdentical(ctx context.Context, id string, source io.ReaderAt, size int64) (*api.Video, error) {
	record, err := c.GetVideo(ctx, id)
	if HasStatus(err, http.StatusNotFound) || (err == nil && record.Size != size) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	sum, err := digest.Compute(ctx, source, size)
	if err != nil || hex.EncodeToString(sum[:]) != record.SHA256 {
		return nil, err
	}
	return record, nil
}

func compareDigest(record *api.Video, sum []byte) error {
	if actual := hex.EncodeToString(sum); actual != record.SHA256 {
		return fmt.Errorf("%w: video %s is stored with %s, the local bytes have %s", ErrChecksumMismatch, record.ID, record.SHA256, actual)
	}
	return nil
}
