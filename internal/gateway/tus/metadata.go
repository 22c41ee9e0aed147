package tus

import (
	"cmp"
	"encoding/base64"
	"maps"
	"net/http"
	"regexp"
	"slices"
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

// appliedKeys are those that parseMetadata reads, apart from conditionKeys.
var appliedKeys = []string{"id", "source_name", "entry", "segment_bytes", "public", "available_from", "available_until", digestKey}

// checkMetadataHeader refuses the pairs that tusd would skip or overwrite, and those that would not restrict the upload as meant.
func checkMetadataHeader(header string) *api.Problem {
	isListed := map[string]bool{}
	for pair := range strings.SplitSeq(header, ",") {
		key, encoded, _ := strings.Cut(strings.TrimSpace(pair), " ")
		value, err := base64.StdEncoding.DecodeString(encoded)
		isApplied := slices.Contains(appliedKeys, key) || slices.Contains(slices.Collect(maps.Values(conditionKeys)), key)
		switch {
		case key == "":
		case err != nil:
			return api.NewProblem(http.StatusBadRequest, "Upload-Metadata key %.80s is %.40q, expected base64 with padding after one space", key, encoded)
		case isListed[key]:
			return api.NewProblem(http.StatusBadRequest, "Upload-Metadata has the key %.80s twice", key)
		case isApplied && len(value) == 0:
			return api.NewProblem(http.StatusBadRequest, "Upload-Metadata key %s is empty", key)
		case !isApplied && restrictingKeyPattern.MatchString(key):
			return api.NewProblem(http.StatusBadRequest, "Upload-Metadata key %.80s is not supported", key)
		}
		isListed[key] = true
	}
	return nil
}

// restrictingKeyPattern matches the misspellings of a condition, a bound or a digest. Clients add other keys, such as filename.
var restrictingKeyPattern = regexp.MustCompile(`(?i)^(if[-_]|available[-_]?(from|until|to)|(repr|content)[-_]?digest)`)

// parseMetadata also takes the digest from current, because a client may know it only when it sends the last chunk.
func parseMetadata(info tusd.FileInfo, current *http.Request) (request ingest.Request, problem *api.Problem) {
	metadata := info.MetaData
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
	if request.Digest, problem = parseDigest(info, current); problem != nil {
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

// prepareMetadata adds the conditional headers of a creation to its metadata, and validates the result.
func (s *store) prepareMetadata(creation *http.Request, info tusd.FileInfo) *api.Problem {
	if problem := checkMetadataHeader(creation.Header.Get("Upload-Metadata")); problem != nil {
		return problem
	}
	metadata := info.MetaData
	for name, key := range conditionKeys {
		if value := strings.Join(creation.Header[name], ", "); value != "" && cmp.Or(metadata[key], value) != value {
			return api.NewProblem(http.StatusBadRequest, "%s differs from the Upload-Metadata key %s", name, key)
		} else if value != "" {
			metadata[key] = value
		}
	}
	request, problem := parseMetadata(info, creation)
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
