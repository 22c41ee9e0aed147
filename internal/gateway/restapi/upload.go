package restapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/platform/digest"
)

const (
	// A body of at most spoolChunkBytes is kept in memory.
	spoolChunkBytes = 256 << 10
)

func (s *Server) putVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	upload, err := s.parseUploadRequest(request, id, precondition)
	if err != nil {
		return err
	}
	upload.EntryPath = request.URL.Query().Get("entry")
	if request.ContentLength > int64(s.Videos.MaxUploadBytes) {
		return s.Videos.NewTooLargeProblem()
	}
	release, err := s.Videos.AcquireUploadSlot()
	if err != nil {
		return err
	}
	defer release()

	record, err := s.receiveUnverifiedBody(writer, request, func(source io.ReaderAt, size int64, expected ingest.ExpectedDigest) (*api.Video, error) {
		upload.Digest = expected
		record, err := s.Videos.Ingest(request.Context(), upload, source, size)
		if err != nil && service.IsRecordedRefusal(service.ToProblem(err)) {
			err = cmp.Or(service.SetSourceDigest(request.Context(), source, size), err)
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
func (s *Server) receiveBody(writer http.ResponseWriter, request *http.Request, store storeFunc) (*api.Video, error) {
	return s.receiveUnverifiedBody(writer, request, func(source io.ReaderAt, size int64, expected ingest.ExpectedDigest) (*api.Video, error) {
		if expected != nil {
			actual, err := digest.Compute(request.Context(), source, size)
			if err := cmp.Or(err, expected.Check(actual)); err != nil {
				return nil, err
			}
		}
		return store(source, size)
	})
}

// receiveUnverifiedBody leaves the check of the digest to store, which may start before the body has ended.
func (s *Server) receiveUnverifiedBody(writer http.ResponseWriter, request *http.Request, store func(io.ReaderAt, int64, ingest.ExpectedDigest) (*api.Video, error)) (*api.Video, error) {
	if _, problem := ingest.ParseDigest(listDigests(request.Header)...); problem != nil {
		return nil, problem
	}
	receive := s.receiveToFile
	if request.ContentLength >= 0 && request.ContentLength <= spoolChunkBytes {
		receive = s.receiveToMemory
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

func (s *Server) receiveToMemory(writer http.ResponseWriter, request *http.Request, store storeFunc) (*api.Video, error) {
	data := make([]byte, request.ContentLength)
	_, err := io.ReadFull(httpio.IdleTimeoutReader{Writer: writer, Body: request.Body}, data)
	if httpio.ClearReadDeadline(writer); err != nil {
		return nil, s.describeSpoolError(err)
	}
	return store(bytes.NewReader(data), request.ContentLength)
}

func (s *Server) receiveToFile(writer http.ResponseWriter, request *http.Request, store storeFunc) (record *api.Video, err error) {
	if err := s.Videos.SpoolDir.CheckSpace(request.ContentLength); err != nil {
		return nil, s.describeSpoolError(err)
	}
	file, err := s.Videos.SpoolDir.CreateFile()
	if err != nil {
		return nil, s.describeSpoolError(err)
	}
	// Freeing the file's pages takes about 0.1 s/GB, which the response need not wait for.
	defer func() { go file.Close() }()
	body := httpio.IdleTimeoutReader{Writer: writer, Body: http.MaxBytesReader(writer, request.Body, int64(s.Videos.MaxUploadBytes))}
	transfer := spool.Start(file, body, func() { httpio.ClearReadDeadline(writer) })
	transfer.Consume(request.ContentLength, func(size int64) { record, err = store(transfer, size) })
	if _, receiveErr := transfer.Wait(); receiveErr != nil && record == nil {
		return nil, s.describeSpoolError(receiveErr)
	}
	return record, err
}

func (s *Server) describeSpoolError(err error) error {
	if _, found := errors.AsType[*http.MaxBytesError](err); found {
		return s.Videos.NewTooLargeProblem()
	}
	if _, found := errors.AsType[*fs.PathError](err); found || spool.IsFull(err) {
		return s.Videos.ReportSpoolFailure(err)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return api.NewProblem(http.StatusRequestTimeout, "no part of the request body has arrived for %s, or it arrives at under 1.1 kbit/s", httpio.BodyIdleTimeout)
	}
	return httpio.DescribeBodyError("the request body is incomplete", err)
}
