// Package console serves the read-only web console: embedded assets, a login
// form, and the JSON that the page polls.
package console

import (
	"embed"
	"net/http"

	"github.com/klauspost/compress/gzhttp"

	"skerry/internal/api/admin"
	"skerry/internal/object/access"
)

// Path is the prefix of the console on the S3 port.
const Path = "/-/console/"

// contentSecurityPolicy forbids inline code and other origins. Requiring trusted
// types without allowing a policy makes every assignment to innerHTML throw.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets index.html login.html
var files embed.FS

// Options holds the dependencies of the console.
type Options struct {
	Admin *admin.CommandServer
	Keys  *access.KeyStore
	// SessionKey signs sessions, so that every server accepts them.
	SessionKey []byte
}

// NewHandler returns the handler for all paths under Path.
func NewHandler(options Options) http.Handler {
	sessions := newSessionManager(options)
	queries := queryHandler{admin: options.Admin}
	routes := http.NewServeMux()
	// The login page needs the assets, which contain no cluster data.
	routes.HandleFunc("GET "+Path+"assets/{name}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, files, "assets/"+r.PathValue("name"))
	})
	routes.HandleFunc("POST "+Path+"{$}", sessions.logIn)
	routes.HandleFunc("POST "+Path+"logout", sessions.logOut)
	routes.Handle("GET "+Path+"{$}", sessions.requireSession(func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, files, "index.html")
	}))
	routes.Handle("GET "+Path+"api/status", sessions.requireSession(queries.serveStatus))
	routes.Handle("GET "+Path+"api/traffic", sessions.requireSession(queries.serveTraffic))
	routes.Handle("GET "+Path+"api/load", sessions.requireSession(queries.serveLoad))
	routes.Handle("GET "+Path+"api/contention", sessions.requireSession(queries.serveContention))
	return addSecurityHeaders(http.NewCrossOriginProtection().Handler(gzhttp.GzipHandler(routes)))
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}
