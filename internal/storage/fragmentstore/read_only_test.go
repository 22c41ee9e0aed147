package fragmentstore_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestDeletedCopyOnAReadOnlyDiskIsListedOnlyOnceItCanBeRemoved(t *testing.T) {
	fileSystem, stored := faultfs.New(), newWholeCopy()
	store := openStore(t, fileSystem)
	require.NoError(t, stored.writeTo(store))
	fileSystem.SetHook(func(call, _ string) error {
		if call == "Remove" {
			return syscall.EROFS
		}
		return nil
	})
	require.ErrorIs(t, stored.deleteFrom(store), syscall.EROFS)
	keys, _, err := store.ListCopies(t.Context())
	require.NoError(t, err)
	require.Empty(t, keys)

	fileSystem.SetHook(nil)
	store.ProbeDisk(0)
	keys, _, err = store.ListCopies(t.Context())
	require.NoError(t, err)
	require.Len(t, keys, 1)
}
