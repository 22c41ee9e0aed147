package catalog

import "github.com/sovira/vodstore/internal/format/video"

// storedHiding is the catalog's encoding of a video.Hiding. A controller of v0.6.0 that ends a rebuild hides
// the Patterns of every stored one, so an applied one has them in a field that v0.6.0 ignores.
type storedHiding struct {
	*video.Hiding
	AppliedPatterns *[]string `cbor:"23,keyasint,omitempty"`
}

func newStoredHiding(hiding video.Hiding) storedHiding {
	stored := storedHiding{Hiding: &hiding}
	if hiding.IsApplied && len(hiding.Patterns) > 0 {
		stored.AppliedPatterns, hiding.Patterns = new(hiding.Patterns), nil
	}
	return stored
}
