package tus

import (
	"net/http"
	"strings"

	"github.com/tus/tusd/v2/pkg/filestore"
	tusd "github.com/tus/tusd/v2/pkg/handler"
)

// FindVideoID returns the video that a request under BasePath writes, or "" for an unknown upload.
// directory is Config.Directory. Only a creation takes the ID from its header.
func FindVideoID(directory string, request *http.Request) string {
	uploadID := strings.Trim(strings.TrimPrefix(request.URL.Path, BasePath), "/")
	if uploadID == "" {
		return tusd.ParseMetadataHeader(request.Header.Get("Upload-Metadata"))["id"]
	} else if !uploadIDPattern.MatchString(uploadID) {
		return ""
	}
	_, info, _ := (&store{files: filestore.New(directory)}).load(request.Context(), uploadID) // An error leaves info empty.
	return info.MetaData["id"]
}
