package upload

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
)

// Defect is the reason why a video with the bytes of a source is no substitute for its upload, or empty.
type Defect string

// The defects. Each completes the sentence "The video has the same bytes, but".
const (
	Unreadable          Defect = "has too few fragments to be read"
	OtherInterpretation Defect = "was stored with another entry or segment size"
)

// FindDefect examines stored, which has the bytes of input. If input is nil, it only checks that stored is readable.
// readsAll also finds damage that no node knows. It is for a caller that has read the whole source anyway.
func FindDefect(ctx context.Context, connection *client.Client, stored *api.Video, input *Source, entryPath string, readsAll bool) (Defect, error) {
	settings, err := connection.GetSettingsIfReadable(ctx, stored.ID, readsAll)
	if client.HasStatus(err, http.StatusBadRequest) { // A gateway of v0.8.0 refuses the parameter.
		settings, err = connection.GetSettings(ctx, stored.ID)
	}
	switch {
	case client.HasStatus(err, http.StatusConflict):
		return Unreadable, nil
	case client.HasStatus(err, http.StatusForbidden): // It also refuses the scope upload.
		return "", nil
	case err != nil || input == nil:
		return "", err
	case settings.SegmentBytes > 0 || !media.ServesPlaylists(input.content, input.Size, entryPath, settings.Playlists):
		return OtherInterpretation, nil
	}
	return "", nil
}
