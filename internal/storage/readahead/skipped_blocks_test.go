package readahead

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/selection"
)

func TestReaderThatSkipsABlockHasNotLeft(t *testing.T) {
	f, window := newFixture(t, 100), selection.Window{ReaderID: 1}
	f.read(window, 0, 3, 10)
	f.read(window, 5, 9, 10)
	f.now = f.now.Add(15 * time.Second)
	f.memory.expireWindows(f.now)
	require.Zero(t, f.memory.budget.GetUnusedRatio())
	f.read(window, 4, 4, 10)
	require.Equal(t, []int{10}, f.operationSizes, "a late request still finds its block")
	require.Zero(t, f.memory.heldBytes)
}
