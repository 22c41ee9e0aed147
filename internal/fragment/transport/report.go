package transport

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// A report is the location (1 byte), the held blocks (1 byte) and reportValueCount float32 values.
const (
	reportValueCount = 6
	reportSize       = 2 + 4*reportValueCount
)

// RespondReport answers a request whose Report is set. It does not block.
func (r *Request) RespondReport(report selection.BlockReport) {
	payload := buffer.Get(reportSize)
	appendReport(payload.Bytes()[:0], report)
	r.Respond(payload)
}

func appendReport(output []byte, report selection.BlockReport) []byte {
	output = append(output, byte(report.Location), byte(min(report.HeldBlocks, selection.MaxWindowBlocks)))
	for _, value := range [reportValueCount]float64{
		report.Wait.Seconds(), report.Backlog.Seconds(), report.Positioning.Seconds(), report.SecondsPerByte, report.SizeFactor, report.LeaveProbability,
	} {
		output = byteOrder.AppendUint32(output, math.Float32bits(float32(value)))
	}
	return output
}

// ParseReport returns the zero report for invalid input. It ignores fields that a later version appends.
func ParseReport(input []byte) selection.BlockReport {
	if len(input) < reportSize || input[0] > byte(selection.InMemory) || input[1] > selection.MaxWindowBlocks {
		return selection.BlockReport{}
	}
	var values [reportValueCount]float64
	for index := range values {
		values[index] = float64(math.Float32frombits(byteOrder.Uint32(input[2+4*index:])))
		if math.IsNaN(values[index]) || values[index] < 0 {
			return selection.BlockReport{}
		}
	}
	toDuration := func(seconds float64) time.Duration { return time.Duration(min(seconds, 3600) * float64(time.Second)) }
	return selection.BlockReport{
		Location: selection.BlockLocation(input[0]), HeldBlocks: int(input[1]),
		Wait: toDuration(values[0]), Backlog: toDuration(values[1]), Positioning: toDuration(values[2]), SecondsPerByte: values[3],
		WindowLimits: selection.WindowLimits{SizeFactor: values[4], LeaveProbability: min(values[5], 1)},
	}
}
