package response

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/spool"
)

// hungDirectory blocks each call until the test ends.
type hungDirectory struct {
	released  <-chan struct{}
	callCount atomic.Int32
}

func (d *hungDirectory) CreateFile() (*spool.File, error) {
	d.callCount.Add(1)
	<-d.released
	return nil, os.ErrDeadlineExceeded
}

func TestHungSpoolStopsNoResponse(t *testing.T) {
	object := make([]byte, 12<<20)
	rand.Read(object)
	for _, protocol := range []string{"http", "https", "h2"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			sender, directory := newTestSender(t), &hungDirectory{released: t.Context().Done()}
			sender.spiller.Directory = directory
			sender.sendingBytes.Store(testLimits.MemoryBytes)
			server, _ := startObjectServer(t, sender, object, protocol)
			server.Client().Timeout = 20 * time.Second
			for range 3 {
				response, err := server.Client().Get(server.URL)
				require.NoError(t, err)
				require.Eventually(t, func() bool { return directory.callCount.Load() > 0 }, time.Minute, time.Millisecond)
				received, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.True(t, bytes.Equal(object, received))
			}
			require.EqualValues(t, 1, directory.callCount.Load(), "each blocked call holds a thread")
		})
	}
}
