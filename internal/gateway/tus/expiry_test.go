package tus_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/tus"
)

func TestExpiryFollowsTheClusterTime(t *testing.T) {
	for name, test := range map[string]struct {
		// The times of the creation, of an empty PATCH and of a restart, relative to the wall clock.
		createdHours, renewedHours, restartedHours int
		isSynchronized                             bool
		expectedStatus                             int
	}{
		"wall clock is ahead":     {-25, -25, -25, true, http.StatusOK},
		"cluster time is unknown": {-25, -25, 0, false, http.StatusOK},
		"renewed":                 {-25, -23, 0, true, http.StatusOK},
		"expired":                 {-26, -25, 0, true, http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			startAt := func(hours int, isSynchronized bool) *fixture {
				readClock := func() (time.Time, bool) { return time.Now().Add(time.Duration(hours) * time.Hour), isSynchronized }
				return startFixtureWithMiddleware(t, tus.Config{Directory: directory, ReadClock: readClock}, http.Handler.ServeHTTP)
			}
			path := startAt(test.createdHours, true).create("clip", 5).header.Get("Location")
			createdAt := time.Now().Add(time.Duration(test.createdHours) * time.Hour)
			require.NoError(t, os.Chtimes(filepath.Join(directory, filepath.Base(path)), createdAt, createdAt))
			require.Equal(t, http.StatusNoContent, startAt(test.renewedHours, false).patch(path, 0, "").status)
			require.Equal(t, test.expectedStatus, startAt(test.restartedHours, test.isSynchronized).head(path).status)
		})
	}
}
