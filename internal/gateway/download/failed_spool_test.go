package download

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/gateway/spool"
)

func TestStalledDownloadsBlockNoOtherWithAFailedSpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(poolBytes, spool.Directory(t.TempDir()+"/missing"), &spool.Quota{MaxBytes: 1 << 30})
		large := newSource(2, objectBytes)
		var group sync.WaitGroup
		for range 12 {
			group.Go(func() { large.download(t, pool, time.Minute) })
		}
		time.Sleep(10 * time.Second)
		startedAt := time.Now()
		newSource(1, objectBytes).download(t, pool, 0)
		assert.Less(t, time.Since(startedAt), time.Second)
		group.Wait()
		requireReleased(t, pool)
	})
}
