package client

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	uploadsPath        = "/v1/uploads/"
	terminationTimeout = 3 * time.Second
)

var errStoring = errors.New("the gateway is storing the upload")

// ResumableOptions are the optional parameters of UploadResumable.
type ResumableOptions struct {
	UploadOptions
	// UploadURL continues an interrupted upload of the same bytes. It is ignored if that upload is
	// unknown, expired or finished, or has other options or another SHA-256.
	UploadURL string
	// OnCreate receives the URL with which a later call can continue this upload.
	OnCreate func(uploadURL string)
}

// resumableUpload is the client side of tus 1.0. A partial upload exists on one gateway only.
type resumableUpload struct {
	client  *Client
	id      string
	source  io.ReaderAt
	size    int64
	digest  string
	options ResumableOptions
	paths   map[string]string // by gateway
	// maxOffset is the highest offset that a gateway has confirmed.
	maxOffset int64
	hasSent   bool
}

// UploadResumable is Upload with the tus protocol: after an interruption it sends only the rest.
func (c *Client) UploadResumable(ctx context.Context, id string, source io.ReaderAt, size int64, options ResumableOptions) (*api.Video, error) {
	if err := video.ValidateID(id); err != nil {
		return nil, err
	}
	ctx = ensureIdempotencyKey(ctx)
	upload := &resumableUpload{client: c, id: id, source: source, size: size, options: options, paths: getWriteState(ctx).uploadPaths}
	if previous, err := url.Parse(options.UploadURL); err == nil {
		if index := slices.Index(c.config.Gateways, previous.Scheme+"://"+previous.Host); index >= 0 {
			upload.paths[c.config.Gateways[index]] = previous.Path
			c.gatewayIndex.Store(int32(index))
		}
	}
	record, err := sendAndCompare(ctx, source, size, func(declaredDigest string, record *api.Video) error {
		upload.digest = declaredDigest
		return c.retryWhileAdvancing(ctx, &upload.maxOffset, func(gateway string) error {
			// A second try on the same gateway keeps what it has received across a broken connection.
			err := upload.resume(ctx, gateway, record)
			if IsTransient(err) && !HasStatus(err, http.StatusServiceUnavailable) {
				err = upload.resume(ctx, gateway, record)
			}
			if err == nil {
				upload.terminateOthers(ctx, gateway)
			}
			return err
		})
	})
	if mayHaveCommittedWithoutReceipt(options.Precondition, err) {
		return c.findEarlierCommit(ctx, id, source, size, options.Precondition, err)
	}
	return record, err
}

// resume sends what gateway lacks and fetches the record.
func (u *resumableUpload) resume(ctx context.Context, gateway string, record *api.Video) error {
	offset, err := u.findOrCreate(ctx, gateway)
	if err != nil {
		return err
	}
	u.maxOffset = max(u.maxOffset, offset)
	if offset < u.size {
		u.hasSent = true
		body := io.TeeReader(io.NewSectionReader(u.source, offset, u.size-offset), &progressWriter{byteCount: offset, onProgress: u.options.OnProgress})
		header := http.Header{"Content-Type": {"application/offset+octet-stream"}, "Upload-Offset": {strconv.FormatInt(offset, 10)}}
		patch := request{method: http.MethodPatch, path: u.paths[gateway], header: header, body: body, size: u.size - offset, slowResponse: true}
		if _, err := u.sendTus(ctx, gateway, patch); isConcurrentChunk(err) {
			return &transientError{error: err}
		} else if err != nil {
			return err
		}
	}
	return u.client.sendAndDecode(ctx, gateway, request{method: http.MethodGet, path: u.paths[gateway]}, record)
}

// terminateOthers frees the spools of the gateways that have not stored the video. After a failure, their uploads expire.
func (u *resumableUpload) terminateOthers(ctx context.Context, storingGateway string) {
	ctx, cancel := context.WithTimeout(ctx, terminationTimeout)
	defer cancel()
	var group sync.WaitGroup
	for gateway, path := range u.paths {
		if gateway != storingGateway {
			group.Go(func() {
				_, _ = u.sendTus(ctx, gateway, request{method: http.MethodDelete, path: path, header: http.Header{}, hasNoEffect: true})
			})
		}
	}
	group.Wait()
}

// isConcurrentChunk reports whether another request has advanced the offset or interrupted this one.
// On HTTP/1.1, a chunk that the client has aborted can still do either.
func isConcurrentChunk(err error) bool {
	return HasStatus(err, http.StatusConflict) && !IsOutcomeUnknown(err)
}

// waitForOffset repeats HEAD while the gateway stores the upload, which keeps it doing so. The gateway delays each response.
func (u *resumableUpload) waitForOffset(ctx context.Context, gateway, path string) (http.Header, error) {
	for {
		header, err := u.sendTus(ctx, gateway, request{method: http.MethodHead, path: path, header: http.Header{}})
		if !errors.Is(err, errStoring) {
			return header, err
		}
		u.hasSent = true
	}
}

// findOrCreate returns the offset at which the upload continues on gateway.
func (u *resumableUpload) findOrCreate(ctx context.Context, gateway string) (int64, error) {
	if path := u.paths[gateway]; path != "" {
		header, err := u.waitForOffset(ctx, gateway, path)
		if err == nil {
			offset, err := strconv.ParseInt(header.Get("Upload-Offset"), 10, 64)
			// The video of an upload that an earlier call finished may have been replaced since.
			isStale := offset == u.size && !u.hasSent
			hasSameOptions := slices.Equal(slices.Sorted(strings.SplitSeq(header.Get("Upload-Metadata"), ",")), u.encodeMetadata())
			if err == nil && offset >= 0 && !isStale && hasSameOptions && header.Get("Upload-Length") == strconv.FormatInt(u.size, 10) {
				return offset, nil
			}
		} else if !HasStatus(err, http.StatusNotFound) {
			return 0, err
		}
	}
	header, err := u.sendTus(ctx, gateway, request{method: http.MethodPost, path: uploadsPath,
		header: http.Header{"Upload-Length": {strconv.FormatInt(u.size, 10)}, "Upload-Metadata": {strings.Join(u.encodeMetadata(), ",")}}})
	if err != nil {
		return 0, err
	}
	location, err := url.Parse(header.Get("Location"))
	if err != nil || location.Path == "" {
		return 0, fmt.Errorf("%s created an upload with the invalid Location %q", gateway, header.Get("Location"))
	}
	u.paths[gateway] = location.Path
	if u.options.OnCreate != nil {
		u.options.OnCreate(gateway + location.Path)
	}
	return 0, nil
}

// encodeMetadata returns the sorted pairs of Upload-Metadata.
func (u *resumableUpload) encodeMetadata() (pairs []string) {
	conditions := u.options.Precondition.formatHeader()
	metadata := map[string]string{
		"id": u.id, "entry": u.options.EntryPath, "repr_digest": u.digest, "public": strings.Join(u.options.PublicPatterns, "\n"),
		"if_match": conditions.Get("If-Match"), "if_none_match": conditions.Get("If-None-Match"), "if_not_deleted": conditions.Get(api.IfNotDeletedHeader),
		"source_name": video.SelectSourceName(u.id, u.options.SourceName), "if_public_revision": conditions.Get(api.IfPublicRevisionHeader),
	}
	maps.Copy(metadata, formatPeriodFields(u.options.Period))
	if u.options.SegmentBytes != 0 {
		metadata["segment_bytes"] = strconv.Itoa(u.options.SegmentBytes)
	}
	for key, value := range metadata {
		if value != "" {
			pairs = append(pairs, key+" "+base64.StdEncoding.EncodeToString([]byte(value)))
		}
	}
	slices.Sort(pairs)
	return pairs
}

func (u *resumableUpload) sendTus(ctx context.Context, gateway string, call request) (http.Header, error) {
	call.header.Set("Tus-Resumable", "1.0.0")
	response, err := u.client.send(ctx, gateway, call)
	if err != nil {
		return nil, err
	}
	return response.Header, response.Body.Close()
}
