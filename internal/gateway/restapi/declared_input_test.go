package restapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/tus"
)

// sendToEmptyHandlers gets 200 if the request reaches its handler.
func sendToEmptyHandlers(request *http.Request) *httptest.ResponseRecorder {
	mux, recorder := http.NewServeMux(), httptest.NewRecorder()
	mux.HandleFunc(tus.BasePath, func(http.ResponseWriter, *http.Request) {})
	for pattern := range getDeclaredInputs() {
		if !strings.Contains(pattern, tus.BasePath) && strings.Contains(pattern, " /v1/") {
			mux.HandleFunc(pattern, func(http.ResponseWriter, *http.Request) {})
		}
	}
	describeRoutingErrors(mux).ServeHTTP(recorder, request)
	return recorder
}

func TestEveryOperationRefusesAnUnknownParameter(t *testing.T) {
	require.Contains(t, getDeclaredInputs(), "DELETE /v1/videos/{id}")
	for pattern := range getDeclaredInputs() {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "a"), " ")
		if strings.HasPrefix(path, "/v1/") {
			assert.Equal(t, http.StatusOK, sendToEmptyHandlers(httptest.NewRequest(method, path, nil)).Code, pattern)
			response := sendToEmptyHandlers(httptest.NewRequest(method, path+"?versionId=1", nil))
			assert.Equal(t, http.StatusBadRequest, response.Code, pattern)
			assert.Contains(t, response.Body.String(), "versionId", pattern)
		}
	}
}

func TestEveryWriteRefusesAnUnknownOrEmptyCondition(t *testing.T) {
	for pattern, input := range getDeclaredInputs() {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "a"), " ")
		if !strings.HasPrefix(path, "/v1/") || !isWriteMethod(method) {
			continue
		}
		for name, value := range map[string]string{
			"If-Unmodified-Since": "Mon, 01 Jan 2001 00:00:00 GMT", "If-Non-Match": "*", "If-Range": "*", "Content-Range": "bytes 0-1/2", "Digest": "md5=AAAA", "Upload-Checksum": "sha1 AAAA",
			"If-Match": "", api.IfNotDeletedHeader: "", api.IfPublicRevisionHeader: "", api.DigestHeader: "",
		} {
			request := httptest.NewRequest(method, path, nil)
			request.Header.Set(name, value)
			response := sendToEmptyHandlers(request)
			assert.Equal(t, http.StatusBadRequest, response.Code, "%s with %s", pattern, name)
			assert.Contains(t, response.Body.String(), name, pattern)
		}
		for name := range input.queryTypes {
			isAccepted := sendToEmptyHandlers(httptest.NewRequest(method, path+"?"+name+"=", nil)).Code == http.StatusOK
			assert.Equal(t, slices.Contains([]string{"prefix", "accepted_ends", "label", "language", "role"}, name), isAccepted, "%s with an empty %s", pattern, name)
		}
	}
}

func TestInputThatAHandlerWouldIgnoreIsRefused(t *testing.T) {
	for _, test := range []struct{ request, header, body, expectedDetail string }{
		{request: "GET /v1/videos/a/link?type=&file="},
		{request: "HEAD /v1/videos?limit=1&after="},
		{request: "PUT /v1/videos/a?public=x&public=y", header: api.IfNotDeletedHeader, body: "bytes"},
		{request: "GET /v1/videos/a/source", header: "If-Match"},
		{request: "POST /v1/nodes/a/drain", body: "{}"},
		{request: "PATCH /v1/uploads/a", header: "If-Match", body: "bytes"},
		{request: "GET /v1/videos/a/link?lifetime_seconds=9&lifetime_seconds=1", expectedDetail: "2 values of lifetime_seconds"},
		{request: "GET /v1/videos?with_cluster_id=yes", expectedDetail: "with_cluster_id"},
		{request: "GET /v1/trash?deleted_by=", expectedDetail: "deleted_by is empty"},
		{request: "PUT /v1/videos/a?public=x&public=", expectedDetail: "public is empty"},
		{request: "DELETE /v1/uploads/a", header: "If-Match", expectedDetail: "If-Match"},
		{request: "PUT /v1/videos/a/availability", header: "Content-Digest", expectedDetail: "Content-Digest"},
		{request: "GET /v1/videos?a=1;b=2", expectedDetail: "invalid query string"},
		{request: "DELETE /v1/videos/a/tracks/b?stream=audio:1", expectedDetail: "stream"},
		{request: "DELETE /v1/nodes/a/maintenance?accepted_ends=", expectedDetail: "accepted_ends"},
		{request: "DELETE /v1/videos/a", body: `{"version": "1"}`, expectedDetail: `unknown field \"version\"`},
		{request: "POST /v1/nodes/a/drain", body: "accepted_risk=none", expectedDetail: "invalid JSON body"},
		{request: "PUT /v1/videos/a", header: "Content-MD5", expectedDetail: "Content-MD5"},
		{request: "PATCH /v1/uploads/a", header: "Content-Encoding", expectedDetail: "Content-Encoding"},
		{request: "DELETE /v1/nodes/a", header: "If-Match", expectedDetail: "If-Match"},
		{request: "PUT /v1/videos/a/tracks/b", header: api.IfNotDeletedHeader, expectedDetail: api.IfNotDeletedHeader},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		request := httptest.NewRequest(method, target, io.NopCloser(strings.NewReader(test.body))) // Its length is unknown.
		if test.header != "" {
			request.Header.Set(test.header, "*")
		}
		response := sendToEmptyHandlers(request)
		assert.Equal(t, test.expectedDetail != "", response.Code >= http.StatusBadRequest, "%s: %s", test.request, response.Body)
		assert.Contains(t, response.Body.String(), test.expectedDetail, test.request)
	}
}

func TestAmbiguousJSONIsRefused(t *testing.T) {
	for body, expectedDetail := range map[string]string{
		`{"views": [{"id": "a"}], "views": []}`: `"views"`,
		`{"views": [{"id": "a", "ID": "b"}]}`:   `unknown field "views/0/ID"`,
		`{"views": []} {}`:                      "after top-level value",
		`{"views": [{"views": "1"}]}`:           "/views/0/views",
		``:                                      "empty",
	} {
		err := httpio.ReadJSON(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", strings.NewReader(body)), &api.ViewCounts{})
		assert.ErrorContains(t, err, expectedDetail, body)
	}
}
