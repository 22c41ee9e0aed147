package fetch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
)

func TestWindowOfFragmentsIsShortenedForAReplica(t *testing.T) {
	const objectCount, objectBytes = 30, 4_000_000
	layout := NewLayout(&manifest.Manifest{Objects: slices.Repeat([]manifest.Object{{Size: objectBytes}}, objectCount)}, nil)
	var read transport.Read
	read.FollowingLengths = slices.Repeat([]uint32{uint32(layout.Offsets[1])}, objectCount-1)
	layout.locateInReplica(&read, video.NewReplica(1, 1, video.ObjectRange{Count: objectCount}), 0)
	require.Equal(t, transport.MaxPayloadBytes/read.Length, 1+len(read.FollowingLengths))
}
