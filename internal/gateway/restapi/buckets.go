package restapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/pause"
)

// writeBucketResult writes result, or the status 204 if it is nil.
func writeBucketResult(writer http.ResponseWriter, result any, err error) error {
	switch {
	case errors.Is(err, staging.ErrNoBucket):
		return api.NewProblem(http.StatusNotFound, "%s", err)
	case errors.Is(err, staging.ErrBucketNotEmpty):
		return api.NewProblem(http.StatusConflict, "%s", err)
	case err != nil:
		return err
	case result == nil:
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	return httpio.WriteJSON(writer, http.StatusOK, result)
}

func (s *Server) listBuckets(writer http.ResponseWriter, request *http.Request) error {
	buckets, err := s.Staging.ListBuckets(request.Context())
	return writeBucketResult(writer, api.BucketList{Buckets: buckets}, err)
}

func (s *Server) putBucket(writer http.ResponseWriter, request *http.Request) error {
	var settings api.BucketSettings
	if err := httpio.ReadJSON(writer, request, &settings); err != nil {
		return err
	}
	bucket, err := s.Staging.PutBucket(request.Context(), request.PathValue("bucket"), settings)
	return writeBucketResult(writer, bucket, err)
}

func (s *Server) deleteBucket(writer http.ResponseWriter, request *http.Request) error {
	return writeBucketResult(writer, nil, s.Staging.DeleteBucket(request.Context(), request.PathValue("bucket")))
}

func (s *Server) listStaged(writer http.ResponseWriter, request *http.Request) error {
	prefixes, err := s.Staging.ListStaged(request.Context(), request.PathValue("bucket"))
	return writeBucketResult(writer, api.StagedPrefixList{Prefixes: prefixes}, err)
}

// writeBucketOnce is writeVideoOnce for a write of a bucket itself.
func (s *Server) writeBucketOnce(status int, handler httpio.HandlerFunc) httpio.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if err := s.Staging.CheckReady(request.Context()); err != nil {
			return err
		}
		return s.serveOnce(writer, request, staging.GetBucketLogID(), status, handler)
	}
}

func (s *Server) discardStaged(writer http.ResponseWriter, request *http.Request) error {
	bucket, query := request.PathValue("bucket"), request.URL.Query()
	if !query.Has("prefix") {
		return api.NewProblem(http.StatusBadRequest, "the query parameter prefix is missing")
	}
	_, logID, err := s.Staging.LocatePrefix(request.Context(), bucket, query.Get("prefix"))
	if err != nil {
		return writeBucketResult(writer, nil, err)
	}
	return s.serveOnce(writer, request, logID, http.StatusNoContent, func(writer http.ResponseWriter, request *http.Request) error {
		return writeBucketResult(writer, nil, s.Staging.Discard(request.Context(), bucket, query.Get("prefix")))
	})
}

// commitPrefix reads the body first, because the receipt is stored with the video that it names.
func (s *Server) commitPrefix(writer http.ResponseWriter, request *http.Request) error {
	var commit api.CommitRequest
	var body bytes.Buffer
	bucket := request.PathValue("bucket")
	request.Body = io.NopCloser(io.TeeReader(request.Body, &body))
	if err := httpio.ReadJSON(writer, request, &commit); err != nil {
		return err
	}
	videoID, logID, err := s.Staging.LocatePrefix(request.Context(), bucket, commit.Prefix)
	if err != nil {
		return writeBucketResult(writer, nil, err)
	} else if err := s.bindKeyToBody(request, body.Bytes()); err != nil {
		return err
	}
	request.Body = io.NopCloser(&body)
	return s.serveOnce(writer, request, cmp.Or(videoID, logID), http.StatusOK, func(writer http.ResponseWriter, request *http.Request) error {
		if _, err := io.Copy(io.Discard, request.Body); err != nil { // This gives the attempt its digest.
			return err
		}
		ctx := context.WithoutCancel(request.Context()) // A client that has timed out finds the result when it repeats the request.
		// The socket of HTTP/2 also receives later requests.
		if socket, isKnown := response.GetConnection(ctx).GetSocket(); isKnown && request.ProtoMajor == 1 {
			ctx = pause.WithSocket(ctx, socket)
		}
		record, isUnchanged, err := s.Staging.Commit(ctx, bucket, commit)
		if err == nil && isUnchanged && catalog.GetAttempt(ctx) != nil {
			service.SetStoredBody(ctx, record)
			err = s.Catalog.RecordResponse(ctx, videoID)
		}
		return writeBucketResult(writer, record, err)
	})
}
