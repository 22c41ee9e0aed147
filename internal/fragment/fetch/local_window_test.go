package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/fetch"
)

type unlimitedMemory struct{}

func (unlimitedMemory) GetCapacity() int64    { return 1 << 30 }
func (unlimitedMemory) TryReserve(int64) bool { return true }
func (unlimitedMemory) Release(int64)         {}

func TestSeekDoesNotWaitForAHungLocalWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full"), WindowMemory: unlimitedMemory{}}, 1000, 1000, 1000)
	f.reader.AddPendingLocalWindow(f.placement.Version, f.layout)
	require.NoError(t, f.readObject(t, 2))
}
