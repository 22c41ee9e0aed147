package maintenance_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestUploadUsesANodeRightAfterItsUndrain(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 12)
	for index := range 3 {
		require.NoError(t, f.client.DrainNode(t.Context(), "storage-0"))
		time.Sleep(time.Second) // lets the gateway learn of the drain
		require.NoError(t, f.client.UndrainNode(t.Context(), "storage-0"))
		// The client would repeat a refused upload.
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprintf("%s/v1/videos/video-%d?segment_bytes=4", f.Gateways[0], index), strings.NewReader("content"))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusCreated, response.StatusCode)
	}
}

func TestDuplicateProcessDoesNotKeepANodeDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 12)
	f.uploadVideos(1)
	original, copied, address := f.GetProcess("storage-0"), filepath.Join(t.TempDir(), "copy"), fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	require.NoError(t, os.CopyFS(copied, permanentFilesFS{os.DirFS(original.DataDirectory)}))
	ctx, stopDuplicate := context.WithTimeout(t.Context(), convergenceTimeout)
	defer stopDuplicate()
	newDuplicate := func() *exec.Cmd {
		return exec.CommandContext(ctx, f.Config.Executable, "storage", "--name", original.Name, "--credentials", f.CredentialsDirectory, "--listen", address, "--data-dir", copied)
	}
	waitUntilUpAt := func(expected string) {
		f.waitUntil(func(t *assert.CollectT) {
			node := f.getNode(t, original.Name)
			require.Equal(t, []any{api.NodeUp, expected}, []any{node.State, node.Address})
		})
	}
	output, err := newDuplicate().CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is serving at "+original.Address)

	// A paused node cannot be told from one that has moved.
	require.NoError(t, f.Signal(original.Name, syscall.SIGSTOP))
	duplicate := newDuplicate()
	require.NoError(t, duplicate.Start())
	waitUntilUpAt(address)
	require.NoError(t, f.Signal(original.Name, syscall.SIGCONT))
	f.upload("written-to-the-duplicate")
	stopDuplicate()
	require.Error(t, duplicate.Wait())
	waitUntilUpAt(original.Address)
	f.waitUntilConverged(0)
}
