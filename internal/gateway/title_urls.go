package gateway

import (
	"net/http"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
)

// getURLVersion returns the version in the URLs of a stream, and thus in a proxy's cache keys.
func (v *openVersion) getURLVersion() video.Version {
	if v.layout.Manifest.Format == manifest.FormatTitle {
		return video.TitleURLVersion
	}
	return v.placement.Load().GetPublicVersion()
}

// setTitleCacheHeaders allows for the URL that all versions of a title share: only a track's path determines its content.
func setTitleCacheHeaders(header http.Header, resourcePath string) {
	if hash := manifest.GetTrackHash(resourcePath); hash != "" {
		header.Set("Etag", `"`+hash+`"`)
	} else {
		header.Set("Cache-Control", "no-store")
	}
}
