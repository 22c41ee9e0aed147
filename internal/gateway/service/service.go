// Package service has the operations on videos, for every protocol: uploads, deletes, edits of tracks and
// public files, and their idempotency. It handles no HTTP request, and its refusals are api.Problem values.
package service

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/download"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/bytesize"
)

// Config has the parts of the gateway that a service uses.
type Config struct {
	Catalog        *catalog.Catalog
	Nodes          *membership.Table
	Reader         *fetch.Reader
	Versions       *versions.Table
	Playback       *playback.Server
	Uploader       *ingest.Uploader
	Downloads      *download.Pool
	SpoolDir       spool.Directory
	MaxUploadBytes bytesize.Size
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Service is safe for concurrent use.
type Service struct {
	Config
	uploadSlots *semaphore.Weighted
	trackEdits  videoLocks
	refusals    uploadRefusals

	uploadCount, uploadedBytes prometheus.Counter
}

// New registers the metrics of uploads with config.Metrics.
func New(config Config) *Service {
	factory := promauto.With(config.Metrics)
	return &Service{
		Config:        config,
		uploadSlots:   semaphore.NewWeighted(maxUploadCount),
		refusals:      uploadRefusals{counts: newUploadRefusalCounter(config.Metrics)},
		uploadCount:   factory.NewCounter(prometheus.CounterOpts{Name: "uploads_total", Help: "Uploads acknowledged."}),
		uploadedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "uploaded_bytes_total", Help: "Source bytes of the acknowledged uploads."}),
	}
}
