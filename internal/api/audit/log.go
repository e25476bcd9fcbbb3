package audit

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Anyone can fail to log in, so the rate of those lines in the server's log is limited.
const (
	failedLoginsPerSecond = 10
	failedLoginBurst      = 100
)

// Options configures a Log.
type Options struct {
	Server string
	// Output receives a line for every request, and is closed by Log.Close. It may be nil.
	Output io.WriteCloser
	// TrustedProxies may name the client in X-Forwarded-For.
	TrustedProxies []netip.Prefix
	// Logger receives admin actions and failed logins, with or without Output.
	Logger *slog.Logger
}

// Log is the audit log of one server. It is safe for concurrent use.
type Log struct {
	options      Options
	writer       *lineWriter // nil without Options.Output
	failedLogins *rate.Limiter
	droppedCount atomic.Uint64
}

// NewLog returns a running Log.
func NewLog(options Options) *Log {
	l := &Log{options: options, failedLogins: rate.NewLimiter(failedLoginsPerSecond, failedLoginBurst)}
	if options.Output != nil {
		l.writer = startLineWriter(options, &l.droppedCount)
	}
	return l
}

// Close writes the buffered lines.
func (l *Log) Close() {
	if l.writer != nil {
		l.writer.close()
	}
}

// RecordsAllRequests is false if Record ignores everything but admin actions and failed logins.
func (l *Log) RecordsAllRequests() bool { return l.writer != nil }

// GetDroppedCount returns the number of entries that could not be written.
func (l *Log) GetDroppedCount() uint64 { return l.droppedCount.Load() }

// Record completes and logs the entry of a finished request. It never waits for Options.Output.
func (l *Log) Record(r *http.Request, started time.Time, entry *Entry) {
	entry.Time = started.UTC()
	entry.Duration = time.Since(started)
	entry.Server = l.options.Server
	entry.Client, entry.Proxy = findClientAddress(r, l.options.TrustedProxies)
	entry.limitClientText()

	switch {
	case entry.isAdminAction:
		l.annotateLogger(entry).Info("admin action", "parameters", entry.Parameters)
	case entry.isFailedLogin() && l.failedLogins.Allow():
		l.annotateLogger(entry).Warn("authentication failed")
	case entry.isFailedLogin() && l.writer == nil:
		l.droppedCount.Add(1)
	}
	l.writeEntry(entry)
}

// RecordServerAction logs a change that the server has made without a request.
func (l *Log) RecordServerAction(entry *Entry) {
	entry.Time = time.Now().UTC()
	entry.Server = l.options.Server
	l.writeEntry(entry)
}

func (l *Log) writeEntry(entry *Entry) {
	if l.writer == nil {
		return
	}
	line, err := json.Marshal(entry)
	if err != nil { // The clock is outside the years that JSON can represent.
		l.droppedCount.Add(1)
		return
	}
	l.writer.appendLine(line)
}

func (l *Log) annotateLogger(entry *Entry) *slog.Logger {
	return l.options.Logger.With("operation", entry.Operation, "access_key", entry.AccessKey, "client", entry.Client, "status", entry.Status)
}
