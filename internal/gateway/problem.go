package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"

	strictjson "github.com/go-json-experiment/json"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const maxJSONBodyBytes = 64 << 10

// handlerFunc is a handler that returns its error instead of writing it.
type handlerFunc func(http.ResponseWriter, *http.Request) error

func (g *gateway) adapt(handler handlerFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := g.waitForRegistry(request.Context())
		if err == nil {
			err = handler(writer, request)
		}
		if err != nil {
			g.writeError(writer, request, err)
		}
	})
}

func (g *gateway) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	problem, header := toProblem(err), writer.Header()
	if request.Context().Err() == nil {
		g.metrics.recordProblem(problem.Status)
		if problem.Status == http.StatusInternalServerError {
			g.node.Logger.Error("request failed", "method", request.Method, "operation", request.Pattern, "error", err)
		}
	}
	if problem.Status == http.StatusServiceUnavailable && header.Get("Retry-After") == "" {
		header.Set("Retry-After", "1")
	}
	if isUnrouted := request.Pattern == ""; isUnrouted && problem.Status == http.StatusServiceUnavailable && request.Header.Get(api.IdempotencyKeyHeader) != "" {
		header.Set(api.IdempotencyOutcomeHeader, api.OutcomeNotApplied)
	}
	for _, name := range []string{"Content-Length", "Content-Range", "Etag"} {
		header.Del(name)
	}
	header.Set("Cache-Control", "no-store")
	problem.Write(writer)
}

var statusByError = []struct {
	target error
	status int
}{
	{catalog.ErrRepeated, http.StatusConflict},
	{catalog.ErrOutcomeUnknown, http.StatusConflict},
	{media.ErrUnsupported, http.StatusUnsupportedMediaType},
	{dash.ErrNoMPD, http.StatusNotFound},
	{media.ErrInvalid, http.StatusUnprocessableEntity},
	{media.ErrTooLarge, http.StatusRequestEntityTooLarge},
	{video.ErrPreconditionFailed, http.StatusPreconditionFailed},
	{ingest.ErrUnavailable, http.StatusServiceUnavailable},
	{kv.ErrUnavailable, http.StatusServiceUnavailable},
	{fetch.ErrUnavailable, http.StatusServiceUnavailable},
	{context.DeadlineExceeded, http.StatusServiceUnavailable},
	{context.Canceled, http.StatusServiceUnavailable},
	{kv.ErrNotFound, http.StatusNotFound},
}

func toProblem(err error) *api.Problem {
	if problem, found := errors.AsType[*api.Problem](err); found {
		return problem
	}
	for _, entry := range statusByError {
		if errors.Is(err, entry.target) {
			problem := api.NewProblem(entry.status, "%s", err)
			problem.OutcomeUnknown = errors.Is(err, catalog.ErrOutcomeUnknown)
			return problem
		}
	}
	return api.NewProblem(http.StatusInternalServerError, "%s", err)
}

// describeBodyError keeps the problem of a revocableBody.
func describeBodyError(description string, err error) error {
	if problem, found := errors.AsType[*api.Problem](err); found {
		return problem
	}
	return api.NewProblem(http.StatusBadRequest, "%s: %s", description, err)
}

func readJSON(writer http.ResponseWriter, request *http.Request, value any) error {
	return readLimitedJSON(writer, request, maxJSONBodyBytes, value)
}

var errEmptyBody = api.NewProblem(http.StatusBadRequest, "the body is empty, expected JSON")

// readLimitedJSON refuses unknown and repeated fields. Unlike encoding/json, it distinguishes names by case.
func readLimitedJSON(writer http.ResponseWriter, request *http.Request, maxBytes int64, value any) error {
	extendReadDeadline(writer)
	text, err := io.ReadAll(&boundedJSONReader{source: http.MaxBytesReader(writer, request.Body, maxBytes)})
	if err != nil {
		return describeBodyError("invalid JSON body", err)
	}
	if clearReadDeadline(writer); len(text) == 0 {
		return errEmptyBody
	} else if !utf8.Valid(text) {
		return api.NewProblem(http.StatusBadRequest, "invalid JSON body: it is not UTF-8")
	}
	err = strictjson.Unmarshal(text, value, strictjson.RejectUnknownMembers(true))
	if semantic, found := errors.AsType[*strictjson.SemanticError](err); found && errors.Is(err, strictjson.ErrUnknownName) {
		return api.NewProblem(http.StatusBadRequest, "invalid JSON body: unknown field %.200q", strings.TrimPrefix(string(semantic.JSONPointer), "/"))
	} else if err != nil {
		return describeBodyError("invalid JSON body", err)
	}
	return nil
}

func writeJSON(writer http.ResponseWriter, status int, value any) error {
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
