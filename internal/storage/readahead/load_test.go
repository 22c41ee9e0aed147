package readahead

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func TestDiskDoesNotWaitForTheCopyOfAWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, readTime, copyTime = 10, 40 * time.Millisecond, 5 * time.Millisecond
		reader := New(Config{
			CapacityBytes: 100 * blockBytes, Queue: diskqueue.New(1, 1), Now: time.Now,
			ReadBlocks: func(blocks fragmentstore.Range, destinations [][]byte) (diskqueue.Access, func(), error) {
				time.Sleep(readTime)
				return diskqueue.Access{Bytes: blocks.Length}, func() {
					time.Sleep(copyTime)
					destinations[0][0] = byte(1 + blocks.Offset/blockBytes)
				}, nil
			},
			OnLoad: func(blocks fragmentstore.Range, content [][]byte) {
				assert.EqualValues(t, 1+blocks.Offset/blockBytes, content[0][0])
			},
		})
		var pending sync.WaitGroup
		startedAt := time.Now()
		for index := range int64(readCount) {
			pending.Add(1)
			reader.Submit(&Request{Range: fragmentstore.Range{Offset: index * blockBytes, Length: blockBytes}, Complete: func(block *buffer.Buffer, err error) {
				defer pending.Done()
				if assert.NoError(t, err) {
					assert.EqualValues(t, 1+index, block.Bytes()[0])
				}
			}})
		}
		pending.Wait()
		require.Equal(t, readCount*readTime+copyTime, time.Since(startedAt))
	})
}
