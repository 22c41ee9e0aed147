package shedding

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriterWithholdsOnlyTheLastByte(t *testing.T) {
	for name, test := range map[string]struct {
		hold, readTime, expectedTime time.Duration
		expectedAtOnce               string
	}{
		"no hold":                        {0, time.Second, time.Second, "segment"},
		"hold that includes the read":    {4 * time.Second, time.Second, 4 * time.Second, "segmen"},
		"read that has outlasted a hold": {4 * time.Second, 5 * time.Second, 5 * time.Second, "segmen"},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder, arrivedAt := httptest.NewRecorder(), time.Now()
			writer := NewWriter(recorder)
			time.Sleep(test.readTime)
			(&Signal{Hold: test.hold}).SetHeaders(writer.Header())
			writer.Header().Set("Content-Length", "7")
			for _, part := range []string{"seg", "", "ment", ""} {
				count, err := writer.Write([]byte(part))
				require.NoError(t, err, name)
				require.Len(t, part, count, name)
			}
			require.Equal(t, test.expectedAtOnce, recorder.Body.String(), name)
			writer.Finish(t.Context())
			require.Equal(t, "segment", recorder.Body.String(), name)
			require.Equal(t, test.expectedTime, time.Since(arrivedAt), name)
			require.Equal(t, test.hold > 0, recorder.Flushed, name)
			require.NotContains(t, recorder.Result().Header, holdHeader, name)
		})
	}
}

func TestCachesKeepALimitOnlyBriefly(t *testing.T) {
	setHeaders := func(maxBitrate float64) http.Header {
		header := http.Header{"Etag": {`"1"`}, "Cache-Control": {"immutable"}}
		(&Signal{MaxBitrate: maxBitrate}).SetHeaders(header)
		return header
	}
	require.Equal(t, http.Header{"Cmsd-Dynamic": {`"vodstore";mb=4750`}, "Cache-Control": {"public, max-age=10"}}, setHeaders(4.75e6))
	require.Equal(t, http.Header{"Cmsd-Dynamic": {`"vodstore";mb=1000000000`}, "Cache-Control": {"immutable"}, "Etag": {`"1"`}}, setHeaders(UnlimitedBitrate))
	require.Equal(t, http.Header{"Cache-Control": {"immutable"}, "Etag": {`"1"`}}, setHeaders(0))
}
