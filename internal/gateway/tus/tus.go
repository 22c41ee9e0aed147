// Package tus serves resumable uploads (tus 1.0) from a bounded, expiring spool directory.
package tus

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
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
	"github.com/sovira/vodstore/internal/platform/fsync"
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
	// ReadClock returns the cluster's time, by which uploads expire. The default is the wall clock.
	ReadClock func() (now time.Time, isSynchronized bool)
	// CheckSpace fails unless size more bytes fit in Directory. The default asks the file system.
	CheckSpace func(size int64) error
	// SyncPaths makes the creation and the termination of an upload durable. The default is fsync.SyncPaths.
	SyncPaths func(paths ...string) error
	// CheckPrecondition refuses the creation of a conditional upload that Ingest would refuse now.
	CheckPrecondition func(ctx context.Context, id string, precondition video.Precondition) *api.Problem
}

// New returns the handler of BasePath. It removes expired uploads until ctx ends.
func New(ctx context.Context, config Config) (http.Handler, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.ReadClock == nil {
		config.ReadClock = func() (time.Time, bool) { return time.Now(), true }
	}
	if config.CheckSpace == nil {
		config.CheckSpace = spool.Directory(config.Directory).CheckSpace
	}
	if config.SyncPaths == nil {
		config.SyncPaths = fsync.SyncPaths
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	uploads := &store{config: config, files: filestore.FileStore{Path: config.Directory, DirModePerm: 0o700, FileModePerm: 0o600}}
	uploads.chunks.locks = memorylocker.New()
	uploads.partialCount = uploads.removeExpired(ctx)
	composer := tusd.NewStoreComposer()
	composer.UseCore(uploads)
	composer.UseTerminater(uploads)
	composer.UseLocker(interruptingLocker{memorylocker.New()})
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
		if request.Context().Err() != nil {
			abortedProblem.Write(writer) // Taking the upload's lock could interrupt the client's next request.
			return
		}
		requestContext, cancel := context.WithCancel(request.Context())
		defer cancel()
		adapter := &responseAdapter{interruptibleWriter: &interruptibleWriter{ResponseWriter: writer, cancelRequest: cancel}, store: uploads, request: request, uploadID: strings.Trim(request.URL.Path, "/")}
		if request.Method == http.MethodHead && uploads.ingests.pollIngest(adapter.uploadID) {
			writer.Header().Set(api.UploadStoringHeader, "true")
			writeProblem(writer, api.NewProblem(http.StatusServiceUnavailable, "the upload is being stored"))
			return
		}
		if IsTermination(request) && request.Header.Get("Tus-Resumable") == "1.0.0" {
			uploads.ingests.cancelIngest(adapter.uploadID)
		}
		if isChunk(request) {
			unlock, problem := uploads.chunks.lockUpload(request.Context(), adapter.uploadID)
			if problem != nil {
				writeProblem(writer, problem)
				return
			}
			defer unlock()
		}
		body := &countedBody{ReadCloser: request.Body}
		inner := request.WithContext(context.WithValue(requestContext, exchangeKey{}, exchange{adapter.interruptibleWriter, request, body}))
		inner.Body = body
		protocol.ServeHTTP(adapter, inner)
		adapter.writeError()
	})), nil
}

// IsTermination reports whether request deletes an upload.
func IsTermination(request *http.Request) bool {
	return request.Method == http.MethodDelete || request.Method == http.MethodPost && request.Header.Get("X-Http-Method-Override") == http.MethodDelete
}

var abortedProblem = api.NewProblem(http.StatusServiceUnavailable, "the client has aborted the request")

type exchangeKey struct{}

// exchange is what the data store needs to know of a request.
type exchange struct {
	writer  *interruptibleWriter
	request *http.Request
	body    *countedBody
}

// countedBody shows how a request body has ended, because tusd reports each of its errors to the data store as io.EOF.
type countedBody struct {
	io.ReadCloser
	byteCount int64
	hasEnded  bool
}

func (b *countedBody) Read(destination []byte) (int, error) {
	count, err := b.ReadCloser.Read(destination)
	b.byteCount, b.hasEnded = b.byteCount+int64(count), errors.Is(err, io.EOF)
	if problem, found := errors.AsType[*api.Problem](err); found {
		return count, convertProblem(problem)
	}
	return count, err
}

func (b *countedBody) hasEndedAfter(byteCount int64) bool {
	return b.hasEnded && b.byteCount == byteCount
}

// clearDeadlines lifts tusd's network timeouts, which an ingest may outlast.
func (e exchange) clearDeadlines() {
	controller := http.NewResponseController(e.writer)
	// Both fail only for a writer without deadlines.
	_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
}

// convertProblem passes a problem through tusd as JSON, which responseAdapter decodes.
func convertProblem(problem *api.Problem) error {
	encoded, _ := json.Marshal(problem) // It has no value that JSON cannot represent.
	return tusd.Error{ErrorCode: "ERR_VODSTORE", Message: problem.Detail, HTTPResponse: tusd.HTTPResponse{StatusCode: problem.Status, Body: string(encoded)}}
}

// convertDiskError makes a full or failing spool disk a reason to retry, possibly on another gateway.
func (s *store) convertDiskError(err error) error {
	if err == nil {
		return nil
	}
	s.config.Logger.Warn("cannot spool a resumable upload", "error", err)
	return convertProblem(api.NewProblem(http.StatusServiceUnavailable, "cannot spool the upload: %s", err))
}
