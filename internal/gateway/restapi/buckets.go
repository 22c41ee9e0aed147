package restapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/staging"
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

func (s *Server) discardStaged(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	if !query.Has("prefix") {
		return api.NewProblem(http.StatusBadRequest, "the query parameter prefix is missing")
	}
	return writeBucketResult(writer, nil, s.Staging.Discard(request.Context(), request.PathValue("bucket"), query.Get("prefix")))
}

func (s *Server) commitPrefix(writer http.ResponseWriter, request *http.Request) error {
	var commit api.CommitRequest
	if err := httpio.ReadJSON(writer, request, &commit); err != nil {
		return err
	}
	// A client that has timed out finds the result when it repeats the request.
	record, err := s.Staging.Commit(context.WithoutCancel(request.Context()), request.PathValue("bucket"), commit)
	return writeBucketResult(writer, record, err)
}
