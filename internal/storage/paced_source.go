package storage

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// limitRate delays each block until those before it could have been read at bytesPerSecond. 0 means no limit.
func (p *pullSource) limitRate(bytesPerSecond float64) {
	if bytesPerSecond <= 0 {
		return
	}
	readBlock, startedAt := p.readBlock, time.Now()
	p.readBlock = func(ctx context.Context, blockIndex int, priority fetch.Priority) (*buffer.Buffer, error) {
		earliestSeconds := float64(p.offsets[blockIndex]-p.offsets[0]) / bytesPerSecond
		if !wait.Sleep(ctx, time.Duration(earliestSeconds*float64(time.Second))-time.Since(startedAt)) {
			return nil, context.Cause(ctx)
		}
		return readBlock(ctx, blockIndex, priority)
	}
}
