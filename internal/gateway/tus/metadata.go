package tus

import (
	"net/http"
	"strconv"
	"strings"

	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

// conditionKeys maps each conditional header to the metadata key that keeps it until the commit.
var conditionKeys = map[string]string{
	"If-Match": "if_match", "If-None-Match": "if_none_match", api.IfNotDeletedHeader: "if_not_deleted", api.IfPublicRevisionHeader: "if_public_revision",
}

// digestKey is the metadata key of api.DigestHeader.
const digestKey = "repr_digest"

// tusd would ignore the header, and each part would be stored as the whole video.
var concatenationProblem = api.NewProblem(http.StatusBadRequest, "Upload-Concat is not supported: send the file as one upload (parallelUploads: 1 in tus-js-client)")

// parseMetadata also takes the digest from header, because a client may know it only when it sends the last chunk.
func parseMetadata(metadata tusd.MetaData, header http.Header) (request ingest.Request, problem *api.Problem) {
	request.ID, request.SourceName, request.EntryPath = metadata["id"], metadata["source_name"], metadata["entry"]
	err := video.ValidateID(request.ID)
	if err != nil {
		return request, api.NewProblem(http.StatusBadRequest, "Upload-Metadata key id: %v", err)
	}
	if text, found := metadata["segment_bytes"]; found {
		if request.SegmentBytes, err = strconv.Atoi(text); err != nil || request.SegmentBytes <= 0 {
			return request, api.NewProblem(http.StatusBadRequest, "Upload-Metadata key segment_bytes is %.40q, expected a positive integer", text)
		}
	}
	if text, found := metadata["public"]; found {
		request.PublicPatterns = strings.Split(text, "\n")
		if _, err := video.ParsePublicFiles(request.PublicPatterns); err != nil {
			return request, api.NewProblem(http.StatusBadRequest, "Upload-Metadata key public: %v", err)
		}
	}
	if problem = request.ParsePeriod(metadata["available_from"], metadata["available_until"]); problem != nil {
		return request, problem
	}
	if request.Digest, problem = ingest.ParseDigest(append([]string{metadata[digestKey]}, header[api.DigestHeader]...)...); problem != nil {
		return request, problem
	}
	conditions := http.Header{}
	for name, key := range conditionKeys {
		if value, found := metadata[key]; found {
			conditions.Set(name, value)
		}
	}
	request.Precondition, problem = ingest.ParsePrecondition(conditions)
	return request, problem
}

// prepareMetadata adds the conditional headers of a creation to metadata, and validates the result.
func (s *store) prepareMetadata(creation *http.Request, metadata tusd.MetaData) *api.Problem {
	for name, key := range conditionKeys {
		if values := creation.Header[name]; len(values) > 0 {
			metadata[key] = strings.Join(values, ", ")
		}
	}
	request, problem := parseMetadata(metadata, creation.Header)
	if err := video.CheckNewPatterns(request.PublicPatterns, nil); err != nil {
		return api.NewProblem(http.StatusBadRequest, "Upload-Metadata key public: %v", err)
	}
	if request.Digest != nil {
		metadata[digestKey] = api.FormatDigest(request.Digest)
	}
	if problem != nil || request.Precondition == (video.Precondition{}) {
		return problem
	}
	return s.config.CheckPrecondition(creation.Context(), request.ID, request.Precondition)
}

// checkRepeatedConditions refuses a conditional header that the commit would not enforce.
func checkRepeatedConditions(header http.Header, metadata tusd.MetaData) *api.Problem {
	for name, key := range conditionKeys {
		if values := header[name]; len(values) > 0 && strings.Join(values, ", ") != metadata[key] {
			return api.NewProblem(http.StatusBadRequest, "%s differs from the upload's creation: send it with the POST", name)
		}
	}
	return nil
}
