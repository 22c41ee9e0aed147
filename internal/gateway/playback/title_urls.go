package playback

import (
	"net/http"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

// getURLVersion returns the version in the URLs of a stream, and thus in a proxy's cache keys.
func getURLVersion(v *versions.Version) video.Version {
	if v.Layout.Manifest.Format == manifest.FormatTitle {
		return video.TitleURLVersion
	}
	return v.GetPlacement().GetPublicVersion()
}

// setTitleCacheHeaders allows for the URL that all versions of a title share: only a track's path determines its content.
func setTitleCacheHeaders(header http.Header, resourcePath string) {
	if hash := manifest.GetTrackHash(resourcePath); hash != "" {
		header.Set("Etag", `"`+hash+`"`)
	} else {
		header.Set("Cache-Control", "no-store")
	}
}
