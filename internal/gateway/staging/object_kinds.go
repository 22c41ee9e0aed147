package staging

import (
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
)

// compressionCodings omits the values that tools store by mistake, such as utf-8.
var compressionCodings = []string{"gzip", "x-gzip", "br", "zstd", "deflate", "compress", "x-compress"}

// isFile is false for the empty object that some clients store for a directory.
func (o *Object) isFile() bool { return o.Size > 0 || !strings.HasSuffix(o.Key, "/") }

func (o *Object) isPlaylist() bool {
	return hasExtension(o.Key, ".m3u8") || hasExtension(o.Key, ".m3u") || hasExtension(o.Key, ".mpd")
}

func (o *Object) isMediaOrPlaylist() bool {
	return o.Size > 0 && (o.isPlaylist() || media.IsMediaPartName(path.Base(o.Key)))
}

// checkContentCoding refuses an object that viewers could not decode, because they get no Content-Encoding.
func (o *Object) checkContentCoding() error {
	for coding := range strings.SplitSeq(strings.ToLower(o.Headers["content-encoding"]), ",") {
		if coding = strings.TrimSpace(coding); o.Size > 0 && slices.Contains(compressionCodings, coding) {
			return api.NewProblem(http.StatusUnprocessableEntity, "key %q has the Content-Encoding %s, which viewers would not get: write it uncompressed and without that header, or delete it", o.Key, coding)
		}
	}
	return nil
}

func hasExtension(key, extension string) bool { return strings.EqualFold(path.Ext(key), extension) }
