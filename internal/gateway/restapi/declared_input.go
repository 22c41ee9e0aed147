package restapi

import (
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

// conditionHeaders restrict a write, so an operation that does not enforce one must refuse it.
var conditionHeaders = []string{"If-Match", "If-None-Match", api.IfNotDeletedHeader, api.IfPublicRevisionHeader}

// declaredInput is what api.OpenAPI declares for one operation. The zero value accepts nothing.
type declaredInput struct {
	queryTypes map[string]string // the schema's type, by parameter name
	headers    []string
	hasBody    bool
}

type openAPIParameter struct {
	Reference string `yaml:"$ref"`
	Name, In  string
	Schema    struct{ Type string }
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
					input.queryTypes[parameter.Name] = parameter.Schema.Type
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
	} else if request.Header.Get("Content-Md5") != "" {
		return api.NewProblem(http.StatusBadRequest, "the header Content-MD5 is not supported, expected %s", api.DigestHeader)
	}
	input := getDeclaredInputs()[pattern]
	if err := input.checkQuery(request.URL.RawQuery); err != nil || pattern == tus.BasePath { // Package tus checks its headers and bodies.
		return err
	}
	for _, name := range conditionHeaders {
		if isWriteMethod(request.Method) && len(request.Header[name]) > 0 && !slices.Contains(input.headers, name) {
			return api.NewProblem(http.StatusBadRequest, "%s does not support the header %s", pattern, name)
		}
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
