package staging

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheIntentOfAWaitingWriteIsSynced(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var syncedPaths []string
		store := &Store{Config: Config{IntentDirectory: directory}, syncPaths: func(paths ...string) error {
			syncedPaths = append(syncedPaths, paths...)
			return nil
		}}
		stored, waiting := store.BeginPlainWrite("media", "a/0.ts", false, true), store.BeginPlainWrite("media", "a/1.ts", false, true)
		stored.MarkUnattended()
		waiting.MarkUnattended()
		stored.End(nil)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Subset(t, syncedPaths, []string{waiting.intentPath, directory})
		require.NotContains(t, syncedPaths, stored.intentPath)
	})
}
