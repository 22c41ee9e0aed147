// Package console serves the web console and the public player page.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var embedded embed.FS

// Handler serves the console at /, the player page at /watch and their files under /assets/.
func Handler() http.Handler {
	static, _ := fs.Sub(embedded, "static") // It fails only for an invalid directory name.
	return http.FileServerFS(static)
}
