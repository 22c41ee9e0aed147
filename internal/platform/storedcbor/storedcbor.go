// Package storedcbor decodes CBOR values that a node has stored.
package storedcbor

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

// The options are constant and valid, so DecMode returns no error.
var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Unmarshal accepts all that the encoder writes, unlike cbor.Unmarshal. The length of data bounds the element count.
func Unmarshal(data []byte, value any) error { return decoding.Unmarshal(data, value) }
