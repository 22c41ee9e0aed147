package versions

import (
	"errors"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

const maxLookupCount = 8

// RepeatAfterRemoval runs read, which looks up a video's current version and then reads it. If that version
// is replaced and purged in between, the video still exists, so read runs again.
func RepeatAfterRemoval(read func() error) error {
	for range maxLookupCount {
		if err := read(); !errors.Is(err, catalog.ErrVersionNotFound) {
			return err
		}
	}
	return api.NewProblem(http.StatusServiceUnavailable, "the video's current version was removed during each of %d attempts to read it", maxLookupCount)
}
