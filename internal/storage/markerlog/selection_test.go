package markerlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestCompactionKeepsTheLatestDenyListOfEachIncarnationAndEveryRequest(t *testing.T) {
	key := video.CopyKey{Fragment: video.NoFragment}
	newMarker := func(id string, incarnation uint64, sequence int64) video.Marker {
		return video.Marker{
			Key: key, VideoID: id, Incarnation: &incarnation, WrittenAt: sequence,
			DenyList: &video.DenyList{Sequence: sequence, Entries: make([]video.DenyEntry, sequence)},
			Request:  &video.UsedRequest{ID: video.NewVersion(), UsedAt: sequence},
		}
	}
	first, late, latest := newMarker("pilot", 1, 1), newMarker("pilot", 1, 2), newMarker("pilot", 1, 3)
	otherIncarnation, otherVideo := newMarker("pilot", 2, 1), newMarker("finale", 1, 1)
	log := New(t.TempDir())
	appendMarkers(t, log, []video.Marker{first, latest, late, latest, otherIncarnation, otherVideo})

	first.DenyList, late.DenyList = nil, nil
	for range 2 {
		require.NoError(t, log.Compact(t.Context(), time.Now(), func(*video.Marker) bool { return false }))
		require.Equal(t, []video.Marker{latest, first, late, otherIncarnation, otherVideo}, listMarkers(t, log))
	}
}
