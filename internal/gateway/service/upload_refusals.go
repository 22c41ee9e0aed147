package service

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// uploadRefusalLifetime is how long health names a refusal that no success has followed.
const uploadRefusalLifetime = 20 * time.Second

// uploadRefusals counts the uploads that get 503, and remembers the last. The zero value has no metric.
type uploadRefusals struct {
	counts *prometheus.CounterVec

	mutex       sync.Mutex // guards the following fields
	reason      control.UploadRefusal
	sourceBytes int64
	refusedAt   time.Time
}

// classifyUploadError returns "" for an error that is not the cluster's.
func classifyUploadError(err error) control.UploadRefusal {
	_, isBacklog := errors.AsType[*transport.BacklogError](err)
	switch {
	case errors.Is(err, catalog.ErrTooFewMarkers):
		return control.RefusalMarkers
	case errors.Is(err, kv.ErrUnavailable):
		return control.RefusalCatalog
	case !errors.Is(err, ingest.ErrUnavailable):
		return ""
	case isBacklog:
		return control.RefusalOverload
	case strings.Contains(err.Error(), "no space"): // The write protocol carries only the text of a node's error.
		return control.RefusalSpace
	}
	return control.RefusalNodes
}

// recordResult follows each attempt to store a source. The success of a smaller one ends no refusal.
func (r *uploadRefusals) recordResult(ctx context.Context, sourceBytes int64, err error) {
	if reason := classifyUploadError(err); reason != "" && ctx.Err() == nil {
		r.recordRefusal(reason, sourceBytes)
	} else if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if sourceBytes >= r.sourceBytes || r.reason != control.RefusalSpace {
			r.reason = ""
		}
	}
}

func (r *uploadRefusals) recordRefusal(reason control.UploadRefusal, sourceBytes int64) {
	if r.counts != nil {
		r.counts.WithLabelValues(string(reason)).Inc()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reason, r.sourceBytes, r.refusedAt = reason, sourceBytes, time.Now()
}

func (r *uploadRefusals) getRecentReason() control.UploadRefusal {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.refusedAt) > uploadRefusalLifetime {
		return ""
	}
	return r.reason
}

// CheckSpoolSpace is for resumable uploads.
func (s *Service) CheckSpoolSpace(size int64) error {
	err := s.SpoolDir.CheckSpace(size)
	if err != nil {
		s.refusals.recordRefusal(control.RefusalSpool, size)
	}
	return err
}

// ReportSpoolFailure returns the refusal of an upload that the spool directory cannot hold.
func (s *Service) ReportSpoolFailure(err error) error {
	s.Logger.Warn("cannot spool an upload", "error", err)
	s.refusals.recordRefusal(control.RefusalSpool, 0)
	return api.NewProblem(http.StatusServiceUnavailable, "cannot spool the upload: %s", err)
}

// GetRecentRefusal returns the reason for which uploads are being refused, or "".
func (s *Service) GetRecentRefusal() control.UploadRefusal { return s.refusals.getRecentReason() }

func newUploadRefusalCounter(registerer prometheus.Registerer) *prometheus.CounterVec {
	counts := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "upload_refusals_total", Help: "Uploads that got 503, by reason."}, []string{"reason"})
	for reason := range control.UploadRefusalCauses {
		counts.WithLabelValues(string(reason)) // An increase needs the zero.
	}
	return counts
}
