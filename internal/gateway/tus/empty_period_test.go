package tus_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

func TestEmptyPeriodIsNoConflictOfOffsets(t *testing.T) {
	f := startFixture(t)
	path := f.create("clip", 5).header.Get("Location")
	f.nextProblem.Store(api.NewProblem(http.StatusConflict, "commit: %s", video.ErrEmptyPeriod))
	require.Equal(t, http.StatusUnprocessableEntity, f.patch(path, 0, "hello").status)
}
