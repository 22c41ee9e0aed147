package control

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// WriteEncodedRoster is WriteRoster for the result of EncodeRoster, which all nodes can share.
const WriteEncodedRoster = Procedure[cbor.RawMessage, Empty](WriteRoster)

// EncodeRoster takes about a millisecond for 5,000 nodes.
func EncodeRoster(roster cluster.Roster) *cbor.RawMessage {
	return new(cbor.RawMessage(must(encoding.Marshal(&roster))))
}
