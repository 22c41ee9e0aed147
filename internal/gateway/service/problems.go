package service

import (
	"context"
	"errors"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

var statusByError = []struct {
	target error
	status int
}{
	{spool.ErrUnreadable, http.StatusServiceUnavailable},
	{catalog.ErrRepeated, http.StatusConflict},
	{catalog.ErrOutcomeUnknown, http.StatusConflict},
	{catalog.ErrUpgradeIncomplete, http.StatusConflict},
	{catalog.ErrVersionTrashed, http.StatusConflict},
	{catalog.ErrStandby, http.StatusConflict},
	{catalog.ErrSiteChanged, http.StatusConflict},
	{videostate.ErrIDInUse, http.StatusConflict},
	{changelog.ErrCursorExpired, http.StatusGone},
	{changelog.ErrInvalidCursor, http.StatusBadRequest},
	{media.ErrUnsupported, http.StatusUnsupportedMediaType},
	{dash.ErrNoMPD, http.StatusNotFound},
	{media.ErrInvalid, http.StatusUnprocessableEntity},
	{media.ErrTooLarge, http.StatusRequestEntityTooLarge},
	{video.ErrEmptyPeriod, http.StatusConflict},
	{video.ErrPreconditionFailed, http.StatusPreconditionFailed},
	{ingest.ErrUnavailable, http.StatusServiceUnavailable},
	{kv.ErrUnavailable, http.StatusServiceUnavailable},
	{fetch.ErrUnavailable, http.StatusServiceUnavailable},
	{context.DeadlineExceeded, http.StatusServiceUnavailable},
	{context.Canceled, http.StatusServiceUnavailable},
	{kv.ErrNotFound, http.StatusNotFound},
}

func ToProblem(err error) *api.Problem {
	if problem, found := errors.AsType[*api.Problem](err); found && !errors.Is(err, ingest.ErrUnconfirmed) { // A refusal would deny that it may take effect.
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
