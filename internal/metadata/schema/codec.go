package schema

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/storedcbor"
)

// Every value starts with one of these format bytes.
const (
	recordFormat = 1
	cborFormat   = 2
	copiesFormat = 3
	// convertedRecordFormat is recordFormat followed by the 16 bytes of Record.Origin.
	convertedRecordFormat = 4
	// firstCreationFlag, in a record's format, adds a varint after the homes: CreatedAt minus FirstCreatedAt.
	firstCreationFlag = 0x20
	// SourceNameFlag adds the length and the bytes of Record.SourceName after the other varints.
	SourceNameFlag = 0x40
	// lifecycleFlag adds the length and the CBOR of Record.Lifecycle after that. It needs format level 5.
	lifecycleFlag = 0x80
)

// The options are constant and valid, so EncMode returns no error.
var CBOREncoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339NanoUTC}.EncMode()

// EncodeValue encodes anything but a record. Fields are stored by name, so new ones can be added.
func EncodeValue(value any) string {
	encoded, err := CBOREncoding.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("catalog value of type %T cannot be encoded: %v", value, err))
	}
	return string(append([]byte{cborFormat}, encoded...))
}

func DecodeValue(entry *mvccpb.KeyValue, value any) error {
	if err := checkFormat(entry, cborFormat); err != nil {
		return err
	}
	if hiding, isHiding := value.(*video.Hiding); isHiding {
		value = &storedHiding{Hiding: hiding, AppliedPatterns: &hiding.Patterns}
	}
	if err := storedcbor.Unmarshal(entry.Value[1:], value); err != nil {
		return newValueDecodeError(entry, "decode catalog key %q: %w", err)
	}
	return nil
}

// DecodeOptionalValue decodes the result of a read of one key, and returns its revision, or 0 if it is absent.
func DecodeOptionalValue(entries []*mvccpb.KeyValue, value any) (int64, error) {
	if len(entries) == 0 {
		return 0, nil
	}
	return entries[0].ModRevision, DecodeValue(entries[0], value)
}

func checkFormat(entry *mvccpb.KeyValue, expected byte) error {
	if len(entry.Value) == 0 || entry.Value[0] != expected {
		return newValueDecodeError(entry, "catalog key %q has format %v, expected [%d]", entry.Value[:min(1, len(entry.Value))], expected)
	}
	return nil
}

const recordHeaderBytes = 1 + len(video.Version{}) + 32 + 8

// EncodeRecord returns about 125 bytes, plus about 9 for each moved fragment. The ID is in the key.
func EncodeRecord(record *video.Record) string {
	encoded := append(make([]byte, 0, 256), recordFormat)
	encoded = append(encoded, record.Version[:]...)
	encoded = append(encoded, record.SHA256[:]...)
	encoded = binary.LittleEndian.AppendUint64(encoded, record.ManifestChecksum)
	encoded = appendVarints(encoded,
		EncodeTime(record.CreatedAt), EncodeTime(record.ExpiresAt), uint64(record.Size), uint64(record.Duration),
		uint64(record.SegmentCount), uint64(record.ObjectCount), uint64(record.FragmentBytes), record.Generation,
	)
	for _, home := range record.Homes {
		encoded = appendVarints(encoded, uint64(home.Node), uint64(home.ID))
	}
	if !record.FirstCreatedAt.IsZero() {
		encoded[0] |= firstCreationFlag
		encoded = binary.AppendUvarint(encoded, EncodeTime(record.CreatedAt)-EncodeTime(record.FirstCreatedAt))
	}
	if record.SourceName != "" {
		encoded[0] |= SourceNameFlag
		encoded = append(binary.AppendUvarint(encoded, uint64(len(record.SourceName))), record.SourceName...)
	}
	if record.Lifecycle != (video.Lifecycle{}) {
		lifecycle := EncodeValue(record.Lifecycle)[1:]
		encoded[0] |= lifecycleFlag
		encoded = append(binary.AppendUvarint(encoded, uint64(len(lifecycle))), lifecycle...)
	}
	if record.IsConverted() {
		encoded[0] += convertedRecordFormat - recordFormat
		encoded = append(encoded, record.Origin[:]...)
	}
	if record.ReplicaSection != "" {
		encoded[0] |= replicaSectionFlag
	}
	return string(encoded) + record.ReplicaSection
}

// DecodeRecord decodes the value of a current or replaced record into record.
func DecodeRecord(entry *mvccpb.KeyValue, record *video.Record) error {
	var format byte
	if len(entry.Value) > 0 {
		format = entry.Value[0] &^ (replicaSectionFlag | firstCreationFlag | SourceNameFlag | lifecycleFlag)
	}
	originBytes := 0
	if format == convertedRecordFormat {
		originBytes = len(record.Origin)
	} else if format != recordFormat {
		return checkFormat(entry, recordFormat)
	}
	var fields [8 + 2*video.TotalFragments + 1]uint64
	fieldCount, hasFirstCreation := len(fields)-1, entry.Value[0]&firstCreationFlag != 0
	if hasFirstCreation {
		fieldCount++
	}
	offset, err := readVarints(entry, recordHeaderBytes, fields[:fieldCount])
	if err != nil {
		return err
	}
	sourceName, offset, err := readOptionalBytes(entry, offset, SourceNameFlag)
	if err != nil {
		return err
	}
	lifecycle, offset, err := readOptionalBytes(entry, offset, lifecycleFlag)
	if err != nil {
		return err
	}
	end, hasSection := offset+originBytes, entry.Value[0]&replicaSectionFlag != 0
	if end > len(entry.Value) || hasSection != (end < len(entry.Value)) {
		return newValueDecodeError(entry, "record %q of format %d has %d bytes, expected %d before any replicas", entry.Value[0], len(entry.Value), end)
	}
	*record = video.Record{
		ID:               ParseVideoID(entry.Key),
		Version:          video.Version(entry.Value[1:17]),
		SHA256:           [32]byte(entry.Value[17:49]),
		ManifestChecksum: binary.LittleEndian.Uint64(entry.Value[49:]),
		CreatedAt:        DecodeTime(fields[0]),
		ExpiresAt:        DecodeTime(fields[1]),
		Size:             int64(fields[2]),
		Duration:         time.Duration(fields[3]),
		SegmentCount:     int(fields[4]),
		ObjectCount:      int(fields[5]),
		FragmentBytes:    int64(fields[6]),
		Generation:       fields[7],
		SourceName:       string(sourceName),
		ReplicaSection:   string(entry.Value[end:]),
	}
	if hasFirstCreation {
		record.FirstCreatedAt = DecodeTime(fields[0] - fields[fieldCount-1])
	}
	if len(lifecycle) > 0 {
		var decoded video.Lifecycle // The address of record must not escape.
		if err := storedcbor.Unmarshal(lifecycle, &decoded); err != nil {
			return newValueDecodeError(entry, "decode the lifecycle of record %q: %w", err)
		}
		record.Lifecycle = decoded
	}
	copy(record.Origin[:], entry.Value[offset:end])
	for index := range record.Homes {
		record.Homes[index] = video.Copy{Node: video.NodeID(fields[8+2*index]), Fragment: uint8(index), ID: video.CopyID(fields[9+2*index])}
	}
	return nil
}

// readOptionalBytes returns the field at offset, if the record's format has flag, and the offset after it.
func readOptionalBytes(entry *mvccpb.KeyValue, offset int, flag byte) (field []byte, end int, err error) {
	if entry.Value[0]&flag == 0 {
		return nil, offset, nil
	}
	var length [1]uint64
	if offset, err = readVarints(entry, offset, length[:]); err != nil {
		return nil, 0, err
	} else if length[0] > uint64(len(entry.Value)-offset) {
		return nil, 0, newValueDecodeError(entry, "record %q has a field %#x of %d bytes, expected at most %d", flag, length[0], len(entry.Value)-offset)
	}
	end = offset + int(length[0])
	return entry.Value[offset:end], end, nil
}

// EncodeCopies returns about 15 bytes for each copy. Every start of the video reads them.
func EncodeCopies(copies []video.Copy) string {
	encoded := []byte{copiesFormat}
	for _, extra := range copies {
		encoded = appendVarints(encoded, uint64(extra.Node), uint64(extra.Fragment), uint64(extra.ID), uint64(extra.Range.First), uint64(extra.Range.Count))
	}
	return string(encoded)
}

// AppendCopies appends the copies that EncodeCopies has encoded.
func AppendCopies(copies []video.Copy, entry *mvccpb.KeyValue) ([]video.Copy, error) {
	err := checkFormat(entry, copiesFormat)
	for offset := 1; err == nil && offset < len(entry.Value); {
		var fields [5]uint64
		if offset, err = readVarints(entry, offset, fields[:]); err == nil && fields[1] >= video.TotalFragments {
			err = newValueDecodeError(entry, "catalog key %q has fragment index %d, expected less than %d", fields[1], video.TotalFragments)
		}
		copies = append(copies, video.Copy{
			Node: video.NodeID(fields[0]), Fragment: uint8(fields[1]), ID: video.CopyID(fields[2]),
			Range: video.ObjectRange{First: uint32(fields[3]), Count: uint32(fields[4])},
		})
	}
	return copies, err
}

// readVarints fills fields from the value, starting at offset, and returns the offset after them.
func readVarints(entry *mvccpb.KeyValue, offset int, fields []uint64) (int, error) {
	for index := range fields {
		field, length := binary.Uvarint(entry.Value[min(offset, len(entry.Value)):])
		if length <= 0 {
			return 0, newValueDecodeError(entry, "catalog key %q has %d bytes and no valid field at offset %d", len(entry.Value), offset)
		}
		fields[index], offset = field, offset+length
	}
	return offset, nil
}

func EncodeTime(value time.Time) uint64 {
	if value.IsZero() {
		return 0
	}
	return uint64(value.UnixNano())
}

func DecodeTime(nanoseconds uint64) time.Time {
	if nanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(nanoseconds)).UTC()
}

// DecodeFence is for a metadata member, which reads its own replica.
func DecodeFence(entry *mvccpb.KeyValue) (fence cluster.Fence, err error) {
	err = DecodeValue(entry, &fence)
	return fence, err
}

// VisitRecordNodes visits the node of each home and read replica in a record. It is for a metadata
// member, which indexes its own database.
func VisitRecordNodes(entry *mvccpb.KeyValue, visit func(video.NodeID)) error {
	var placement video.Placement
	if err := DecodeRecord(entry, &placement.Record); err != nil {
		return err
	}
	err := DecodeReplicaSection(entry.Key, &placement)
	for _, copies := range [...][]video.Copy{placement.Homes[:], placement.Extras} {
		for _, stored := range copies {
			visit(stored.Node)
		}
	}
	return err
}
