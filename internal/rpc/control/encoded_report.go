package control

import "github.com/fxamacker/cbor/v2"

// EncodedGatewayReport is a GatewayReport on the wire. It lets the leader pass a report on without encoding it again.
type EncodedGatewayReport = cbor.RawMessage

// DecodeGatewayReport returns the report that encoded holds.
func DecodeGatewayReport(encoded EncodedGatewayReport) (*GatewayReport, error) {
	report := new(GatewayReport)
	return report, decoding.Unmarshal(encoded, report)
}
