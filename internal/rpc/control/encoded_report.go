package control

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"net/http"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/model"
)

// A million viewers are a million entries of Demand.Videos each second. As CBOR they take each controller
// over a core, so a gateway packs them into one byte string if the poll allows it.

// PackingPoll is a GatewayPoll or an EncodedGatewayPoll.
type PackingPoll[Plan any] struct {
	gatewayPoll[Plan]
	AcceptsPackedVideos bool `cbor:",omitempty"`
}

// NewPackingPoll returns poll with AcceptsPackedVideos.
func NewPackingPoll(poll *EncodedGatewayPoll) *PackingPoll[*cbor.RawMessage] {
	return &PackingPoll[*cbor.RawMessage]{*poll, true}
}

// EncodedGatewayReport is a PackedGatewayReport on the wire. It lets the leader pass a report on without encoding it again.
type EncodedGatewayReport = cbor.RawMessage

// PackedGatewayReport may have PackedVideos in place of Demand.Videos.
type PackedGatewayReport struct {
	GatewayReport
	PackedVideos []byte `cbor:",omitempty"`
}

// HandleGatewayPolls registers the handler of PollGateway.
func HandleGatewayPolls(mux *http.ServeMux, handler func(context.Context, *GatewayPoll) (*GatewayReport, error)) {
	Procedure[PackingPoll[*model.Plan], PackedGatewayReport](PollGateway).Handle(mux, func(ctx context.Context, poll *PackingPoll[*model.Plan]) (*PackedGatewayReport, error) {
		report, err := handler(ctx, &poll.gatewayPoll)
		if err != nil {
			return nil, err
		} else if !poll.AcceptsPackedVideos {
			return &PackedGatewayReport{GatewayReport: *report}, nil
		}
		return PackGatewayReport(report), nil
	})
}

func listRates(entry *model.VideoDemand) [12]*float32 {
	return [...]*float32{
		&entry.Delivered.Requests, &entry.Delivered.Misses, &entry.Delivered.Operations, &entry.Delivered.Bytes,
		&entry.Playing.Requests, &entry.Playing.Misses, &entry.Playing.Operations, &entry.Playing.Bytes,
		&entry.StartingRate, &entry.WaitingRate, &entry.OfferedRate, &entry.AdmittedRate,
	}
}

// The bytes of a packed entry, in little-endian order: the version, a 16-bit mask of the rates that are not 0, the ID's length in
// 16 bits, and the number of positions in 32. The ID, those rates and the positions follow. The number of entries precedes them all.
const packedHeaderBytes = len(model.VideoDemand{}.Reference.Version) + 8

var errInvalidPackedVideos = errors.New("the packed videos of a gateway's report are truncated")

// PackGatewayReport does not modify report.
func PackGatewayReport(report *GatewayReport) *PackedGatewayReport {
	order, entries := binary.LittleEndian, report.Demand.Videos
	output := order.AppendUint32(make([]byte, 0, 4*packedHeaderBytes*len(entries)), uint32(len(entries)))
	for index := range entries {
		entry := &entries[index]
		output = append(output, entry.Reference.Version[:]...)
		maskOffset, mask := len(output), uint16(0)
		output = order.AppendUint32(order.AppendUint16(append(output, 0, 0), uint16(len(entry.Reference.ID))), uint32(len(entry.Positions)))
		output = append(output, entry.Reference.ID...)
		for bit, rate := range listRates(entry) {
			if *rate != 0 {
				output, mask = order.AppendUint32(output, math.Float32bits(*rate)), mask|1<<bit
			}
		}
		order.PutUint16(output[maskOffset:], mask)
		for _, position := range entry.Positions {
			output = order.AppendUint32(order.AppendUint32(output, position.Index), position.Reads)
		}
	}
	packed := &PackedGatewayReport{*report, output}
	packed.Demand.Videos = nil
	return packed
}

// DecodeGatewayReport returns the report that encoded holds.
func DecodeGatewayReport(encoded EncodedGatewayReport) (*GatewayReport, error) {
	var packed PackedGatewayReport
	err := decoding.Unmarshal(encoded, &packed)
	report := packed.GatewayReport
	if err == nil && len(packed.PackedVideos) > 0 {
		report.Demand.Videos, err = unpackVideos(packed.PackedVideos)
	}
	return &report, err
}

func unpackVideos(input []byte) ([]model.VideoDemand, error) {
	order := binary.LittleEndian
	if len(input) < 4 || uint64(order.Uint32(input)) > uint64(len(input)/packedHeaderBytes) {
		return nil, errInvalidPackedVideos
	}
	entries := make([]model.VideoDemand, order.Uint32(input))
	input = input[4:]
	for index := range entries {
		if len(input) < packedHeaderBytes {
			return nil, errInvalidPackedVideos
		}
		entry := &entries[index]
		sizes := input[copy(entry.Reference.Version[:], input):]
		mask, idLength, positionCount := order.Uint16(sizes), int(order.Uint16(sizes[2:])), order.Uint32(sizes[4:])
		if input = input[packedHeaderBytes:]; uint64(len(input)) < uint64(idLength+4*bits.OnesCount16(mask))+8*uint64(positionCount) {
			return nil, errInvalidPackedVideos
		}
		entry.Reference.ID, input = string(input[:idLength]), input[idLength:]
		for bit, rate := range listRates(entry) {
			if mask&(1<<bit) != 0 {
				*rate, input = math.Float32frombits(order.Uint32(input)), input[4:]
			}
		}
		for range positionCount {
			entry.Positions, input = append(entry.Positions, model.ObjectReads{Index: order.Uint32(input), Reads: order.Uint32(input[4:])}), input[8:]
		}
	}
	return entries, nil
}
