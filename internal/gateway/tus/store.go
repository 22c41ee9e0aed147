package tus

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tus/tusd/v2/pkg/filestore"
	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/sovira/vodstore/api"
)

// An upload is the data file named by its ID, tusd's info file, a checkpoint file and, once
// ingested, a record file.
const (
	infoSuffix       = ".info"
	checkpointSuffix = ".checkpoint"
	recordSuffix     = ".record"

	maxPartialUploads = 1000
	// partialExpiry is the time after its last byte at which an upload is removed.
	partialExpiry = 24 * time.Hour
	// recordExpiry is how long a client can learn the outcome of a finished upload.
	recordExpiry = time.Hour
)

var uploadIDPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// store is a tusd data store that reports an upload as complete only once it has been ingested.
type store struct {
	config  Config
	files   filestore.FileStore
	chunks  chunkOrder
	ingests runningIngests
	// creationMutex makes the count check and the creation of an upload one step.
	creationMutex sync.Mutex
	// partialCount is an upper bound: only removeExpired finds the uploads that have ended. It
	// reads every upload of the last hour, so a creation calls it only at the limit.
	partialCount  int
	transferCount atomic.Int64 // request bodies that are being received
	// receiving has the IDs of their uploads. An entry is added only under removalMutex.
	receiving    sync.Map
	removalMutex sync.Mutex
}

func (s *store) formatPath(uploadID string) string {
	return filepath.Join(s.config.Directory, uploadID)
}

func (s *store) isIngested(uploadID string) bool {
	_, err := os.Stat(s.formatPath(uploadID) + recordSuffix)
	return err == nil
}

func (s *store) NewUpload(ctx context.Context, info tusd.FileInfo) (tusd.Upload, error) {
	if problem := s.prepareMetadata(ctx.Value(exchangeKey{}).(exchange).request, info); problem != nil {
		return nil, convertProblem(problem)
	}
	s.creationMutex.Lock()
	defer s.creationMutex.Unlock()
	if problem := s.checkSize(ctx, info.Size); problem != nil {
		return nil, convertProblem(problem)
	}
	if err := s.config.CheckSpace(info.Size); err != nil {
		return nil, s.convertDiskError(err)
	}
	s.partialCount++
	created, err := s.files.NewUpload(ctx, info)
	if err == nil {
		info, err = created.GetInfo(ctx)
	}
	if err == nil {
		s.renewExpiry(info.ID)
		err = s.config.SyncPaths(s.formatPath(info.ID)+infoSuffix, s.config.Directory)
	}
	return &upload{Upload: created, store: s}, s.convertDiskError(err)
}

func (s *store) checkSize(ctx context.Context, size int64) *api.Problem {
	switch {
	case size == 0:
		return api.NewProblem(http.StatusUnprocessableEntity, "Upload-Length is 0: the file is empty")
	case size > s.config.MaxUploadBytes:
		return api.NewProblem(http.StatusRequestEntityTooLarge, "Upload-Length %d exceeds the limit of %d bytes", size, s.config.MaxUploadBytes)
	}
	if s.partialCount >= maxPartialUploads {
		s.removeOldestEmpty()
		if s.partialCount = s.removeExpired(ctx); s.partialCount >= maxPartialUploads {
			return api.NewProblem(http.StatusServiceUnavailable, "this gateway is at its limit of %d partial uploads", maxPartialUploads)
		}
	}
	return nil
}

// GetUpload runs under the upload's lock, so no write or ingest is in progress. It drops the bytes
// after the checkpoint, which a power loss may have zeroed. After a failed or interrupted ingest it
// drops the last byte: a client takes a full offset for success, and sending that byte again
// repeats the ingest.
func (s *store) GetUpload(ctx context.Context, uploadID string) (tusd.Upload, error) {
	if !uploadIDPattern.MatchString(uploadID) {
		return nil, tusd.ErrNotFound
	}
	stored, info, err := s.load(ctx, uploadID)
	if err != nil {
		return nil, err
	}
	durable, checkpointErr := s.readCheckpoint(uploadID)
	if checkpointErr != nil && info.Offset > 0 {
		return nil, s.convertDiskError(checkpointErr)
	}
	size, repeatedBytes, request := min(info.Offset, durable.DurableBytes, info.Size-1), int64(0), ctx.Value(exchangeKey{}).(exchange).request
	if s.isIngested(uploadID) {
		size = info.Size // The file is sparse, and only reports the offset.
	} else if offset, found := s.chunks.findReplacedChunk(uploadID, request); found && offset < size {
		// The checkpoint must not cover the bytes that are written again.
		if err := writeShortenedCheckpoint(s.formatPath(uploadID), durable, offset); err != nil {
			return nil, s.convertDiskError(err)
		}
		size = offset
	} else if request.Method == http.MethodHead {
		s.chunks.resumedOffsets.LoadOrStore(uploadID, size)
	} else {
		repeatedBytes = s.chunks.countRepeatedBytes(uploadID, request, size)
	}
	if size != info.Offset {
		if err := os.Truncate(s.formatPath(uploadID), size); err != nil {
			return nil, err
		}
		s.renewExpiry(uploadID)
		stored, _, err = s.load(ctx, uploadID)
	}
	return &upload{Upload: stored, store: s, repeatedBytes: repeatedBytes}, err
}

func (s *store) load(ctx context.Context, uploadID string) (tusd.Upload, tusd.FileInfo, error) {
	stored, err := s.files.GetUpload(ctx, uploadID)
	if _, isTruncated := errors.AsType[*json.SyntaxError](err); isTruncated {
		err = tusd.ErrNotFound // A crash interrupted the creation, so the client must start anew.
	}
	if err != nil {
		return nil, tusd.FileInfo{}, err
	}
	info, err := stored.GetInfo(ctx)
	return stored, info, err
}

func (s *store) AsTerminatableUpload(stored tusd.Upload) tusd.TerminatableUpload {
	return stored.(*upload)
}

func (s *store) remove(uploadID string) error {
	s.chunks.confirmChunk(uploadID)
	s.chunks.resumedOffsets.Delete(uploadID)
	path := s.formatPath(uploadID)
	return errors.Join(os.RemoveAll(path+infoSuffix), os.RemoveAll(path+checkpointSuffix), os.RemoveAll(path+recordSuffix), os.RemoveAll(path))
}

// preventRemoval protects an upload from removeIfIdle until release.
func (s *store) preventRemoval(uploadID string) (release func()) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.receiving.Store(uploadID, true)
	return func() { s.receiving.Delete(uploadID) }
}

// removeIfIdle removes an upload unless it is receiving a chunk, or has received one since its data file was listed.
func (s *store) removeIfIdle(listed os.FileInfo) error {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	if _, isReceiving := s.receiving.Load(listed.Name()); isReceiving {
		return nil
	}
	if current, err := os.Stat(s.formatPath(listed.Name())); err == nil && (current.Size() != listed.Size() || !current.ModTime().Equal(listed.ModTime())) {
		return nil
	}
	return s.remove(listed.Name())
}

// removeOldestEmpty keeps uploads that have received no byte from taking over half of the limit.
func (s *store) removeOldestEmpty() {
	entries, _ := os.ReadDir(s.config.Directory) // removeExpired reports the failures of the directory.
	var empty []os.FileInfo
	for _, entry := range entries {
		if data, err := entry.Info(); err == nil && data.Size() == 0 && uploadIDPattern.MatchString(data.Name()) && !s.isIngested(data.Name()) {
			empty = append(empty, data)
		}
	}
	slices.SortFunc(empty, func(a, b os.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, data := range empty[:max(0, len(empty)-maxPartialUploads/2)] {
		_ = s.removeIfIdle(data)
	}
}

// renewExpiry sets the modification time of an upload's data file to the cluster's time.
func (s *store) renewExpiry(uploadID string) {
	now, _ := s.config.ReadClock()
	if err := os.Chtimes(s.formatPath(uploadID), now, now); err != nil {
		s.config.Logger.Warn("cannot renew the expiry of an upload", "error", err)
	}
}

// removeExpired returns the number of the remaining partial uploads.
func (s *store) removeExpired(ctx context.Context) (partialCount int) {
	entries, err := os.ReadDir(s.config.Directory)
	for _, entry := range entries {
		uploadID := entry.Name()
		data, statErr := entry.Info()
		if !uploadIDPattern.MatchString(uploadID) || statErr != nil {
			continue
		}
		// After a crash during a chunk, the file's time is that of the wall clock.
		now, isSynchronized := s.config.ReadClock()
		age, isIngested := min(now.Sub(data.ModTime()), time.Since(data.ModTime())), s.isIngested(uploadID)
		if isSynchronized && (age > partialExpiry || isIngested && age > recordExpiry) {
			err = errors.Join(err, s.removeIfIdle(data))
		} else if _, _, loadErr := s.load(ctx, uploadID); loadErr == nil && !isIngested {
			partialCount++
		}
	}
	if err != nil {
		s.config.Logger.Warn("remove expired uploads", "directory", s.config.Directory, "error", err)
	}
	return partialCount
}

func (s *store) removeExpiredUntilDone(ctx context.Context) {
	for ticks := time.Tick(time.Minute); ; {
		select {
		case <-ticks:
			s.removeExpired(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// serveRecord answers a GET of an upload with the record that its ingest returned.
func (s *store) serveRecord(writer http.ResponseWriter, uploadID string) {
	if uploadIDPattern.MatchString(uploadID) {
		if record, err := os.ReadFile(s.formatPath(uploadID) + recordSuffix); err == nil {
			writer.Header().Set("Content-Type", "application/json")
			_, _ = writer.Write(record) // It fails only when the client has disconnected.
			return
		}
	}
	api.NewProblem(http.StatusNotFound, "upload %.40q is unknown, unfinished or expired on this gateway", uploadID).Write(writer)
}
