package tus

import (
	"encoding/json"
	"net/http"
	"slices"

	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/ingest"
)

// parseDigest returns the digest on which request and the upload's earlier requests agree, or nil.
func parseDigest(info tusd.FileInfo, request *http.Request) (ingest.ExpectedDigest, *api.Problem) {
	values := request.Header["Content-Digest"]
	if len(values) > 0 && request.ContentLength != info.Size {
		return nil, api.NewProblem(http.StatusBadRequest, "Content-Digest is supported only with all %d bytes in one request: send %s of the whole file", info.Size, api.DigestHeader)
	}
	values = slices.Concat(values, request.Header[api.DigestHeader])
	for _, stored := range []string{info.MetaData[digestKey], info.Storage[digestKey]} {
		if stored != "" {
			values = append(values, stored)
		}
	}
	return ingest.ParseDigest(values...)
}

// storeDigest keeps the digest of a chunk's header for the commit, which may follow a later chunk. It leaves
// the metadata unchanged, which clients compare before they resume.
func (s *store) storeDigest(info tusd.FileInfo, request *http.Request) error {
	expected, problem := parseDigest(info, request)
	if problem != nil {
		return convertProblem(problem)
	} else if expected == nil || info.MetaData[digestKey] != "" || info.Storage[digestKey] != "" {
		return nil
	}
	info.Storage[digestKey] = api.FormatDigest(expected)
	encoded, err := json.Marshal(info)
	if err == nil {
		err = replaceFile(s.formatPath(info.ID)+infoSuffix, encoded)
	}
	return s.convertDiskError(err)
}
