package control

import (
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/model"
)

var compactEncoding = must(cbor.EncOptions{ShortestFloat: cbor.ShortestFloat16}.EncMode())

// encodeCompactPlan halves what the leader sends each second, which grows with gateways × nodes.
func encodeCompactPlan(plan *model.Plan) cbor.RawMessage {
	compact := *plan
	compact.Servers = slices.Clone(plan.Servers)
	for index := range compact.Servers {
		server := &compact.Servers[index]
		for _, value := range [...]*float64{
			&server.Service.Shift, &server.Service.ExpMean, &server.Service.HiccupProbability, &server.Service.Hiccup,
			&server.Price, &server.Load, &server.UploadWeight, &server.Headroom,
		} {
			if rounded := float64(float32(*value)); rounded != 0 && !math.IsInf(rounded, 0) {
				*value = rounded
			}
		}
	}
	return must(compactEncoding.Marshal(&compact))
}
