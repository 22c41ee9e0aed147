package readahead

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// measureDisk makes the disk transfer 6 blocks in the time of a positioning, and lets the queue measure that.
func (f *fixture) measureDisk() {
	f.config.Queue.SetInjection(cluster.Injection{Channels: 1, ShiftMS: 60, BytesPerSecond: 100 * blockBytes})
	for index := range 100 {
		byteCount := (1 + index%30) * blockBytes
		require.NoError(f.t, f.config.Queue.Submit(&diskqueue.Operation{Task: emptyTask{}, Bytes: byteCount}))
		f.runDisk()
	}
	f.config.Queue.Measure()
}

// congestDisk queues 6 s of work.
func (f *fixture) congestDisk() {
	for range 100 {
		require.NoError(f.t, f.config.Queue.Submit(&diskqueue.Operation{Task: emptyTask{}}))
	}
}

type emptyTask struct{}

func (emptyTask) Execute()  {}
func (emptyTask) Complete() {}

func (f *fixture) describeBlock(index int) selection.BlockReport {
	return f.Describe(&Request{Range: fragmentstore.Range{Offset: int64(index * blockBytes), Length: blockBytes}})
}

func TestQueuedOperationIsExtendedToAReaderJustBeforeIt(t *testing.T) {
	f := newFixture(t, 100)
	f.measureDisk()
	f.submit(firstReader, 200, 201) // occupies the disk
	f.submit(firstReader, 20, 30)
	require.Equal(t, selection.OnDisk, f.describeBlock(16).Location, "the disk has no backlog")
	f.congestDisk()
	require.Equal(t, selection.OnDisk, f.describeBlock(5).Location, "the gap takes longer than a positioning")
	require.Equal(t, selection.BeingRead, f.describeBlock(16).Location)
	require.Equal(t, 14, f.describeBlock(16).HeldBlocks)
	f.submit(secondReader, 16, 30)
	f.submit(selection.Window{ReaderID: 3}, 12, 14) // does not name the blocks of the gap
	f.runDisk()
	f.read(secondReader, 17, 29, 30)
	f.read(firstReader, 21, 29, 30)
	require.Equal(t, []int{1, 14, 2}, f.operationSizes)
}

func TestExtensionKeepsAnOperationShort(t *testing.T) {
	f := newFixture(t, 1000)
	f.measureDisk()
	f.congestDisk()
	for index := 100; index > 0; index-- {
		f.submit(selection.Window{ReaderID: uint32(index)}, index, index+5)
	}
	f.runDisk()
	require.Empty(t, f.pending)
	require.Len(t, f.operationSizes, 4)
	for _, size := range f.operationSizes {
		require.LessOrEqual(t, size, 6*maxExtendedTransferFactor)
	}
}
