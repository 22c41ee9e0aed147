// Package console serves the web console and the public player page. The pages are plain ES
// modules; `npm run embed` adds hls.js, without which they use a smaller built-in player.
package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/sovira/vodstore/api"
)

//go:embed static
var static embed.FS

const (
	hlsFile = "static/assets/hls.min.js"
	// MediaSource and the hls.js worker need blob: URLs, and hls.js subtitles a data: URL.
	securityPolicy = "default-src 'self'; media-src 'self' blob: data:; worker-src blob:; object-src 'none'; base-uri 'none'; form-action 'none'"
)

// Handler serves the console at /, the player page at /watch and their files under /assets/.
func Handler() http.Handler { return gzhttp.GzipHandler(http.HandlerFunc(serveFile)) }

func serveFile(writer http.ResponseWriter, request *http.Request) {
	// Other sites may embed the player page, but not the console.
	name, policy := "", securityPolicy+"; frame-ancestors 'none'"
	switch path := request.URL.Path; {
	case path == "/":
		name = "static/index.html"
	case path == "/watch":
		name, policy = "static/watch.html", securityPolicy
	case strings.HasPrefix(path, "/assets/"):
		name = "static" + path
	}
	content, err := static.ReadFile(name)
	if err != nil && name != hlsFile { // An empty hlsFile selects the built-in player.
		api.NewProblem(http.StatusNotFound, "no resource at %.200q", request.URL.Path).Write(writer)
		return
	}
	header := writer.Header()
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		api.NewProblem(http.StatusMethodNotAllowed, "method %.20q is not allowed, expected GET or HEAD", request.Method).Write(writer)
		return
	}
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", fmt.Sprintf(`W/"%.12x"`, sha256.Sum256(content)))
	request.Header.Del("Range") // A multipart response holds a goroutine and a compressor for as long as its client likes.
	http.ServeContent(writer, request, name, time.Time{}, bytes.NewReader(content))
}
