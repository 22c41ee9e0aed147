package video

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

var markerWithAllFields = Marker{
	Key: CopyKey{Version: Version{1, 2}, Fragment: 3, ID: 4}, VideoID: "pilot", CommitOrder: 5, IsDeleted: true, IsTrash: true, Availability: &Availability{IsWithdrawn: true}, Record: []byte("record"), WrittenAt: 6,
	PatternChange: &PatternChange{Order: 7, Patterns: []string{"poster.jpg"}}, DeletesEarlierVersions: true, NeedsNotices: true, Notice: &MarkerNotice{ID: 8}, RemovalOrder: 9, Hiding: &Hiding{ID: 10},
	Incarnation: new(uint64(11)), IsDiscarded: true, TakedownAfter: new(uint64), Request: &UsedRequest{ID: Version{12}, UsedAt: 13},
	DenyList: &DenyList{Sequence: 1, Entries: []DenyEntry{{Pattern: "a"}}}, HasReservedIncarnations: true, IsMove: true, ReservingHistory: 14,
	TakedownActor: &Actor{TokenName: "editor"}, RequestedPeriod: &RequestedPeriod{Version: Version{15}},
}

func TestPackingKeepsEveryFieldOfAMarker(t *testing.T) {
	expected := []Marker{markerWithAllFields}
	for field, value := range reflect.ValueOf(markerWithAllFields).Fields() {
		require.False(t, value.IsZero(), "markerWithAllFields lacks %s", field.Name)
		var marker Marker
		reflect.ValueOf(&marker).Elem().FieldByIndex(field.Index).Set(value)
		expected = append(expected, marker)
	}
	var packed []byte
	for _, marker := range expected {
		packed = marker.AppendPacked(packed)
	}
	unpacked, err := UnpackMarkers(packed)
	require.NoError(t, err)
	require.Equal(t, expected, unpacked)
	_, err = UnpackMarkers(packed[:len(packed)-1])
	require.ErrorContains(t, err, "packed marker has length")
}

func FuzzUnpackMarkers(f *testing.F) {
	f.Add(markerWithAllFields.AppendPacked((&Marker{VideoID: "a", Record: []byte{1}}).AppendPacked(nil)))
	f.Fuzz(func(t *testing.T, packed []byte) {
		markers, err := UnpackMarkers(packed)
		for index := 0; index < len(markers) && err == nil; index++ {
			repacked := markers[index].AppendPacked(nil)
			again, err := UnpackMarkers(repacked)
			require.NoError(t, err)
			require.Equal(t, repacked, again[0].AppendPacked(nil))
		}
	})
}
