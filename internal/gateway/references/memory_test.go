package references

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
)

func TestOnlyLargeObjectsWaitForMemory(t *testing.T) {
	for objectBytes, expected := range map[uint32]time.Duration{1 << 20: time.Second, 16 << 20: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			read := NewMemory(2<<20).LimitReader(t.Context(), []manifest.Object{{Size: objectBytes}}, func(hls.Resource) (string, error) {
				time.Sleep(time.Second)
				return "", nil
			})
			startedAt := time.Now()
			var reads sync.WaitGroup
			for range 4 {
				reads.Go(func() {
					_, err := read(hls.Resource{Slices: []manifest.Slice{{Length: 1}}})
					assert.NoError(t, err)
				})
			}
			reads.Wait()
			require.Equal(t, expected, time.Since(startedAt))
		})
	}
}
