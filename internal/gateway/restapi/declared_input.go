package restapi

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/tus"
)

var (
	// restrictingPrefixes start the names of conditions, ranges and checksums. A write that ignored one would replace or
	// delete something that the client meant to keep (RFC 9110, sections 13.1 and 14.5), or store damaged bytes.
	restrictingPrefixes = []string{"If-", "Content-Range", "Content-Md5", "Content-Digest", api.DigestHeader, "Digest", "Upload-Offset", "Upload-Concat", "Upload-Checksum", "X-Amz-Checksum-"}
	// singleValueHeaders are not lists, so a handler reads only their first line.
	singleValueHeaders = []string{api.IfNotDeletedHeader, api.IfPublicRevisionHeader, api.IdempotencyKeyHeader, "Upload-Offset", "Upload-Length", "Upload-Metadata"}
	// tusHeaders are checked by package tus, in a creation or a chunk.
	tusHeaders = []string{"If-Match", "If-None-Match", api.IfNotDeletedHeader, api.IfPublicRevisionHeader, api.DigestHeader, "Upload-Offset", "Upload-Concat"}
)

// declaredInput is what api.OpenAPI declares for one operation. The zero value accepts nothing.
type declaredInput struct {
	queryTypes map[string]string // the schema's type, by parameter name
	mayBeEmpty []string          // names of parameters
	headers    []string
	hasBody    bool
}

type openAPIParameter struct {
	Reference       string `yaml:"$ref"`
	Name, In        string
	Schema          struct{ Type string }
	AllowEmptyValue bool `yaml:"allowEmptyValue"`
}

type openAPIOperation struct {
	Parameters  []openAPIParameter
	RequestBody any `yaml:"requestBody"`
}

// getDeclaredInputs returns the input of each operation, by its pattern in an http.ServeMux.
var getDeclaredInputs = sync.OnceValue(func() map[string]declaredInput {
	var document struct {
		Paths map[string]struct {
			Parameters []openAPIParameter
			Operations map[string]openAPIOperation `yaml:",inline"`
		}
		Components struct{ Parameters map[string]openAPIParameter }
	}
	if err := yaml.Unmarshal([]byte(api.OpenAPI), &document); err != nil {
		panic(err) // The document is a constant.
	}
	inputs := map[string]declaredInput{}
	for template, item := range document.Paths {
		for method, operation := range item.Operations {
			input := declaredInput{queryTypes: map[string]string{}, hasBody: operation.RequestBody != nil}
			for _, parameter := range slices.Concat(item.Parameters, operation.Parameters) {
				if parameter.Reference != "" {
					parameter = document.Components.Parameters[path.Base(parameter.Reference)]
				}
				switch parameter.In {
				case "query":
					if input.queryTypes[parameter.Name] = parameter.Schema.Type; parameter.AllowEmptyValue {
						input.mayBeEmpty = append(input.mayBeEmpty, parameter.Name)
					}
				case "header":
					input.headers = append(input.headers, parameter.Name)
				}
			}
			inputs[strings.ToUpper(method)+" "+template] = input
		}
	}
	return inputs
})

// refuseUndeclaredInput returns a problem for any input that the handler of pattern would ignore.
func refuseUndeclaredInput(writer http.ResponseWriter, request *http.Request, pattern string) error {
	if encoding := request.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "identity") && request.ContentLength != 0 {
		return api.NewProblem(http.StatusUnsupportedMediaType, "Content-Encoding is %.40q, expected a body without an encoding", encoding)
	}
	input := getDeclaredInputs()[pattern]
	if pattern == tus.BasePath && !tus.IsTermination(request) {
		input = declaredInput{headers: tusHeaders, hasBody: true}
	}
	if err := cmp.Or(input.checkQuery(request.URL.RawQuery), input.checkHeaders(request), input.checkTrailers(request, pattern)); err != nil {
		return err
	}
	if input.hasBody || request.ContentLength == 0 {
		return nil
	}
	// Some clients send an empty JSON object or an empty chunked body with every request.
	if err := httpio.ReadJSON(writer, request, &struct{}{}); !errors.Is(err, httpio.ErrEmptyBody) {
		return err
	}
	return nil
}

func (d declaredInput) checkHeaders(request *http.Request) error {
	if !isWriteMethod(request.Method) {
		return nil
	}
	if key := request.Header.Get(api.IdempotencyKeyHeader); key != "" && request.Header.Get("If-Unmodified-Since") == key { // A client of v0.7.0 sends it.
		request.Header.Del("If-Unmodified-Since")
	}
	for name, values := range request.Header {
		isRestricting := isRestrictingField(name)
		isDeclared := slices.Contains(d.headers, name) || name == "Content-Digest" && slices.Contains(d.headers, api.DigestHeader)
		switch {
		case isRestricting && !isDeclared:
			return api.NewProblem(http.StatusBadRequest, "%s %.200s does not support the header %.80s%s", request.Method, request.URL.Path, name, adviceByHeader[name])
		case isRestricting && slices.Contains(values, ""):
			return api.NewProblem(http.StatusBadRequest, "the header %s is empty", name)
		case len(values) > 1 && slices.Contains(singleValueHeaders, name):
			return api.NewProblem(http.StatusBadRequest, "the request has %d values of %s, expected one", len(values), name)
		}
	}
	return nil
}

func isRestrictingField(name string) bool {
	return slices.ContainsFunc(restrictingPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// checkTrailers refuses the announced ones that parseBodyDigest does not read.
func (d declaredInput) checkTrailers(request *http.Request, pattern string) error {
	// parseBodyDigest refuses a dropped one after the body, because a proxy answers an earlier refusal with 502.
	readsDigest := pattern != tus.BasePath && slices.Contains(d.headers, api.DigestHeader) && (request.ContentLength < 0 || request.Trailer == nil)
	for _, name := range listAnnouncedTrailers(request.Header, request.Trailer) {
		isApplied := request.Header[name] != nil || readsDigest && slices.Contains(digestFields, name)
		if isWriteMethod(request.Method) && isRestrictingField(name) && !isApplied {
			return newTrailerProblem(name)
		}
	}
	return nil
}

func newTrailerProblem(name string) *api.Problem {
	return api.NewProblem(http.StatusBadRequest, "the trailer %.80s is not supported here: only the digest of a PUT without Content-Length may be a trailer", name)
}

var adviceByHeader = map[string]string{
	"If-Unmodified-Since": ": use If-Match with the version",
	"Content-Range":       ": writes are whole, and /v1/uploads/ resumes an upload",
	"Content-Md5":         ": instead of Content-MD5, an upload may have " + api.DigestHeader,
}

func (d declaredInput) checkQuery(rawQuery string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil { // URL.Query would drop the parameter.
		return api.NewProblem(http.StatusBadRequest, "invalid query string: %s", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		valueType, isDeclared := d.queryTypes[name]
		switch _, err := strconv.ParseBool(query.Get(name)); {
		case len(d.queryTypes) == 0:
			return api.NewProblem(http.StatusBadRequest, "unknown query parameter %.80q, expected none", name)
		case !isDeclared:
			return api.NewProblem(http.StatusBadRequest, "unknown query parameter %.80q, expected one of: %s", name, strings.Join(slices.Sorted(maps.Keys(d.queryTypes)), ", "))
		case len(query[name]) > 1 && valueType != "array":
			return api.NewProblem(http.StatusBadRequest, "the query has %d values of %s, expected one", len(query[name]), name)
		case slices.Contains(query[name], "") && !slices.Contains(d.mayBeEmpty, name): // It would count as absent.
			return api.NewProblem(http.StatusBadRequest, "the query parameter %s is empty", name)
		case valueType == "boolean" && err != nil:
			return api.NewProblem(http.StatusBadRequest, "%s is %.40q, expected true or false", name, query.Get(name))
		}
	}
	return nil
}

// getBooleanParameter returns nil for an absent parameter. checkQuery has refused an invalid value.
func getBooleanParameter(query url.Values, name string) *bool {
	if value, err := strconv.ParseBool(query.Get(name)); err == nil {
		return &value
	}
	return nil
}

func isWriteMethod(method string) bool {
	return method != http.MethodGet && method != http.MethodHead && method != http.MethodOptions
}
