package upload

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUploadSendsNothingBetweenTwoWritesOfARecorder(t *testing.T) {
	recording, err := os.Create(filepath.Join(t.TempDir(), "film.ts"))
	require.NoError(t, err)
	defer recording.Close()
	require.NoError(t, recording.Truncate(188))
	defer time.AfterFunc(time.Second, func() { assert.NoError(t, recording.Truncate(2*188)) }).Stop()
	body, _, err := captureUpload(t, &Command{Path: recording.Name()})
	require.ErrorContains(t, err, "film.ts has changed")
	require.Empty(t, body)
}
