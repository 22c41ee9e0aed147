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

func TestLongReplicaTakesSeveralPiecesOfASlab(t *testing.T) {
	const gigabyte, gap = 1 << 30, 8 << 20
	tested := &Arena{}
	for index := range int64(3) {
		tested.addFree(Extent{Slab: 1, Offset: index * 2 * gigabyte, Length: 2 * gigabyte, Address: (1 + index) * (2*gigabyte + gap)})
	}
	for index := range int64(100) { // These are further outside, but too short.
		tested.addFree(Extent{Offset: index * gap, Length: gap, Address: 2 * index * gap})
	}
	initial := tested.ListFree()
	first := tested.Allocate(3*gigabyte, 0)
	require.Equal(t, Extent{Slab: 1, Length: 3 * gigabyte, Address: 2*gigabyte + gap}, first.Extent)
	second := tested.Allocate(3*gigabyte, 0)
	require.EqualValues(t, 3*gigabyte, second.Offset)
	require.Nil(t, tested.Allocate(50*gap, 0))
	first.Release()
	second.Release()
	require.Equal(t, initial, tested.ListFree())
}

func TestLoadFindsARangeInSeveralPieces(t *testing.T) {
	const page = Alignment
	directory := createSlabs(t)
	slab, err := os.OpenFile(getSlabPath(directory, 0), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer slab.Close()
	// The slab's pages from 8 on move down, so that its page 4 does not follow page 3 on the disk.
	if err := unix.Fallocate(int(slab.Fd()), unix.FALLOC_FL_COLLAPSE_RANGE, 4*page, 4*page); err != nil {
		t.Skipf("the file system of %s cannot collapse a range: %v", directory, err)
	}
	empty, _, err := Load(directory, nil, ignoreCall)
	require.NoError(t, err)
	loaded, allocations, err := Load(directory, []Extent{{Offset: page, Length: 5 * page}, {Offset: 6 * page, Length: page}}, ignoreCall)
	require.NoError(t, err)
	require.Equal(t, empty.GetFreeBytes()-6*page, loaded.GetFreeBytes())
	require.Greater(t, len(allocations[0].pieces), 1)
	allocations[0].Release()
	allocations[1].Release()
	require.Equal(t, empty.ListFree(), loaded.ListFree())
}
