package readahead

import (
	"slices"

	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// load is the disk operation that reads the blocks of a window. It holds no memory while it is queued.
type load struct {
	reader     *Reader
	operation  diskqueue.Operation
	source     fragmentstore.Range
	blocks     []*block
	waiters    []*Request
	hasStarted bool
	// buffers[i] is the content of blocks[i]. It and the following fields belong to the operation until it completes.
	buffers      []*buffer.Buffer
	destinations [][]byte
	fill         func()
	err          error
}

// loadBlocks returns the blocks of a new window, which a new or an extended load will read.
func (r *Reader) loadBlocks(request *Request) ([]*block, error) {
	blocks := make([]block, 1+len(request.FollowingLengths))
	started := &load{reader: r, source: request.Range, blocks: make([]*block, len(blocks))}
	offset, length := request.Offset, request.Length
	for index := range blocks {
		if index > 0 {
			length = int(request.FollowingLengths[index-1])
		}
		blocks[index] = block{offset: offset, length: length, load: started}
		started.blocks[index], offset = &blocks[index], offset+int64(length)
	}
	if following := r.memory.findFollowingLoad(request, r.config.Queue.GetDiskFeedback(request.File, request.Deadline)); following != nil {
		if shared := following.extendBackward(started.blocks); shared != nil {
			return shared, nil
		}
	}
	started.operation = diskqueue.Operation{
		Task: started, Class: request.Class, File: request.File, Deadline: request.Deadline,
		Bytes: int(offset - request.Offset), BlockCount: len(blocks),
	}
	return started.blocks, r.config.Queue.Submit(&started.operation)
}

// countAwaitedBlocks returns the length of the shortest prefix of blocks that satisfies all waiters.
func (l *load) countAwaitedBlocks() (count int) {
	for _, waiter := range l.waiters {
		count = max(count, slices.Index(l.blocks, waiter.block)+1)
	}
	return count
}

// countNeededBlocks returns the length of the shortest prefix that also has all claimed blocks.
func (l *load) countNeededBlocks() int {
	count := len(l.blocks)
	for count > 0 && l.blocks[count-1].claimCount == 0 {
		count--
	}
	return max(count, l.countAwaitedBlocks())
}

// reserveBlocks returns the number of blocks to read. Awaited blocks are read even without free
// memory, because they are sent at once.
func (l *load) reserveBlocks() (count int) {
	l.reader.mutex.Lock()
	defer l.reader.mutex.Unlock()
	l.hasStarted = true
	memory, awaitedCount := &l.reader.memory, max(l.countAwaitedBlocks(), 1)
	for neededCount := max(l.countNeededBlocks(), 1); count < neededCount; count++ {
		l.blocks[count].exceedsCapacity = !memory.freeBytes(l.blocks[count].length)
		if l.blocks[count].exceedsCapacity && count >= awaitedCount {
			memory.truncatedCount++
			break
		}
		memory.heldBytes += int64(l.blocks[count].length)
	}
	for _, omitted := range l.blocks[count:] {
		omitted.load = nil
	}
	memory.limitCache(l.reader.config.Now())
	return count
}

func (l *load) Execute() {
	l.buffers = make([]*buffer.Buffer, l.reserveBlocks())
	l.destinations = make([][]byte, len(l.buffers))
	l.source.Length = 0
	for index := range l.buffers {
		l.buffers[index] = buffer.Get(l.blocks[index].length)
		l.destinations[index] = l.buffers[index].Bytes()
		l.source.Length += l.blocks[index].length
	}
	if l.operation.Access, l.fill, l.err = l.reader.config.ReadBlocks(l.source, l.destinations); l.err == nil && l.fill == nil {
		l.offerToCaches()
	}
}

func (l *load) offerToCaches() {
	if l.reader.config.OnLoad != nil {
		l.reader.config.OnLoad(l.source, l.destinations)
	}
	if l.operation.Class == diskqueue.Foreground {
		l.reader.Cache.Offer(l.source.Key, l.source.Offset, l.destinations...)
	}
}

func (l *load) Complete() {
	if l.fill == nil {
		l.answerWaiters()
		return
	}
	// The copies of a window take about a tenth of its time on a hard disk, which need not wait for them.
	go func() {
		l.fill()
		l.offerToCaches()
		l.answerWaiters()
	}()
}

func (l *load) answerWaiters() {
	waiters, results := l.storeBlocks()
	for index, waiter := range waiters {
		waiter.Complete(results[index], l.err)
	}
}

// storeBlocks gives the buffers to the claimed blocks, and returns each waiter with its result.
func (l *load) storeBlocks() (waiters []*Request, results []*buffer.Buffer) {
	l.reader.mutex.Lock()
	defer l.reader.mutex.Unlock()
	memory, now := &l.reader.memory, l.reader.config.Now()
	results = make([]*buffer.Buffer, len(l.waiters))
	for index, waiter := range l.waiters {
		if l.err == nil {
			results[index] = l.buffers[slices.Index(l.blocks, waiter.block)]
			results[index].Retain()
		}
		memory.consumeBlock(waiter.window, waiter.block, now)
		waiter.window, waiter.block = nil, nil
	}
	for index, data := range l.buffers {
		loaded := l.blocks[index]
		if loaded.load, loaded.data = nil, data; loaded.claimCount == 0 || loaded.exceedsCapacity || l.err != nil {
			memory.releaseData(loaded)
		}
	}
	return l.waiters, results
}
