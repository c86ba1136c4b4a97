// Package dashboard embeds the web page that shows the fleet's totals and health.
// The page is public and holds no data: it calls the API with its user's token.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var embeddedFiles embed.FS

// contentSecurityPolicy permits no outside asset, inline script or framing.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// NewHandler returns a handler that serves the page at / and its assets.
func NewHandler() http.Handler {
	files, err := fs.Sub(embeddedFiles, "static")
	if err != nil {
		panic(err)
	}
	fileServer := http.FileServerFS(files)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		response.Header().Set("X-Content-Type-Options", "nosniff")
		fileServer.ServeHTTP(response, request)
	})
}
