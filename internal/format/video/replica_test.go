package video

import (
	"maps"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestReplicaContainsUnionOfRanges(t *testing.T) {
	generator := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) ObjectRange {
		return ObjectRange{First: rapid.Uint32Range(0, 400).Draw(t, "first"), Count: rapid.Uint32Range(1, 150).Draw(t, "count")}
	}), 1, 6)
	for seed := range 200 {
		ranges, expected := generator.Example(seed), map[int]bool{}
		for _, added := range ranges {
			for index := int(added.First); index < added.End(); index++ {
				expected[index] = true
			}
		}
		replica := NewReplica(1, 3, ranges...)
		require.Equal(t, slices.Sorted(maps.Keys(expected)), replica.Objects.ListIndexes())
		for index := -1; index < 560; index++ {
			require.Equal(t, expected[index], replica.Contains(index))
			require.False(t, expected[replica.GetRangeEnd(index)])
			require.True(t, !expected[index] || replica.Range.Contains(index))
		}
		encoded, err := cbor.Marshal(replica)
		require.NoError(t, err)
		var decoded Copy
		require.NoError(t, cbor.Unmarshal(encoded, &decoded))
		require.Equal(t, replica, decoded)
	}
}

func TestFragmentCopyEncodesWithoutObjectSet(t *testing.T) {
	encoded, err := cbor.Marshal(Copy{Node: 1})
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "Objects")
}

func FuzzObjectSet(f *testing.F) {
	f.Add([]byte{0, 5, 100, 5})
	f.Add([]byte{0, 5, 0, 5})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		var objects ObjectSet
		if objects.UnmarshalBinary(data) != nil {
			return
		}
		end := -1
		for covered := range objects.Ranges() {
			require.Greater(t, int(covered.First), end)
			require.Positive(t, covered.Count)
			end = covered.End()
		}
	})
}
