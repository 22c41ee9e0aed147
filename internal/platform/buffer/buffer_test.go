package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSizeClassesAreTightAndDistinct(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, other := rapid.IntRange(0, 1<<31).Draw(t, "size"), rapid.IntRange(0, 1<<31).Draw(t, "other")
		class, capacity := classifySize(size)
		require.Less(t, class, classCount)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(minCapacity, size+size/8))
		otherClass, otherCapacity := classifySize(other)
		require.Equal(t, class == otherClass, capacity == otherCapacity)
	})
}

func TestRetainedBufferIsNotReused(t *testing.T) {
	held := Copy([]byte("content"))
	held.Retain()
	held.Release()
	for range 100 {
		other := Copy([]byte("replace"))
		require.NotSame(t, held, other)
		other.Release()
	}
	held.Truncate(4)
	require.Equal(t, "cont", string(held.Bytes()))
}

func TestUseAfterReleasePanics(t *testing.T) {
	for name, use := range map[string]func(*Buffer){"Retain": (*Buffer).Retain, "Release": (*Buffer).Release} {
		released := Get(1)
		released.Release()
		require.Panics(t, func() { use(released) }, name)
	}
}
