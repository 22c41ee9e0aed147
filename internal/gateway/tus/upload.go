package tus

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"

	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/spool"
)

// upload exists for one request.
type upload struct {
	tusd.Upload
	store *store
	// ingestErr is the outcome that FinishUpload reports.
	ingestErr error
	// repeatedBytes are stored after the offset of the request's chunk.
	repeatedBytes int64
}

// GetInfo makes tusd accept the offset of a chunk that repeats stored bytes.
func (u *upload) GetInfo(ctx context.Context) (tusd.FileInfo, error) {
	info, err := u.Upload.GetInfo(ctx)
	info.Offset -= u.repeatedBytes
	return info, err
}

// WriteChunk receives a request body. If that completes the upload, it also ingests it. It returns
// once the video or the received bytes are durable.
func (u *upload) WriteChunk(ctx context.Context, offset int64, body io.Reader) (int64, error) {
	current := ctx.Value(exchangeKey{}).(exchange)
	info, err := u.GetInfo(ctx)
	if err != nil {
		return 0, err
	}
	if problem := checkRepeatedConditions(current.request.Header, info.MetaData); problem != nil {
		return 0, convertProblem(problem)
	}
	defer u.store.preventRemoval(info.ID)()
	defer u.store.renewExpiry(info.ID)
	if err := u.store.storeDigest(info, current.request); err != nil { // The ingest's refusal would discard the upload.
		return 0, err
	}
	data, err := os.OpenFile(u.store.formatPath(info.ID), os.O_RDWR, 0)
	if err != nil {
		return 0, u.store.convertDiskError(err)
	}
	// The last close of an ingested file frees its pages, which takes about 0.1 s/GB.
	defer func() { go data.Close() }()
	checkpoints, err := openCheckpointWriter(data.Name(), info.Size)
	if err != nil {
		return 0, u.store.convertDiskError(err)
	}
	defer checkpoints.close()

	if count, err := u.store.skipRepeatedBytes(body, io.NewSectionReader(data, offset, u.repeatedBytes)); count < u.repeatedBytes {
		return count, err
	}
	storedBytes := offset + u.repeatedBytes
	stored, err := u.store.readStoredExtent(info.ID, storedBytes)
	if err != nil {
		return 0, u.store.convertDiskError(err)
	}
	u.store.chunks.recordChunk(info.ID, storedBytes)
	u.store.transferCount.Add(1)
	defer u.store.transferCount.Add(-1)
	body = &spaceCheckingReader{store: u.store, body: body, remainingBytes: info.Size - storedBytes}
	file := spool.ResumeFile(data, stored)
	transfer := spool.Start(file, body, current.clearDeadlines)
	stopCheckpoints := checkpoints.writePeriodically(file.GetExtent)
	expectedSize, isIngested := int64(-1), false
	if offset+current.request.ContentLength == info.Size {
		expectedSize = info.Size
	}
	transfer.Consume(expectedSize, func(size int64) {
		// Without a Content-Length, only the end of the body shows that it has no further bytes.
		if size == info.Size && (expectedSize >= 0 || current.body.hasEndedAfter(size-offset)) {
			ctx, endIngest := u.store.ingests.startIngest(ctx, info.ID, func() bool { return transfer.GetSize() == info.Size })
			defer endIngest()
			if u.ingestErr = file.VerifyResumedBytes(); u.ingestErr == nil {
				u.ingestErr = u.store.ingest(ctx, info, transfer)
			}
			isIngested = u.ingestErr == nil
		}
	})
	size, err := transfer.Wait()
	if stopCheckpoints(); isIngested {
		return size - offset, nil
	} else if errors.Is(errors.Join(u.ingestErr, file.CheckIntegrity()), spool.ErrCorrupt) { // The client must send every byte again.
		return 0, u.store.convertDiskError(errors.Join(u.ingestErr, writeCheckpoint(data.Name(), spool.Extent{})))
	}
	if size == info.Size && expectedSize < 0 && !current.body.hasEndedAfter(size-offset) {
		// tusd reports the body's error. A client that resumed after these bytes would store a truncated file.
		return 0, u.store.convertDiskError(writeCheckpoint(data.Name(), stored))
	}
	if err = errors.Join(err, checkpoints.write(file.GetExtent())); err != nil {
		// tusd calls FinishUpload for a full count even after an error.
		return 0, u.store.convertDiskError(err)
	}
	return size - offset, nil
}

// readStoredExtent describes the first size bytes of an upload.
func (s *store) readStoredExtent(uploadID string, size int64) (spool.Extent, error) {
	durable, err := s.readCheckpoint(uploadID)
	if err != nil {
		return spool.Extent{}, err
	}
	return durable.getExtent(s.formatPath(uploadID), size)
}

func (u *upload) Terminate(ctx context.Context) error {
	info, err := u.GetInfo(ctx)
	if err != nil {
		return err
	}
	if err := u.store.remove(info.ID); err != nil {
		return err
	}
	return u.store.convertDiskError(u.store.config.SyncPaths(u.store.config.Directory))
}

// FinishUpload follows a WriteChunk that completed the upload. It keeps the data after a failure
// that a retry may not have.
func (u *upload) FinishUpload(ctx context.Context) error {
	problem, found := errors.AsType[*api.Problem](u.ingestErr)
	if !found {
		return u.store.convertDiskError(u.ingestErr)
	}
	if problem.Status == http.StatusConflict && strings.Contains(problem.Detail, video.ErrEmptyPeriod.Error()) {
		problem = api.NewProblem(http.StatusUnprocessableEntity, "%s", problem.Detail) // A tus client takes 409 for a wrong offset, and repeats the upload.
	}
	if problem.Status < http.StatusInternalServerError {
		return errors.Join(convertProblem(problem), u.Terminate(ctx))
	}
	return convertProblem(problem)
}

func (s *store) ingest(ctx context.Context, info tusd.FileInfo, source io.ReaderAt) error {
	request, problem := parseMetadata(info, ctx.Value(exchangeKey{}).(exchange).request)
	if problem != nil {
		return problem
	}
	record, err := s.config.Ingest(ctx, request, source, info.Size)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	// The record must be durable first, or a power loss could leave an upload that consists of zeros.
	path := s.formatPath(info.ID)
	if err := replaceFile(path+recordSuffix, encoded); err != nil {
		return err
	}
	return replaceFile(path, nil)
}
