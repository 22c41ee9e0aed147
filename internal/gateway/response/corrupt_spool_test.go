package response

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/spool"
)

// exposedDirectory gives each file a name, through which a test damages it.
type exposedDirectory struct{ path string }

func (d exposedDirectory) CreateFile() (*spool.File, error) {
	file, err := os.Create(d.path)
	return spool.ResumeFile(file, spool.Extent{}), err
}

func TestResponseFromACorruptSpoolEndsWithACorrectPrefix(t *testing.T) {
	object := make([]byte, 24<<20)
	rand.Read(object)
	for _, protocol := range []string{"http", "h2"} {
		sender, path := newTestSender(t), filepath.Join(t.TempDir(), "spilled")
		sender.spiller.Directory = exposedDirectory{path}
		sender.sendingBytes.Store(testLimits.MemoryBytes)
		server, _ := startObjectServer(t, sender, object, protocol)
		response, err := server.Client().Get(server.URL)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return sender.sendingBytes.Load() == testLimits.MemoryBytes }, time.Minute, time.Millisecond)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, 16), 16<<20)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		received, err := io.ReadAll(response.Body)
		require.True(t, bytes.HasPrefix(object, received), protocol)
		require.Error(t, err, protocol)
		require.NoError(t, response.Body.Close())
	}
}
