package fragmentstore

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// failingOnceFileSystem reports a directory's write error once, as Linux does.
type failingOnceFileSystem struct {
	FileSystem
	fail      func()
	hasFailed bool
}

func (f *failingOnceFileSystem) SyncDirectory(string) error {
	if f.hasFailed {
		return nil
	}
	f.hasFailed = true
	f.fail()
	return syscall.EIO
}

func TestFailedDirectorySyncFailsEveryChangeThatItMayHaveLost(t *testing.T) {
	const changeCount = 3
	failing := &disk{store: &Store{}}
	failing.session.Store(newDiskSession())
	failing.store.config.FileSystem = &failingOnceFileSystem{fail: func() {
		assert.Eventually(t, func() bool { return failing.session.Load().directorySync.changeCount.Load() == changeCount }, time.Minute, time.Millisecond)
	}}
	var group sync.WaitGroup
	for range changeCount {
		group.Go(func() { assert.ErrorIs(t, failing.syncDirectory(), syscall.EIO) })
	}
	group.Wait()
	assert.NoError(t, failing.syncDirectory(), "a later change has its own outcome")
}
