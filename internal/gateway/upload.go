package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/platform/digest"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	maxUploadCount = 512
	// A body of at most spoolChunkBytes is kept in memory.
	spoolChunkBytes = 256 << 10
	bodyIdleTimeout = time.Minute
)

func (g *gateway) putVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	upload, err := g.parseUploadRequest(request, id, precondition)
	if err != nil {
		return err
	}
	upload.EntryPath = request.URL.Query().Get("entry")
	if request.ContentLength > int64(g.config.MaxUploadBytes) {
		return g.newTooLargeProblem()
	}
	if !g.uploadSlots.TryAcquire(1) {
		return newUploadLimitProblem()
	}
	defer g.uploadSlots.Release(1)

	record, err := g.receiveUnverifiedBody(writer, request, func(source io.ReaderAt, size int64, expected ingest.ExpectedDigest) (*api.Video, error) {
		upload.Digest = expected
		record, err := g.ingest(request.Context(), upload, source, size)
		if err != nil && isRecordedRefusal(toProblem(err)) {
			err = cmp.Or(setSourceDigest(request.Context(), source, size), err)
		}
		return record, err
	})
	if err != nil {
		return err
	}
	writer.Header().Set("Location", "/v1/videos/"+id)
	return writeRecord(writer, http.StatusCreated, record)
}

type storeFunc func(source io.ReaderAt, size int64) (*api.Video, error)

// receiveBody calls store unless the body differs from its declared digest.
func (g *gateway) receiveBody(writer http.ResponseWriter, request *http.Request, store storeFunc) (*api.Video, error) {
	return g.receiveUnverifiedBody(writer, request, func(source io.ReaderAt, size int64, expected ingest.ExpectedDigest) (*api.Video, error) {
		if expected != nil {
			actual, err := digest.Compute(request.Context(), source, size)
			if err := cmp.Or(err, expected.Check(actual)); err != nil {
				return nil, err
			}
		}
		return store(source, size)
	})
}

// parseBodyDigest includes the trailer of a body without a length, so it must not run while such a body is being read.
func parseBodyDigest(request *http.Request) (ingest.ExpectedDigest, *api.Problem) {
	var values []string
	for _, name := range []string{api.DigestHeader, "Content-Digest"} {
		if values = append(values, request.Header[name]...); request.ContentLength < 0 {
			values = append(values, request.Trailer[name]...)
		}
	}
	return ingest.ParseDigest(values...)
}

// receiveUnverifiedBody leaves the check of the digest to store, which may start before the body has ended.
func (g *gateway) receiveUnverifiedBody(writer http.ResponseWriter, request *http.Request, store func(io.ReaderAt, int64, ingest.ExpectedDigest) (*api.Video, error)) (*api.Video, error) {
	if _, problem := parseBodyDigest(request); problem != nil {
		return nil, problem
	}
	receive := g.receiveToFile
	if request.ContentLength >= 0 && request.ContentLength <= spoolChunkBytes {
		receive = g.receiveToMemory
	}
	record, err := receive(writer, request, func(source io.ReaderAt, size int64) (*api.Video, error) {
		expected, problem := parseBodyDigest(request)
		if problem != nil {
			return nil, problem
		}
		return store(source, size, expected)
	})
	if problem, found := errors.AsType[*api.Problem](err); found && problem.Status == http.StatusRequestTimeout {
		// Without a deadline, net/http would wait for the rest of a short body before it responds.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
	}
	return record, err
}

func (g *gateway) receiveToMemory(writer http.ResponseWriter, request *http.Request, store storeFunc) (*api.Video, error) {
	data := make([]byte, request.ContentLength)
	_, err := io.ReadFull(idleTimeoutReader{writer, request.Body}, data)
	if clearReadDeadline(writer); err != nil {
		return nil, g.describeSpoolError(err)
	}
	return store(bytes.NewReader(data), request.ContentLength)
}

func (g *gateway) receiveToFile(writer http.ResponseWriter, request *http.Request, store storeFunc) (record *api.Video, err error) {
	if err := g.config.SpoolDir.CheckSpace(request.ContentLength); err != nil {
		return nil, g.describeSpoolError(err)
	}
	file, err := g.config.SpoolDir.CreateFile()
	if err != nil {
		return nil, g.describeSpoolError(err)
	}
	// Freeing the file's pages takes about 0.1 s/GB, which the response need not wait for.
	defer func() { go file.Close() }()
	body := idleTimeoutReader{writer, http.MaxBytesReader(writer, request.Body, int64(g.config.MaxUploadBytes))}
	transfer := spool.Start(file, 0, body, func() { clearReadDeadline(writer) })
	transfer.Consume(request.ContentLength, func(size int64) { record, err = store(transfer, size) })
	if _, receiveErr := transfer.Wait(); receiveErr != nil && record == nil {
		return nil, g.describeSpoolError(receiveErr)
	}
	return record, err
}

func (g *gateway) describeSpoolError(err error) error {
	if _, found := errors.AsType[*http.MaxBytesError](err); found {
		return g.newTooLargeProblem()
	}
	if _, found := errors.AsType[*fs.PathError](err); found || spool.IsFull(err) {
		g.node.Logger.Warn("cannot spool an upload", "error", err)
		g.refusals.recordRefusal(control.RefusalSpool, 0)
		return api.NewProblem(http.StatusServiceUnavailable, "cannot spool the upload: %s", err)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return api.NewProblem(http.StatusRequestTimeout, "no part of the request body has arrived for %s, or it arrives at under 1.1 kbit/s", bodyIdleTimeout)
	}
	return describeBodyError("the request body is incomplete", err)
}

func newUploadLimitProblem() error {
	return api.NewProblem(http.StatusServiceUnavailable, "this gateway is at its limit of %d concurrent uploads", maxUploadCount)
}

func (g *gateway) newTooLargeProblem() error {
	return api.NewProblem(http.StatusRequestEntityTooLarge, "the upload exceeds the size limit of %d bytes (--max-upload-bytes)", g.config.MaxUploadBytes)
}

// ingest stores a spooled source. Its errors are problems.
func (g *gateway) ingest(ctx context.Context, upload ingest.Request, source io.ReaderAt, size int64) (*api.Video, error) {
	return g.ingestAsset(ctx, upload, source, size, func(source io.ReaderAt) (*media.Asset, error) { return openAsset(source, size, upload) })
}

func (g *gateway) ingestAsset(ctx context.Context, upload ingest.Request, source io.ReaderAt, size int64, open func(io.ReaderAt) (*media.Asset, error)) (*api.Video, error) {
	if err := g.waitForRegistry(ctx); err != nil {
		return nil, err
	}
	result, err := g.uploader.Upload(ctx, upload, source, size, func(source io.ReaderAt) (*media.Asset, error) {
		asset, err := open(source)
		if err == nil {
			err = asset.CompleteTemplate()
		}
		return asset, err
	})
	g.refusals.recordResult(ctx, size, err)
	if err != nil {
		return nil, toProblem(err)
	}
	g.metrics.uploads.Inc()
	g.metrics.uploadedBytes.Add(float64(size))
	description := g.describeVideo(&video.Placement{Record: result.Record})
	description.Replaced = describeVersion(result.Replaced)
	playback.AddManifestFields(description, result.Manifest)
	if result.Manifest.Package != nil {
		g.updateFileWarnings(ctx, description)
	}
	return description, nil
}

func openAsset(source io.ReaderAt, size int64, upload ingest.Request) (*media.Asset, error) {
	switch {
	case upload.EntryPath != "" && upload.SegmentBytes > 0:
		return nil, api.NewProblem(http.StatusBadRequest, "entry selects a playlist of a package, so it cannot be combined with segment_bytes")
	case upload.SegmentBytes > 0:
		return media.OpenSynthetic(source, size, int64(upload.SegmentBytes))
	}
	return media.OpenWithEntry(source, size, upload.EntryPath)
}

type idleTimeoutReader struct {
	writer http.ResponseWriter
	body   io.Reader
}

func (r idleTimeoutReader) Read(destination []byte) (int, error) {
	extendReadDeadline(r.writer)
	return r.body.Read(destination)
}

func extendReadDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyIdleTimeout))
}

// clearReadDeadline must follow the body: net/http cancels a request whose read deadline passes.
func clearReadDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
}
