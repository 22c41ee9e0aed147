package readahead

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const blockBytes = 100

// fixture is a Reader on a disk that runs an operation only when the test lets it. Byte i of the file is i/blockBytes.
type fixture struct {
	*Reader
	t              *testing.T
	now            time.Time
	callbacks      []func()
	readErr        error
	operationSizes []int // in blocks
	pending        map[*Request]bool
}

func (f *fixture) Now() time.Time { return f.now }

func (f *fixture) AfterFunc(_ time.Duration, callback func()) {
	f.callbacks = append(f.callbacks, callback)
}

func newFixture(t *testing.T, capacityBlocks int) *fixture {
	f := &fixture{t: t, now: time.Unix(1000, 0), pending: map[*Request]bool{}}
	f.Reader = New(Config{
		CapacityBytes: int64(capacityBlocks * blockBytes), Queue: diskqueue.NewSimulated(f, rand.New(rand.NewPCG(1, 1))), Now: f.Now,
		ReadBlocks: func(blocks fragmentstore.Range, destinations [][]byte) (diskqueue.Access, func(), error) {
			f.operationSizes = append(f.operationSizes, len(destinations))
			for index, destination := range destinations {
				destination[0] = byte(int(blocks.Offset)/blockBytes + index)
			}
			return diskqueue.Access{Bytes: blocks.Length}, nil, f.readErr
		},
	})
	return f
}

func (f *fixture) runDiskStep() {
	callback := f.callbacks[0]
	f.callbacks = f.callbacks[1:]
	callback()
}

func (f *fixture) runDisk() {
	for len(f.callbacks) > 0 {
		f.runDiskStep()
	}
}

// submit requests block index of a window that ends before end.
func (f *fixture) submit(window selection.Window, index, end int) *Request {
	request := &Request{Range: fragmentstore.Range{Offset: int64(index * blockBytes), Length: blockBytes}, Window: window}
	for range end - index - 1 {
		request.FollowingLengths = append(request.FollowingLengths, blockBytes)
	}
	request.Complete = func(block *buffer.Buffer, err error) {
		require.True(f.t, f.pending[request], "completed twice or after Cancel")
		delete(f.pending, request)
		if err == nil {
			require.EqualValues(f.t, index, block.Bytes()[0])
			block.Release()
		}
	}
	f.pending[request] = true
	f.Submit(request)
	return request
}

func (f *fixture) cancel(request *Request, keepsWindow bool) {
	require.Equal(f.t, f.pending[request], f.Cancel(request, keepsWindow))
	delete(f.pending, request)
}

func (f *fixture) read(window selection.Window, first, last, end int) {
	for index := first; index <= last; index++ {
		f.submit(window, index, end)
		f.runDisk()
		require.Empty(f.t, f.pending)
	}
}

var firstReader, secondReader = selection.Window{ReaderID: 1}, selection.Window{ReaderID: 2}

func TestReadersShareOneOperationAndFreeItsMemory(t *testing.T) {
	f := newFixture(t, 100)
	f.read(firstReader, 0, 1, 10)
	f.read(secondReader, 4, 9, 10)
	require.EqualValues(t, 8*blockBytes, f.GetStatistics().HeldBytes)
	f.read(firstReader, 2, 9, 10)
	require.Equal(t, []int{10}, f.operationSizes)
	require.Zero(t, f.GetStatistics().HeldBytes)
}

func TestBlockIsKeptForEachUse(t *testing.T) {
	f, twice := newFixture(t, 100), selection.Window{ReaderID: 1, UseCount: 2}
	f.read(twice, 0, 4, 5)
	f.read(twice, 0, 4, 5)
	require.Equal(t, []int{5}, f.operationSizes)
	require.Zero(t, f.GetStatistics().HeldBytes)
}

func TestFullMemoryShortensWindowsUntilOneIsIdle(t *testing.T) {
	f := newFixture(t, 13)
	f.read(firstReader, 0, 0, 10)
	f.read(secondReader, 20, 22, 30)
	f.now = f.now.Add(time.Minute)
	f.Maintain()
	f.read(secondReader, 23, 29, 30)
	require.Equal(t, []int{10, 3, 7}, f.operationSizes)
}

func TestCancellationRemovesTheOperationUnlessTheWindowIsKept(t *testing.T) {
	f := newFixture(t, 100)
	f.submit(firstReader, 0, 2) // occupies the disk
	f.cancel(f.submit(firstReader, 10, 13), false)
	f.cancel(f.submit(secondReader, 20, 24), true)
	f.read(secondReader, 21, 23, 24)
	require.Equal(t, []int{2, 4}, f.operationSizes)
}

func TestRandomRequestsCompleteOnceAndLeakNoMemory(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t, random.IntN(30))
		if seed%2 == 0 {
			f.measureDisk()
			f.congestDisk() // Queued operations are then extended.
		}
		var requests []*Request
		for range 300 {
			switch action := random.IntN(10); {
			case action < 4:
				index := random.IntN(20)
				window := selection.Window{ReaderID: 1 + random.Uint32N(3), UseCount: uint8(random.IntN(3))}
				requests = append(requests, f.submit(window, index, index+1+random.IntN(8)))
			case action < 8 && len(f.callbacks) > 0:
				if f.readErr = nil; random.IntN(10) == 0 {
					f.readErr = errors.New("input/output error")
				}
				f.runDiskStep()
			case action == 8 && len(requests) > 0:
				f.cancel(requests[len(requests)-1-random.IntN(min(len(requests), 4))], random.IntN(2) == 0)
			case action == 9:
				f.now = f.now.Add(time.Duration(random.IntN(80)) * time.Second)
				f.Maintain()
			}
		}
		f.runDisk()
		require.Empty(t, f.pending, "seed %d", seed)
		require.LessOrEqual(t, f.GetStatistics().HeldBytes, f.config.CapacityBytes, "seed %d", seed)
		f.now = f.now.Add(time.Hour)
		f.Maintain()
		require.Zero(t, f.GetStatistics().HeldBytes, "seed %d", seed)
		require.Empty(t, f.memory.windows, "seed %d", seed)
	}
}
