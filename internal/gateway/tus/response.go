package tus

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"

	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/sovira/vodstore/api"
)

// responseAdapter holds back tusd's plain-text errors, makes Location relative so that it is valid
// behind a proxy, and announces the limits that the data store enforces.
type responseAdapter struct {
	http.ResponseWriter
	store       *store
	request     *http.Request
	uploadID    string
	errorStatus int
	errorText   strings.Builder
}

func (a *responseAdapter) Unwrap() http.ResponseWriter { return a.ResponseWriter }

// WriteHeader runs under the upload's lock.
func (a *responseAdapter) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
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
		header.Set("Upload-Expires", time.Now().Add(partialExpiry).UTC().Format(http.TimeFormat))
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
	status, detail := a.errorStatus, strings.TrimSpace(a.errorText.String())
	if strings.HasPrefix(detail, tusd.ErrUploadInterrupted.ErrorCode) {
		status = http.StatusServiceUnavailable // The cause may be a delayed HEAD, and clients give up after tusd's 400.
	}
	if status != 0 {
		a.Header().Del("Content-Length")
		writeProblem(a.ResponseWriter, api.NewProblem(status, "%s", cmp.Or(detail, http.StatusText(status))))
	}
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
