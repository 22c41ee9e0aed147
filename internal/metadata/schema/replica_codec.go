package schema

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
)

// replicaSectionFlag, in the format byte of a record, means that Record.ReplicaSection ends the value
// (journal/replica-metadata.md). That section is a sequence of varints:
//
//	the number of runs plus 1, or 0 if they are unknown
//	for each run: its first object, its object count, and 2*SegmentBytes + IsAuxiliary
//	for each replica: its node, its ID, and the length of its object set, which follows
const replicaSectionFlag = 0x10

// EncodeReplicaSection returns about 6 bytes for each run, and 8 for each replica plus 2 for each of its ranges.
func EncodeReplicaSection(placement *video.Placement) string {
	if placement.Runs == nil && !slices.ContainsFunc(placement.Extras, video.Copy.IsReplica) {
		return ""
	}
	encoded := []byte{0}
	if placement.Runs != nil {
		encoded = appendVarints(nil, uint64(len(placement.Runs)+1))
	}
	for _, run := range placement.Runs {
		packed := 2 * uint64(run.SegmentBytes)
		if run.IsAuxiliary {
			packed++
		}
		encoded = appendVarints(encoded, uint64(run.Segments.First), uint64(run.Segments.Count), packed)
	}
	for _, extra := range placement.Extras {
		if extra.IsReplica() {
			objects, _ := extra.Objects.MarshalBinary() // It never fails.
			encoded = append(appendVarints(encoded, uint64(extra.Node), uint64(extra.ID), uint64(len(objects))), objects...)
		}
	}
	return string(encoded)
}

func appendVarints(encoded []byte, fields ...uint64) []byte {
	for _, field := range fields {
		encoded = binary.AppendUvarint(encoded, field)
	}
	return encoded
}

// DecodeReplicaSection sets Runs, and appends the replicas to Extras. key names the record in errors.
func DecodeReplicaSection(key []byte, placement *video.Placement) error {
	if placement.ReplicaSection == "" {
		return nil
	}
	section := &mvccpb.KeyValue{Key: key, Value: []byte(placement.ReplicaSection)}
	var fields [3]uint64
	offset, err := readVarints(section, 0, fields[:1])
	if err != nil {
		return err
	}
	if fields[0] > 0 {
		placement.Runs = make([]video.Run, 0, min(fields[0]-1, uint64(len(section.Value))))
	}
	for remaining := fields[0]; remaining > 1; remaining-- {
		if offset, err = readVarints(section, offset, fields[:]); err != nil {
			return err
		}
		if slices.Max(fields[:]) > math.MaxInt32 || fields[1] == 0 || fields[2] < 2 {
			return NewDecodeError(key, "record %q has the run %v, expected a positive count and size", fields)
		}
		placement.Runs = append(placement.Runs, video.Run{
			Segments: video.ObjectRange{First: uint32(fields[0]), Count: uint32(fields[1])}, SegmentBytes: uint32(fields[2] / 2), IsAuxiliary: fields[2]%2 == 1,
		})
	}
	for offset < len(section.Value) {
		if offset, err = readVarints(section, offset, fields[:]); err != nil {
			return err
		}
		rest := section.Value[offset:]
		if fields[2] == 0 || fields[2] > uint64(len(rest)) {
			return NewDecodeError(key, "record %q has an object set of %d bytes, expected 1 to %d", fields[2], len(rest))
		}
		replica := video.Copy{Node: video.NodeID(fields[0]), Fragment: video.ReplicaFragment, ID: video.CopyID(fields[1])}
		if err := replica.Objects.UnmarshalBinary(rest[:fields[2]]); err != nil {
			return NewDecodeError(key, "record %q: %w", err)
		}
		replica.Range, offset = replica.Objects.GetBounds(), offset+int(fields[2])
		placement.Extras = append(placement.Extras, replica)
	}
	return nil
}

// DecodePlacement decodes a record with those entries of extras that belong to its version.
func DecodePlacement(record *mvccpb.KeyValue, extras []*mvccpb.KeyValue, placement *video.Placement) error {
	if err := DecodeRecord(record, &placement.Record); err != nil {
		return err
	}
	if err := DecodeReplicaSection(record.Key, placement); err != nil {
		return err
	}
	for _, entry := range extras {
		reference, err := ParseVersionKey(entry.Key)
		if err != nil {
			return err
		}
		if reference != placement.Reference() {
			continue
		}
		if placement.Extras, err = AppendCopies(placement.Extras, entry); err != nil {
			return err
		}
	}
	return nil
}
