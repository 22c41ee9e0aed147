package fetch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
)

func TestAssignmentLocatesBlocksAsTheManifestDoes(t *testing.T) {
	const objectCount, readerID = 1000, 7
	decoded, random := &manifest.Manifest{}, rand.New(rand.NewPCG(1, 2))
	for range objectCount {
		decoded.Objects = append(decoded.Objects, manifest.Object{Size: 1 + random.Uint32N(3_000_000)})
	}
	covered := video.NewObjectSet([]video.ObjectRange{{First: 10, Count: 50}, {First: 300, Count: 20}, {First: 500, Count: 500}}...)
	placement := &video.Placement{Extras: []video.Copy{
		{Node: 20, Fragment: video.ReplicaFragment, Range: covered.GetBounds(), Objects: covered},
		{Node: 21, Fragment: 3, Range: video.ObjectRange{First: 290, Count: 400}},
	}}
	for fragment := range placement.Homes {
		placement.Homes[fragment] = video.Copy{Node: video.NodeID(1 + fragment), Fragment: uint8(fragment)}
	}
	reader, layout := &Reader{}, NewLayout(decoded, nil)
	describeReads := func(layout *Layout, objectIndex int) (reads []transport.Read) {
		o := &operation{parameters: parameters{placement: placement, layout: layout, objectIndex: objectIndex}}
		o.read.Offset, o.read.Length = layout.Offsets[objectIndex], int(layout.Offsets[objectIndex+1]-layout.Offsets[objectIndex])
		o.setWindow(objectIndex, min(objectIndex+selection.MaxWindowBlocks, objectCount))
		for _, stored := range placement.ListCopies() {
			if stored.Contains(objectIndex) {
				reads = append(reads, o.describeRead(stored))
			}
		}
		return reads
	}
	for objectIndex := range objectCount {
		window := &PortableWindow{First: objectIndex, End: objectIndex + 1, Copies: placement.Homes[:8], IsInterrupted: true}
		layout.ImportWindow(readerID, window)
		encoded, err := cbor.Marshal(reader.NewAssignment(placement, layout, objectIndex, Priority{Deadline: time.Now(), Sequence: Sequence{ReaderID: readerID, End: objectCount}}))
		require.NoError(t, err)
		require.Less(t, len(encoded), 2500)
		var received Assignment
		require.NoError(t, cbor.Unmarshal(encoded, &received))
		sparseLayouts.Put(&Layout{Offsets: slices.Repeat([]int64{-1}, objectCount+1)})
		sparse, err := received.newLayout()
		require.NoError(t, err)
		require.Equal(t, describeReads(layout, objectIndex), describeReads(sparse, objectIndex))
		require.Len(t, sparse.Offsets, len(layout.Offsets))
		for _, extra := range placement.Extras {
			if extra.Contains(objectIndex) {
				require.Contains(t, received.Extras, extra)
			}
		}
		returned := sparse.exportWindow(readerID, objectIndex)
		returned.Age = 0
		require.Equal(t, window, returned)
	}
}

func TestTruncatedListsAreRefused(t *testing.T) {
	covered := video.NewObjectSet(video.ObjectRange{First: 10, Count: 50})
	packed, err := packedCopies{{Node: 1, ID: 1 << 60, Range: covered.GetBounds(), Objects: covered}}.MarshalBinary()
	require.NoError(t, err)
	for length := 1; length < len(packed); length++ {
		require.ErrorContains(t, new(packedCopies).UnmarshalBinary(packed[:length]), "truncated")
	}
	require.ErrorContains(t, new(packedLengths).UnmarshalBinary(make([]byte, 5)), "multiple of 4")
	_, err = (&Assignment{BlockLengths: packedLengths{1}}).newLayout()
	require.ErrorContains(t, err, "home_count=0")
}
