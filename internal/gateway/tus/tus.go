// Package tus serves resumable uploads (tus 1.0) from a bounded, expiring spool directory.
package tus

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tus/tusd/v2/pkg/filestore"
	tusd "github.com/tus/tusd/v2/pkg/handler"
	"github.com/tus/tusd/v2/pkg/memorylocker"
	expslog "golang.org/x/exp/slog"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/spool"
)

// BasePath is where a gateway mounts the handler, behind its token check.
const BasePath = "/v1/uploads/"

// Ingest stores a complete upload durably. An *api.Problem error sets the response's status.
type Ingest func(ctx context.Context, request ingest.Request, source io.ReaderAt, size int64) (*api.Video, error)

// Config configures the handler.
type Config struct {
	// Directory holds the partial uploads, which survive a restart. Nothing else may use it.
	Directory      string
	MaxUploadBytes int64
	Logger         *slog.Logger
	Ingest         Ingest
	// CheckSpace fails unless size more bytes fit in Directory. The default asks the file system.
	CheckSpace func(size int64) error
	// CheckPrecondition refuses the creation of a conditional upload that Ingest would refuse now.
	CheckPrecondition func(ctx context.Context, id string, precondition video.Precondition) *api.Problem
}

// New returns the handler of BasePath. It removes expired uploads until ctx ends.
func New(ctx context.Context, config Config) (http.Handler, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.CheckSpace == nil {
		config.CheckSpace = spool.Directory(config.Directory).CheckSpace
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	uploads := &store{config: config, files: filestore.FileStore{Path: config.Directory, DirModePerm: 0o700, FileModePerm: 0o600}}
	uploads.partialCount = uploads.removeExpired(ctx)
	composer := tusd.NewStoreComposer()
	composer.UseCore(uploads)
	composer.UseTerminater(uploads)
	memorylocker.New().UseIn(composer)
	protocol, err := tusd.NewHandler(tusd.Config{
		StoreComposer:   composer,
		BasePath:        BasePath,
		DisableDownload: true,
		Cors:            &tusd.CorsConfig{Disable: true},
		Logger:          expslog.New(expslog.NewTextHandler(io.Discard, nil)),
	})
	if err != nil {
		return nil, err
	}
	go uploads.removeExpiredUntilDone(ctx)
	return http.StripPrefix(BasePath, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			uploads.serveRecord(writer, request.URL.Path)
			return
		}
		if len(request.Header["Upload-Concat"]) > 0 {
			concatenationProblem.Write(writer)
			return
		}
		if request.Method == http.MethodPatch && request.Context().Err() != nil {
			abortedProblem.Write(writer) // Taking the upload's lock would interrupt the client's next request.
			return
		}
		adapter := &responseAdapter{ResponseWriter: writer, maxUploadBytes: config.MaxUploadBytes}
		protocol.ServeHTTP(adapter, request.WithContext(context.WithValue(request.Context(), exchangeKey{}, exchange{writer, request})))
		switch adapter.errorStatus {
		case http.StatusServiceUnavailable:
			writer.Header().Set("Retry-After", "1")
		case http.StatusPreconditionFailed: // The protocol requires the header, which tusd omits.
			writer.Header().Set("Tus-Version", "1.0.0")
		}
		if adapter.errorStatus != 0 {
			writer.Header().Del("Content-Length")
			detail := cmp.Or(strings.TrimSpace(adapter.errorText.String()), http.StatusText(adapter.errorStatus))
			api.NewProblem(adapter.errorStatus, "%s", detail).Write(writer)
		}
	})), nil
}

var abortedProblem = api.NewProblem(http.StatusServiceUnavailable, "the request was aborted before its body was read")

type exchangeKey struct{}

// exchange is what the data store needs to know of a request.
type exchange struct {
	writer  http.ResponseWriter
	request *http.Request
}

// clearDeadlines lifts tusd's network timeouts, which an ingest may outlast.
func (e exchange) clearDeadlines() {
	controller := http.NewResponseController(e.writer)
	// Both fail only for a writer without deadlines.
	_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
}

// responseAdapter holds back tusd's plain-text errors, makes Location relative so that it is valid
// behind a proxy, and announces the limits that the data store enforces.
type responseAdapter struct {
	http.ResponseWriter
	maxUploadBytes int64
	errorStatus    int
	errorText      strings.Builder
}

func (a *responseAdapter) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *responseAdapter) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		a.errorStatus = status
		return
	}
	header := a.Header()
	_, uploadID, isCreated := strings.Cut(header.Get("Location"), BasePath)
	if isCreated {
		header.Set("Location", BasePath+uploadID)
	}
	if isCreated || (status == http.StatusNoContent && header.Get("Upload-Offset") != "") {
		header.Set("Upload-Expires", time.Now().Add(partialExpiry).UTC().Format(http.TimeFormat))
	}
	if extensions := header.Get("Tus-Extension"); extensions != "" {
		header.Set("Tus-Extension", extensions+",expiration")
		header.Set("Tus-Max-Size", strconv.FormatInt(a.maxUploadBytes, 10))
	}
	a.ResponseWriter.WriteHeader(status)
}

func (a *responseAdapter) Write(data []byte) (int, error) {
	if a.errorStatus != 0 {
		return a.errorText.Write(data)
	}
	return a.ResponseWriter.Write(data)
}

func convertProblem(problem *api.Problem) error {
	return tusd.Error{ErrorCode: "ERR_VODSTORE", Message: problem.Detail, HTTPResponse: tusd.HTTPResponse{StatusCode: problem.Status, Body: problem.Detail}}
}

// convertDiskError makes a full or failing spool disk a reason to retry, possibly on another gateway.
func (s *store) convertDiskError(err error) error {
	if err == nil {
		return nil
	}
	s.config.Logger.Warn("cannot spool a resumable upload", "error", err)
	return convertProblem(api.NewProblem(http.StatusServiceUnavailable, "cannot spool the upload: %s", err))
}
