package operations_test

import (
	"bytes"
	"encoding/base64"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func loadSpecification(t *testing.T) *openapi3.T {
	specification, err := openapi3.NewLoader().LoadFromFile(getSourcePath("api/openapi.yaml"))
	require.NoError(t, err)
	require.NoError(t, specification.Validate(t.Context()))
	return specification
}

func TestOpenAPIDescribesEveryField(t *testing.T) {
	t.Parallel()
	var compare func(name string, goType reflect.Type, schema *openapi3.Schema)
	compare = func(name string, goType reflect.Type, schema *openapi3.Schema) {
		switch {
		case goType.Kind() == reflect.Pointer:
			compare(name, goType.Elem(), schema)
		case goType.Kind() == reflect.Slice && goType.Elem().Kind() != reflect.Uint8:
			compare(name, goType.Elem(), schema.Items.Value)
		case goType.Kind() == reflect.Struct && goType != reflect.TypeFor[time.Time]():
			var keys []string
			for _, field := range reflect.VisibleFields(goType) {
				if field.Anonymous || field.Tag.Get("json") == "-" {
					continue
				}
				key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
				if keys = append(keys, key); schema.Properties[key] != nil {
					compare(name+"."+key, field.Type, schema.Properties[key].Value)
				}
			}
			assert.ElementsMatch(t, keys, slices.Collect(maps.Keys(schema.Properties)), name)
		}
	}
	schemas := loadSpecification(t).Components.Schemas
	for _, document := range []any{api.VideoList{}, api.NodeList{}, api.Status{}, api.Schedule{}, api.Verification{}, api.PremiereList{}, api.Problem{},
		api.SearchResult{}, api.RiskList{}, api.DrainAssessment{}, api.OriginList{}, api.ChangeList{}, api.TrashList{}, api.BucketList{}, api.StagedPrefixList{}, api.CommitRequest{}, api.Site{}, api.SnapshotResultList{}, api.DeletedIDList{},
		api.Link{}, api.VersionList{}, api.RetentionReport{}, api.Purge{}, api.PublicFiles{}, api.PublicPatterns{}, api.Restrictions{}, api.VideoSettings{}, api.CatalogMembers{}, api.CatalogMembersChange{}} {
		goType := reflect.TypeOf(document)
		compare(goType.Name(), goType, schemas[goType.Name()].Value)
	}
}

func TestOpenAPIDescribesEveryRoute(t *testing.T) {
	t.Parallel()
	specification := loadSpecification(t)
	routes := regexp.MustCompile(`"([A-Z]+) (/[^"]+)"`).FindAllStringSubmatch(string(readFile(t, getSourcePath("internal/gateway/restapi/routes.go"))), -1)
	require.NotEmpty(t, routes)
	for _, route := range routes {
		item := specification.Paths.Value(route[2])
		assert.True(t, item != nil && item.GetOperation(route[1]) != nil, "%s is not in openapi.yaml", route[0])
	}
}

// testOpenAPI calls every operation of the file and validates the requests and responses.
func (f *fixture) testOpenAPI(t *testing.T) {
	specification := loadSpecification(t)
	routes := map[string]*routers.Route{}
	for template, item := range specification.Paths.Map() {
		for method, operation := range item.Operations() {
			routes[operation.OperationID] = &routers.Route{Spec: specification, Path: template, PathItem: item, Method: method, Operation: operation}
		}
	}
	uncalled := maps.Clone(routes)
	parameters := map[string]string{"id": "openapi", "name": "storage-1", "zone": "absent", "bucket": "openapi"}
	call := func(operationID string, expectedStatus int, query, body string, headerPairs ...string) httpResult {
		route := routes[operationID]
		delete(uncalled, operationID)
		url := f.cluster.Gateways[0] + route.Path + query
		for name, value := range parameters {
			url = strings.ReplaceAll(url, "{"+name+"}", value)
		}
		request := httptest.NewRequest(route.Method, url, strings.NewReader(body))
		request.Header = http.Header{"Tus-Resumable": {"1.0.0"}, "Content-Type": {"application/json"}}
		for pair := range slices.Chunk(headerPairs, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		if route.Operation.Security == nil {
			require.Equal(t, http.StatusUnauthorized, sendRequest(t, route.Method, url, request.Header, nil).status, operationID)
			request.Header.Set("Authorization", "Bearer "+f.cluster.Token)
		}
		input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route,
			Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true}}
		require.NoError(t, openapi3filter.ValidateRequest(t.Context(), input), operationID)
		response := sendRequest(t, route.Method, url, request.Header, []byte(body))
		require.Equal(t, expectedStatus, response.status, "%s: %s", operationID, response.body)
		assert.NoError(t, openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{RequestValidationInput: input,
			Status: response.status, Header: response.header, Body: io.NopCloser(bytes.NewReader(response.body)), Options: input.Options}), operationID)
		return response
	}

	call("uploadVideo", http.StatusUnsupportedMediaType, "", strings.Repeat("not a video", 100), "Content-Type", "application/octet-stream")
	record := decodeJSON[api.Video](t, string(call("uploadVideo", http.StatusCreated, "?segment_bytes=4", "0123456789", "Content-Type", "application/octet-stream").body))
	for _, operationID := range []string{"listVideos", "getVideo", "downloadVideo", "getSchedule", "verifyVideo", "getStatus", "listNodes", "checkLiveness", "checkReadiness", "getMetrics"} {
		call(operationID, http.StatusOK, "", "")
	}
	call("setPeriod", http.StatusOK, "", `{"from": "2200-01-01T00:00:00Z"}`)
	for _, operationID := range []string{"getAvailability", "getSettings", "getRestrictions", "getVideo", "withdrawVideo", "publishVideo"} {
		call(operationID, http.StatusOK, "", "")
	}
	call("addRestrictions", http.StatusOK, "", `{"hides": [{"pattern": "stills", "exceptions": ["stills/1.jpg"]}]}`)
	call("addRestrictions", http.StatusBadRequest, "", `{"hides": [{"pattern": "../stills"}]}`)
	call("getLink", http.StatusOK, "?lifetime_seconds=60", "")
	call("downloadVideo", http.StatusPartialContent, "", "", "Range", "bytes=1-2")
	call("announcePremiere", http.StatusOK, "", `{"starts_at": "`+time.Now().Add(24*time.Hour).Format(time.RFC3339)+`", "ramp_seconds": 600, "expected_viewers": 5}`)
	for _, operationID := range []string{"getPremiere", "listPremieres", "getHealth", "listVideosAtRisk", "assessDrain"} {
		call(operationID, http.StatusOK, "", "")
	}
	call("loadViewCounts", http.StatusNoContent, "", `{"period_seconds": 86400, "views": [{"id": "a", "views": 3}], "bitrate_shares": [{"bitrate": 5e6, "share": 1}]}`)
	call("loadViewCounts", http.StatusBadRequest, "", `{"period_seconds": 86400, "views": [{"id": "a/b", "views": 3}]}`)
	call("loadViewCounts", http.StatusNoContent, "", `{"period_seconds": 1}`, "Idempotency-Key", "view-counts")
	call("loadViewCounts", http.StatusUnprocessableEntity, "", `{"period_seconds": 2}`, "Idempotency-Key", "view-counts")
	call("cancelPremiere", http.StatusNoContent, "", "")
	call("getPremiere", http.StatusNotFound, "", "")
	parameters["token"] = strings.TrimSuffix(path.Base(record.PlaybackPath), ".m3u8")
	call("startStream", http.StatusOK, "", "")
	call("authorizeResource", http.StatusNoContent, "", "", "X-Original-URI", record.PlaybackPath)
	call("authorizeOpenResponse", http.StatusNoContent, "", "", "X-Original-URI", record.PlaybackPath)
	call("authorizeResource", http.StatusForbidden, "", "", "X-Original-URI", "/play/other")

	metadata := "id " + base64.StdEncoding.EncodeToString([]byte("openapi")) + ",segment_bytes " + base64.StdEncoding.EncodeToString([]byte("4"))
	parameters["upload"] = path.Base(call("createUpload", http.StatusCreated, "", "", "Upload-Length", "5", "Upload-Metadata", metadata).header.Get("Location"))
	call("appendUpload", http.StatusNoContent, "", "hello", "Upload-Offset", "0", "Content-Type", "application/offset+octet-stream")
	call("getUploadOffset", http.StatusOK, "", "")
	call("getUploadResult", http.StatusOK, "", "")
	call("deleteUpload", http.StatusNoContent, "", "")

	parameters["version"] = record.Version
	for _, operationID := range []string{"rollBackVideo", "listVersions", "getRetention", "purgeVersions", "getPublicFiles"} {
		call(operationID, http.StatusOK, "", "")
	}
	call("purgeVersion", http.StatusConflict, "", "")
	call("setPublicFiles", http.StatusNoContent, "", `{"patterns": ["*.jpg"]}`)
	call("hideFiles", http.StatusUnprocessableEntity, "", `{"patterns": ["*.jpg"]}`)
	call("hideFiles", http.StatusOK, "", `{"patterns": []}`)
	call("listTracks", http.StatusConflict, "", "")
	call("putTrack", http.StatusBadRequest, "", "WEBVTT", "Content-Type", "application/octet-stream")
	call("setTrackAttributes", http.StatusBadRequest, "", "")
	call("deleteTrack", http.StatusBadRequest, "", "")
	call("searchVideos", http.StatusOK, "?text=api", "")
	call("searchVideos", http.StatusBadRequest, "?text=+", "")
	call("listVideosAtRisk", http.StatusBadRequest, "?after=pilot", "")
	call("putOrigin", http.StatusNoContent, "", `{"id": "openapi", "directory": "s3://bucket/", "entries": ["a"], "files": ["a.m3u8"]}`)
	call("listOrigins", http.StatusOK, "?directory=s3://bucket/", "")
	call("deriveID", http.StatusOK, "?name=a.mp4", "")

	site := decodeJSON[api.Site](t, string(call("getSite", http.StatusOK, "", "").body))
	call("promoteSite", http.StatusOK, "", `{"revision": 0}`)
	call("demoteSite", http.StatusConflict, "", `{"revision": 99}`)
	call("getMirrorState", http.StatusConflict, "", "")
	call("putMirrorProgress", http.StatusNoContent, "", `{"source_id": "`+site.ClusterID+`", "target_id": "other", "epoch": 0, "shard_index": 0, "shard_count": 2}`)
	call("getSite", http.StatusOK, "?with_mirrors=true", "")
	call("listDeletedIDs", http.StatusOK, "?limit=1", "")
	call("deleteMirrorProgress", http.StatusNoContent, "?target=other", "")
	call("applySnapshots", http.StatusOK, "", string(call("getSnapshots", http.StatusOK, "?id=openapi&id=absent", "").body))
	stored := call("getStoredVersion", http.StatusOK, "?version="+record.Version, "")
	call("putStoredVersion", http.StatusBadRequest, "", string(stored.body), "Content-Type", "application/octet-stream")

	call("getCatalogMembers", http.StatusOK, "", "")
	call("changeCatalogMembers", http.StatusNotFound, "", `{"remove": ["absent"]}`)
	call("listDelays", http.StatusOK, "", "")
	call("drainDisk", http.StatusBadRequest, "?path=relative", "")
	call("undrainDisk", http.StatusNoContent, "?path=/absent", "")
	call("setInjection", http.StatusOK, "", `{"channels": 0}`)
	call("removeNode", http.StatusConflict, "", "")
	call("startNodeMaintenance", http.StatusOK, "", `{"duration_seconds": 60}`)
	call("endNodeMaintenance", http.StatusNoContent, "", "")
	call("startZoneMaintenance", http.StatusNotFound, "", "")
	call("endZoneMaintenance", http.StatusNotFound, "", "")
	call("drainNode", http.StatusAccepted, "", "")
	call("undrainNode", http.StatusNoContent, "", "")
	call("deleteVideo", http.StatusNoContent, "", "")
	call("getVideo", http.StatusNotFound, "", "")
	call("putBucket", http.StatusOK, "", `{"rules": ["vod/{id}/"]}`)
	call("listBuckets", http.StatusOK, "", "")
	call("listStaged", http.StatusOK, "", "")
	call("commitPrefix", http.StatusNotFound, "", `{"prefix": "vod/pilot/"}`)
	call("discardStaged", http.StatusNoContent, "?prefix=vod/pilot/", "")
	call("deleteBucket", http.StatusNoContent, "", "")
	call("listTrash", http.StatusOK, "?id=openapi", "")
	call("listChanges", http.StatusOK, "?operation=delete&operation=upload", "")
	call("listChanges", http.StatusBadRequest, "?after=0", "")
	call("eraseVersion", http.StatusOK, "", "")
	call("eraseVideo", http.StatusOK, "", "")
	call("undeleteVideo", http.StatusNotFound, "", "")
	require.Empty(t, slices.Collect(maps.Keys(uncalled)))
}
