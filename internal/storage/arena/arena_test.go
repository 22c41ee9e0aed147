package arena

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func ignoreCall() func() { return func() {} }

// createSlabs returns a directory with two slabs of 256 pages.
func createSlabs(t *testing.T) string {
	directory := t.TempDir()
	for slab := range 2 {
		file, err := os.Create(getSlabPath(directory, slab))
		require.NoError(t, err)
		defer file.Close()
		err = unix.Fallocate(int(file.Fd()), 0, 0, 256*Alignment)
		if _, found := ReadAddress(int(file.Fd())); err != nil || !found {
			t.Skipf("the file system of %s lacks fallocate or FIEMAP", directory)
		}
	}
	return directory
}

func TestRandomOperationsAgreeWithALoadFromTheDisk(t *testing.T) {
	directory, random := createSlabs(t), rand.New(rand.NewPCG(1, 1))
	tested, _, err := Load(directory, nil, ignoreCall)
	require.NoError(t, err)
	var allocations []*Allocation
	for step := range 2000 {
		if index := random.IntN(40); index < len(allocations) {
			allocations[index].Release()
			allocations = slices.Delete(allocations, index, index+1)
		} else if added := tested.Allocate(1+random.Int64N(30*Alignment), 0); added != nil {
			allocations = append(allocations, added)
		}
		if step%100 != 0 {
			continue
		}
		require.NoError(t, tested.Shrink(random.Int64N(20*Alignment)))
		var used []Extent
		for _, allocation := range allocations {
			used = append(used, allocation.Extent)
		}
		loaded, found, err := Load(directory, used, ignoreCall)
		require.NoError(t, err)
		require.Equal(t, tested.ListFree(), loaded.ListFree())
		require.Equal(t, tested.GetTotalBytes(), loaded.GetTotalBytes())
		require.Equal(t, tested.GetFreeBytes(), loaded.GetFreeBytes())
		for index := range used {
			require.Equal(t, used[index], found[index].Extent)
		}
	}
}

func TestLoadRejectsOverlappingAndMissingExtents(t *testing.T) {
	const page = Alignment
	used := []Extent{{Length: 2 * page}, {Offset: page, Length: page}, {Offset: 255 * page, Length: 2 * page}, {Slab: 1, Offset: -page, Length: page}, {Slab: 7, Length: page}}
	loaded, allocations, err := Load(createSlabs(t), used, ignoreCall)
	require.NoError(t, err)
	require.NotNil(t, allocations[0])
	require.Equal(t, make([]*Allocation, 4), allocations[1:])
	require.EqualValues(t, 510*page, loaded.GetFreeBytes())
}

func TestExtentIsReusedOnlyAfterItsLastReference(t *testing.T) {
	tested, _, err := Load(createSlabs(t), nil, ignoreCall)
	require.NoError(t, err)
	first := tested.Allocate(1, 0)
	first.Retain()
	first.Release()
	require.Greater(t, tested.Allocate(1, 0).Address, first.Address)
	first.Release()
	require.Equal(t, first.Extent, tested.Allocate(1, 0).Extent)
}
