package audit

import (
	"context"
	"maps"
	"net/http"
	"path"
	"strings"
	"time"
)

type entryKey struct{}

// GetEntry returns the entry of a request that passed through WrapHandler, for its handler to
// complete. For any other context it returns an entry that is discarded.
func GetEntry(ctx context.Context) *Entry {
	if entry, found := ctx.Value(entryKey{}).(*Entry); found {
		return entry
	}
	return &Entry{}
}

// WrapHandler records the requests to the admin API, the metrics and the console. It omits health checks.
func (l *Log) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		started := time.Now()
		entry := &Entry{Operation: r.Method + " " + r.URL.Path, Status: http.StatusOK}
		// A handler that aborts its response panics, possibly after it has sent data.
		entry.Error = "Aborted"
		defer l.recordInternalRequest(r, started, entry)
		next.ServeHTTP(responseRecorder{ResponseWriter: w, entry: entry}, r.WithContext(context.WithValue(r.Context(), entryKey{}, entry)))
		entry.Error = ""
	})
}

func (l *Log) recordInternalRequest(r *http.Request, started time.Time, entry *Entry) {
	// Any other request under this prefix needs a key.
	isHealthCheck := strings.HasPrefix(path.Clean(r.URL.Path), "/-/health/") && entry.AccessKey == "" && entry.Status != http.StatusUnauthorized
	if isHealthCheck {
		return
	}
	entry.isAdminAction = entry.IsAuthenticated && r.Method == http.MethodPost
	if !entry.isAdminAction {
		query := r.URL.Query()
		maps.DeleteFunc(query, func(name string, _ []string) bool { return !isLoggedParameter(name) })
		entry.Parameters = query.Encode()
	}
	l.Record(r, started, entry)
}

// isLoggedParameter reports whether a handler reads the query parameter. Any other may hold
// a signature, or a secret key that a client has put into the URL by mistake.
func isLoggedParameter(name string) bool {
	switch name {
	case "bucket", "key", "version_id", "verify", "limit", "contended", "disk", "name", "since", "seconds", "debug":
		return true
	}
	return false
}

type responseRecorder struct {
	http.ResponseWriter
	entry *Entry
}

func (w responseRecorder) WriteHeader(status int) {
	w.entry.Status = status
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap supports http.ResponseController.
func (w responseRecorder) Unwrap() http.ResponseWriter { return w.ResponseWriter }
