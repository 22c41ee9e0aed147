package tus

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/sovira/vodstore/api"
)

// responseAdapter holds back tusd's plain-text errors, makes Location relative so that it is valid
// behind a proxy, and announces the limits that the data store enforces.
type responseAdapter struct {
	*interruptibleWriter
	store       *store
	request     *http.Request
	uploadID    string
	errorStatus int
	errorText   strings.Builder
}

// WriteHeader runs under the upload's lock.
func (a *responseAdapter) WriteHeader(status int) {
	if a.startResponse(); status >= http.StatusBadRequest {
		a.errorStatus = status
		return
	}
	header := a.Header()
	_, createdID, isCreated := strings.Cut(header.Get("Location"), BasePath)
	if isCreated {
		a.uploadID = createdID
		header.Set("Location", BasePath+createdID)
	}
	hasOffset := header.Get("Upload-Offset") != ""
	if hasOffset && a.request.Context().Err() != nil { // The client will continue from an earlier offset.
		header.Del("Upload-Offset")
		a.errorStatus = abortedProblem.Status
		a.errorText.WriteString(abortedProblem.Detail)
		return
	} else if hasOffset {
		a.store.chunks.confirmChunk(a.uploadID)
	}
	if isCreated || (status == http.StatusNoContent && hasOffset) {
		now, _ := a.store.config.ReadClock()
		header.Set("Upload-Expires", now.Add(partialExpiry).UTC().Format(http.TimeFormat))
	}
	if extensions := header.Get("Tus-Extension"); extensions != "" {
		header.Set("Tus-Extension", extensions+",expiration")
		header.Set("Tus-Max-Size", strconv.FormatInt(a.store.config.MaxUploadBytes, 10))
	}
	a.ResponseWriter.WriteHeader(status)
}

func (a *responseAdapter) Write(data []byte) (int, error) {
	if a.errorStatus != 0 {
		return a.errorText.Write(data)
	}
	return a.ResponseWriter.Write(data)
}

// writeError sends the error that was held back, if there is one.
func (a *responseAdapter) writeError() {
	if a.errorStatus == 0 {
		return
	}
	text, problem := strings.TrimSpace(a.errorText.String()), &api.Problem{}
	if json.Unmarshal([]byte(text), problem) != nil {
		code, _, _ := strings.Cut(text, ":")
		if code == tusd.ErrReadTimeout.ErrorCode && a.startResponse() {
			code, text = tusd.ErrUploadInterrupted.ErrorCode, tusd.ErrUploadInterrupted.Error()
		} else if a.request.Method == http.MethodHead && a.errorStatus == http.StatusInternalServerError {
			code = tusd.ErrLockTimeout.ErrorCode // The response to HEAD has no text.
		}
		status := cmp.Or(retryableStatusByCode[code], a.errorStatus)
		problem = api.NewProblem(status, "%s", cmp.Or(text, http.StatusText(status)))
	}
	a.Header().Del("Content-Length")
	writeProblem(a.ResponseWriter, problem)
}

// retryableStatusByCode replaces tusd's statuses 400 and 500, after which clients give up.
var retryableStatusByCode = map[string]int{
	tusd.ErrUploadInterrupted.ErrorCode: http.StatusServiceUnavailable, // The cause may be a delayed HEAD.
	tusd.ErrLockTimeout.ErrorCode:       http.StatusServiceUnavailable,
	tusd.ErrReadTimeout.ErrorCode:       http.StatusRequestTimeout,
}

func writeProblem(writer http.ResponseWriter, problem *api.Problem) {
	switch problem.Status {
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	case http.StatusPreconditionFailed: // The protocol requires the header, which tusd omits.
		writer.Header().Set("Tus-Version", "1.0.0")
	}
	problem.Write(writer)
}
