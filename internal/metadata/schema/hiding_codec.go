package schema

import (
	"github.com/sovira/vodstore/internal/format/video"
)

// storedHiding decodes a video.Hiding. v0.7.0 stored the Patterns of an applied one in another field.
type storedHiding struct {
	*video.Hiding
	AppliedPatterns *[]string `cbor:"23,keyasint,omitempty"`
}
