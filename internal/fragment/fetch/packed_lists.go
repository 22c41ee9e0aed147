package fetch

import (
	"encoding/binary"
	"fmt"

	"github.com/sovira/vodstore/internal/format/video"
)

// The lists of an Assignment are CBOR byte strings, because reflection on their elements
// took a tenth of a gateway's CPU time (journal/unequal-gateways.md). They are never stored.
type (
	packedCopies  []video.Copy
	packedLengths []uint32
)

// The offsets of a packed copy's little-endian fields. Its ObjectSet follows the header.
const (
	copyNodeOffset      = 0
	copyFragmentOffset  = copyNodeOffset + 4
	copyIDOffset        = copyFragmentOffset + 1
	copyFirstOffset     = copyIDOffset + 8
	copyCountOffset     = copyFirstOffset + 4
	copySetLengthOffset = copyCountOffset + 4
	copyHeaderBytes     = copySetLengthOffset + 4
)

// MarshalBinary implements encoding.BinaryMarshaler.
func (copies packedCopies) MarshalBinary() ([]byte, error) {
	packed, order := make([]byte, 0, len(copies)*copyHeaderBytes), binary.LittleEndian
	for _, stored := range copies {
		objects, _ := stored.Objects.MarshalBinary() // It never fails.
		packed = order.AppendUint64(append(order.AppendUint32(packed, uint32(stored.Node)), stored.Fragment), uint64(stored.ID))
		packed = order.AppendUint32(order.AppendUint32(packed, stored.Range.First), stored.Range.Count)
		packed = append(order.AppendUint32(packed, uint32(len(objects))), objects...)
	}
	return packed, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (copies *packedCopies) UnmarshalBinary(packed []byte) error {
	*copies = make(packedCopies, 0, len(packed)/copyHeaderBytes)
	for order := binary.LittleEndian; len(packed) > 0; {
		if len(packed) < copyHeaderBytes || int(order.Uint32(packed[copySetLengthOffset:])) > len(packed)-copyHeaderBytes {
			return fmt.Errorf("packed copy %d is truncated to %d bytes", len(*copies), len(packed))
		}
		stored := video.Copy{
			Node: video.NodeID(order.Uint32(packed[copyNodeOffset:])), Fragment: packed[copyFragmentOffset], ID: video.CopyID(order.Uint64(packed[copyIDOffset:])),
			Range: video.ObjectRange{First: order.Uint32(packed[copyFirstOffset:]), Count: order.Uint32(packed[copyCountOffset:])},
		}
		end := copyHeaderBytes + int(order.Uint32(packed[copySetLengthOffset:]))
		if end > copyHeaderBytes {
			if err := stored.Objects.UnmarshalBinary(packed[copyHeaderBytes:end]); err != nil {
				return err
			}
		}
		*copies, packed = append(*copies, stored), packed[end:]
	}
	return nil
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (lengths packedLengths) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.LittleEndian, []uint32(lengths))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (lengths *packedLengths) UnmarshalBinary(packed []byte) error {
	if len(packed)%4 != 0 {
		return fmt.Errorf("packed lengths have %d bytes, expected a multiple of 4", len(packed))
	}
	*lengths = make(packedLengths, len(packed)/4)
	_, err := binary.Decode(packed, binary.LittleEndian, []uint32(*lengths))
	return err
}
