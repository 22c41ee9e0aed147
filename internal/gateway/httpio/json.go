package httpio

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	strictjson "github.com/go-json-experiment/json"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/response"
)

const maxJSONBodyBytes = 64 << 10

// DescribeBodyError keeps the problem of a revocableBody.
func DescribeBodyError(description string, err error) error {
	if problem, found := errors.AsType[*api.Problem](err); found {
		return problem
	}
	return api.NewProblem(http.StatusBadRequest, "%s: %s", description, err)
}

func ReadJSON(writer http.ResponseWriter, request *http.Request, value any) error {
	return ReadLimitedJSON(writer, request, maxJSONBodyBytes, value)
}

var ErrEmptyBody = api.NewProblem(http.StatusBadRequest, "the body is empty, expected JSON")

// ReadLimitedJSON refuses unknown and repeated fields. Unlike encoding/json, it distinguishes names by case.
func ReadLimitedJSON(writer http.ResponseWriter, request *http.Request, maxBytes int64, value any) error {
	return readBoundedJSON(writer, request, maxBytes, maxJSONElementBytes, value)
}

// ReadJSONWithLongValues is ReadLimitedJSON for a body that one value may fill.
func ReadJSONWithLongValues(writer http.ResponseWriter, request *http.Request, maxBytes int, value any) error {
	return readBoundedJSON(writer, request, int64(maxBytes), maxBytes, value)
}

func readBoundedJSON(writer http.ResponseWriter, request *http.Request, maxBytes int64, maxElementBytes int, value any) error {
	ExtendReadDeadline(writer)
	text, err := io.ReadAll(&boundedJSONReader{source: http.MaxBytesReader(writer, request.Body, maxBytes), maxElementBytes: maxElementBytes})
	if err != nil {
		return DescribeBodyError("invalid JSON body", err)
	}
	if ClearReadDeadline(writer); len(text) == 0 {
		return ErrEmptyBody
	} else if !utf8.Valid(text) {
		return api.NewProblem(http.StatusBadRequest, "invalid JSON body: it is not UTF-8")
	}
	err = strictjson.Unmarshal(text, value, strictjson.RejectUnknownMembers(true))
	if semantic, found := errors.AsType[*strictjson.SemanticError](err); found && errors.Is(err, strictjson.ErrUnknownName) {
		return api.NewProblem(http.StatusBadRequest, "invalid JSON body: unknown field %.200q", strings.TrimPrefix(string(semantic.JSONPointer), "/"))
	} else if err != nil {
		return api.NewProblem(http.StatusBadRequest, "invalid JSON body: %.1000s", err)
	}
	return nil
}

func WriteJSON(writer http.ResponseWriter, status int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	response.ExtendWriteDeadline(writer, len(encoded))
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(encoded, '\n')) // An error means that the client has gone.
	return nil
}
