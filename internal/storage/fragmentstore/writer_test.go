package fragmentstore_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestTemporaryFileIsRemovedAfterItsDiskReturns(t *testing.T) {
	for state, failingCalls := range map[api.DiskState][]string{
		api.DiskReadOnly: {"Create", "WriteAt", "Remove"},
		api.DiskFailed:   {"Create", "WriteAt", "Remove", "Open", "GetSpace"},
	} {
		t.Run(string(state), func(t *testing.T) {
			fileSystem, interrupted := faultfs.New(), newWholeCopy()
			store := openStore(t, fileSystem)
			writer, err := store.Create(t.Context(), interrupted.Identity, 0, "")
			require.NoError(t, err)
			fileSystem.SetHook(func(call, _ string) error {
				if slices.Contains(failingCalls, call) {
					return syscall.EIO
				}
				return nil
			})
			require.ErrorIs(t, interrupted.writeBlocks(writer), syscall.EIO)
			writer.Close()
			store.ProbeDisk(0)
			requireDiskStates(t, store, state)
			require.Len(t, listFiles(t, fileSystem, dataDirectory, ""), 1)

			fileSystem.SetHook(nil)
			store.ProbeDisk(0)
			_, _, err = store.ListCopies(t.Context())
			require.NoError(t, err)
			require.Empty(t, listFiles(t, fileSystem, dataDirectory, ""))
		})
	}
}

func TestListingKeepsTheTemporaryFileOfAWriteInProgress(t *testing.T) {
	store, written := openStore(t, faultfs.New()), newWholeCopy()
	writer, err := store.Create(t.Context(), written.Identity, 0, "")
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, written.writeBlocks(writer))
	_, _, err = store.ListCopies(t.Context())
	require.NoError(t, err)
	require.NoError(t, writer.Commit(written.manifest))
	require.NoError(t, written.compareWith(store))
}
