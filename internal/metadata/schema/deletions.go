package schema

import (
	"time"

	"github.com/sovira/vodstore/internal/platform/storedcbor"
)

// Deletions has the commit orders of the last deletes of an ID. An order is 0 if there is none.
type Deletions struct {
	// ErasureOrder is that of the last delete without the trash.
	ErasureOrder uint64
	// TrashOrder is that of the last delete that has followed it.
	TrashOrder uint64
}

// GetLastOrder returns the order of the last delete of either kind.
func (d Deletions) GetLastOrder() uint64 { return max(d.ErasureOrder, d.TrashOrder) }

// MarshalCBOR writes an erasure alone as a time, which every release reads, and otherwise an array of both orders.
func (d Deletions) MarshalCBOR() ([]byte, error) {
	if d.TrashOrder == 0 {
		return CBOREncoding.Marshal(DecodeTime(d.ErasureOrder))
	}
	return CBOREncoding.Marshal([2]uint64{d.ErasureOrder, d.TrashOrder})
}

// UnmarshalCBOR reads both forms.
func (d *Deletions) UnmarshalCBOR(encoded []byte) error {
	const arrayOfTwo = 0x82
	var orders [2]uint64
	var erasedAt time.Time
	if encoded[0] == arrayOfTwo {
		err := storedcbor.Unmarshal(encoded, &orders)
		*d = Deletions{ErasureOrder: orders[0], TrashOrder: orders[1]}
		return err
	}
	err := storedcbor.Unmarshal(encoded, &erasedAt)
	*d = Deletions{ErasureOrder: EncodeTime(erasedAt)}
	return err
}

// Merge returns the later order of each kind. An erasure includes the trash.
func (d Deletions) Merge(other Deletions) Deletions {
	merged := Deletions{ErasureOrder: max(d.ErasureOrder, other.ErasureOrder), TrashOrder: max(d.TrashOrder, other.TrashOrder)}
	if merged.TrashOrder <= merged.ErasureOrder {
		merged.TrashOrder = 0
	}
	return merged
}
