package schema

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

func newMovedRecord() *video.Record {
	record := &video.Record{
		ID: "pilot", Version: video.NewVersion(), CreatedAt: time.Now().UTC(), Size: 5 << 30, SHA256: [32]byte{1, 2}, Duration: 2 * time.Hour,
		SegmentCount: 1800, ObjectCount: 3603, FragmentBytes: 640 << 20, ManifestChecksum: 1<<63 + 5, Generation: 12,
	}
	for index := range record.Homes {
		record.Homes[index] = video.Copy{Node: video.NodeID(1700 + index), Fragment: uint8(index), ID: video.NewCopyID()}
	}
	return record
}

func TestRecordRoundTripAndTruncation(t *testing.T) {
	record := newMovedRecord()
	entry := &mvccpb.KeyValue{Key: []byte(FormatRecordKey(record)), Value: []byte(EncodeRecord(record))}
	require.LessOrEqual(t, len(entry.Value), 240)
	var decoded video.Record
	require.NoError(t, DecodeRecord(entry, &decoded))
	require.Equal(t, *record, decoded)
	for length := range entry.Value {
		require.Error(t, DecodeRecord(&mvccpb.KeyValue{Key: entry.Key, Value: entry.Value[:length]}, &decoded), "length %d", length)
	}
	entry.Value[0] = 9
	require.ErrorContains(t, DecodeRecord(entry, &decoded), "has format [9], expected [1]")
}

func TestConvertedRecordKeepsItsSourceName(t *testing.T) {
	origin, record := newMovedRecord(), newMovedRecord()
	origin.SourceName, origin.FirstCreatedAt = "Москва зимой", origin.CreatedAt.Add(-time.Hour)
	record.Origin, record.SourceName = origin.Version, origin.SourceName
	record.CreatedAt, record.FirstCreatedAt = origin.CreatedAt, origin.FirstCreatedAt
	for _, record.ReplicaSection = range []string{"", "\x01"} {
		entry := &mvccpb.KeyValue{Key: []byte(FormatRecordKey(record)), Value: []byte(EncodeRecord(record))}
		var decoded video.Record
		require.NoError(t, DecodeRecord(entry, &decoded))
		require.Equal(t, *record, decoded)
		for length := range entry.Value {
			require.Error(t, DecodeRecord(&mvccpb.KeyValue{Key: entry.Key, Value: entry.Value[:length]}, &decoded), "length %d", length)
		}
	}
}

func FuzzDecodeValues(f *testing.F) {
	f.Add([]byte(EncodeRecord(newMovedRecord())))
	f.Add([]byte(EncodeCopies([]video.Copy{{Node: 7, Fragment: 11, ID: 99, Range: video.ObjectRange{First: 3, Count: 40}}})))
	f.Fuzz(func(t *testing.T, value []byte) {
		entry := &mvccpb.KeyValue{Key: []byte("v/pilot"), Value: value}
		var record, again video.Record
		if DecodeRecord(entry, &record) == nil {
			require.NoError(t, DecodeRecord(&mvccpb.KeyValue{Key: entry.Key, Value: []byte(EncodeRecord(&record))}, &again))
			require.Equal(t, record, again)
		}
		if copies, err := AppendCopies(nil, entry); err == nil {
			copiesAgain, err := AppendCopies(nil, &mvccpb.KeyValue{Value: []byte(EncodeCopies(copies))})
			require.NoError(t, err)
			require.Equal(t, copies, copiesAgain)
		}
	})
}
