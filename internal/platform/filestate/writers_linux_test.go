package filestate

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWaitUntilIdle(t *testing.T) {
	for action, expectedDelay := range map[string]time.Duration{"close": time.Second, "append": time.Second, "nothing": idleDuration} {
		path := filepath.Join(t.TempDir(), "recording.ts")
		synctest.Test(t, func(t *testing.T) {
			writer, err := os.Create(path)
			require.NoError(t, err)
			defer writer.Close()
			startedAt := time.Now()
			require.NoError(t, os.Chtimes(path, startedAt, startedAt))
			reader, err := os.Open(path)
			require.NoError(t, err)
			defer reader.Close()
			original, err := reader.Stat()
			require.NoError(t, err)
			time.AfterFunc(time.Second-time.Millisecond, func() {
				switch action {
				case "close":
					assert.NoError(t, writer.Close())
				case "append":
					assert.NoError(t, writer.Truncate(1))
				}
			})
			err = WaitUntilIdle(t.Context(), reader, original)
			require.Equal(t, action == "append", err != nil, "%s: %v", action, err)
			require.Equal(t, expectedDelay, time.Since(startedAt), action)
		})
	}
}
