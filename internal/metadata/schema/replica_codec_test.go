package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

func newReplicatedPlacement() *video.Placement {
	placement := &video.Placement{Record: *newMovedRecord()}
	var head []video.ObjectRange
	for index := range uint32(6) {
		placement.Runs = append(placement.Runs, video.Run{Segments: video.ObjectRange{First: 1 + 121*index, Count: 120}, SegmentBytes: 2_500_000 >> index, IsAuxiliary: index == 5})
		head = append(head, video.ObjectRange{First: 1 + 121*index, Count: 8})
	}
	placement.Extras = []video.Copy{video.NewReplica(1800, 1<<32-1, head...)}
	return placement
}

func encodePlacement(placement *video.Placement) *mvccpb.KeyValue {
	placement.ReplicaSection = EncodeReplicaSection(placement)
	return &mvccpb.KeyValue{Key: []byte(CurrentPrefix + placement.ID), Value: []byte(EncodeRecord(&placement.Record))}
}

func TestRecordRetainsRunsAndReplicas(t *testing.T) {
	require.Len(t, EncodeReplicaSection(newReplicatedPlacement()), 57)
	for _, change := range []func(*video.Placement){
		func(*video.Placement) {},
		func(p *video.Placement) { p.Origin = video.NewVersion() },
		func(p *video.Placement) { p.Runs = nil },
		func(p *video.Placement) { p.Runs, p.Extras = []video.Run{}, nil },
	} {
		placement := newReplicatedPlacement()
		change(placement)
		decoded, err := decodeEntry(encodePlacement(placement))
		require.NoError(t, err)
		require.Equal(t, placement, decoded)
	}
	require.EqualValues(t, recordFormat, encodePlacement(&video.Placement{Record: *newMovedRecord()}).Value[0], "v0.5.0 reads a record without replicas")
}

func FuzzDecodeReplicaSection(f *testing.F) {
	f.Add(encodePlacement(newReplicatedPlacement()).Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		if decoded, err := decodeEntry(&mvccpb.KeyValue{Key: []byte("v/pilot"), Value: value}); err == nil {
			again, err := decodeEntry(encodePlacement(decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

func decodeEntry(entry *mvccpb.KeyValue) (*video.Placement, error) {
	placement := &video.Placement{}
	return placement, DecodePlacement(entry, nil, placement)
}
