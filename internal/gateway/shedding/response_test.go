package shedding

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type timedRecorder struct {
	*httptest.ResponseRecorder
	lastWriteAt    time.Time
	longestSilence time.Duration
}

func (r *timedRecorder) Write(data []byte) (int, error) {
	if !r.lastWriteAt.IsZero() {
		r.lastWriteAt, r.longestSilence = time.Now(), max(r.longestSilence, time.Since(r.lastWriteAt))
	}
	return r.ResponseRecorder.Write(data)
}

func TestWriterWithholdsOnlyTheLastBytes(t *testing.T) {
	for name, test := range map[string]struct {
		hold, readTime, expectedTime time.Duration
		expectedAtOnce               string
	}{
		"no hold":                        {0, time.Second, time.Second, "segment"},
		"hold that includes the read":    {maxHold, time.Second, maxHold, "seg"},
		"read that has outlasted a hold": {4 * time.Second, 5 * time.Second, 5 * time.Second, "seg"},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder, arrivedAt := &timedRecorder{ResponseRecorder: httptest.NewRecorder()}, time.Now()
			writer := NewWriter(recorder)
			time.Sleep(test.readTime)
			(&Signal{Hold: test.hold}).SetHeaders(writer.Header())
			writer.Header().Set("Content-Length", "7")
			for _, part := range []string{"se", "", "gme", "nt", ""} {
				count, err := writer.Write([]byte(part))
				require.NoError(t, err, name)
				require.Len(t, part, count, name)
			}
			require.Equal(t, test.expectedAtOnce, recorder.Body.String(), name)
			recorder.lastWriteAt = time.Now()
			writer.Finish(t.Context())
			require.Less(t, recorder.longestSilence, 2*time.Second, name)
			require.Equal(t, "segment", recorder.Body.String(), name)
			require.Equal(t, test.expectedTime, time.Since(arrivedAt), name)
			require.Equal(t, test.hold > 0, recorder.Flushed, name)
			require.NotContains(t, recorder.Result().Header, holdHeader, name)
		})
	}
}

func TestCachesKeepALimitOnlyBriefly(t *testing.T) {
	setHeaders := func(maxBitrate float64) http.Header {
		header := http.Header{"Etag": {`"1"`}, "Cache-Control": {"public, max-age=86400"}}
		(&Signal{MaxBitrate: maxBitrate}).SetHeaders(header)
		return header
	}
	require.Equal(t, http.Header{"Cmsd-Dynamic": {`"vodstore";mb=4750`}, "Cache-Control": {"public, max-age=10"}}, setHeaders(4.75e6))
	require.Equal(t, http.Header{"Cmsd-Dynamic": {`"vodstore";mb=1000000000`}, "Cache-Control": {"public, max-age=86400"}, "Etag": {`"1"`}}, setHeaders(UnlimitedBitrate))
	require.Equal(t, http.Header{"Cache-Control": {"public, max-age=86400"}, "Etag": {`"1"`}}, setHeaders(0))
}

func TestLimitNeverExtendsCaching(t *testing.T) {
	for original, expected := range map[string]string{
		"no-store":                         "no-store",
		"public, max-age=3, immutable":     "public, max-age=3, immutable",
		"public, max-age=86400, immutable": "public, max-age=10",
	} {
		header := http.Header{"Cache-Control": {original}}
		(&Signal{MaxBitrate: 1e6}).SetHeaders(header)
		require.Equal(t, expected, header.Get("Cache-Control"))
	}
}
