package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/linebuffer"
)

// Anyone can send a request without a valid key, so the rate of their lines is limited.
const (
	// These apply to the server's log.
	failedLoginsPerSecond = 10
	failedLoginBurst      = 100
	// These apply to Outputs.Unauthenticated. The rate allows about 400 ordinary lines a second.
	unauthenticatedBytesPerSecond = 128 << 10
	unauthenticatedBurstBytes     = 1 << 20
)

// Denied requests and those of monitor keys need no access to any data. Their lines beyond
// this rate go to Outputs.Unprivileged, so that they cannot quickly displace the others.
const (
	unprivilegedBytesPerSecond = 2 << 10
	unprivilegedBurstBytes     = 1 << 20
)

const (
	flushInterval = 100 * time.Millisecond
	// maxBufferedBytes holds about 20,000 lines, and any single line.
	maxBufferedBytes = 7 << 20
)

// Options configures a Log.
type Options struct {
	Server string
	// Outputs receive a line for every request, and are closed by Log.Close. It may be nil.
	Outputs *Outputs
	// TrustedProxies may name the client in X-Forwarded-For.
	TrustedProxies []netip.Prefix
	// Logger receives admin actions and failed logins, with or without Outputs. It must not block.
	Logger *slog.Logger
}

// Log is the audit log of one server. It is safe for concurrent use.
type Log struct {
	options                                      Options
	authenticated, unauthenticated, unprivileged *linebuffer.Writer // nil without Options.Outputs
	unauthenticatedBytes                         *rate.Limiter
	unprivilegedBytes                            *rate.Limiter
	failedLogins                                 *rate.Limiter
	failureReports                               rate.Sometimes
	// droppedLoginCount counts the failed logins that are missing from the server's log.
	droppedLoginCount atomic.Uint64
}

// NewLog returns a running Log.
func NewLog(options Options) *Log {
	l := &Log{
		options:              options,
		unauthenticatedBytes: rate.NewLimiter(unauthenticatedBytesPerSecond, unauthenticatedBurstBytes),
		unprivilegedBytes:    rate.NewLimiter(unprivilegedBytesPerSecond, unprivilegedBurstBytes),
		failedLogins:         rate.NewLimiter(failedLoginsPerSecond, failedLoginBurst),
		failureReports:       rate.Sometimes{Interval: time.Minute},
	}
	if l.RecordsAllRequests() {
		l.authenticated = l.startWriter(options.Outputs.Authenticated)
		l.unauthenticated = l.startWriter(options.Outputs.Unauthenticated)
		l.unprivileged = l.startWriter(options.Outputs.Unprivileged)
	}
	return l
}

func (l *Log) startWriter(output io.Writer) *linebuffer.Writer {
	return linebuffer.StartWriter(linebuffer.Options{
		Output: output, MaxBytes: maxBufferedBytes, FlushInterval: flushInterval,
		FormatGap: func(droppedCount uint64) []byte {
			return fmt.Appendf(nil, `{"time":%q,"server":%q,"operation":"LinesDropped","count":%d}`+"\n",
				time.Now().UTC().Format(time.RFC3339Nano), l.options.Server, droppedCount)
		},
		ObserveFailure: func(err error) {
			l.failureReports.Do(func() { l.options.Logger.Error("audit log is dropping lines", "error", err) })
		},
	})
}

// Close writes the buffered lines.
func (l *Log) Close() {
	if !l.RecordsAllRequests() {
		return
	}
	if err := errors.Join(l.authenticated.Close(), l.unauthenticated.Close(), l.unprivileged.Close()); err != nil {
		l.options.Logger.Error("audit log did not close cleanly", "error", err)
	}
}

// RecordsAllRequests is false if Record ignores everything but admin actions and failed logins.
func (l *Log) RecordsAllRequests() bool { return l.options.Outputs != nil }

// GetDroppedCount returns the number of entries that could not be written.
func (l *Log) GetDroppedCount() uint64 {
	if !l.RecordsAllRequests() {
		return l.droppedLoginCount.Load()
	}
	return l.authenticated.GetDroppedCount() + l.unauthenticated.GetDroppedCount() + l.unprivileged.GetDroppedCount()
}

// Record completes and logs the entry of a finished request. It never waits for Options.Outputs.
func (l *Log) Record(r *http.Request, started time.Time, entry *Entry) {
	entry.Time = started.UTC()
	entry.Duration = time.Since(started)
	entry.Server = l.options.Server
	entry.Client, entry.Proxy = findClientAddress(r, l.options.TrustedProxies)
	entry.limitClientText()

	switch {
	case entry.isAdminAction:
		l.logAtAnyLevel(entry, slog.LevelInfo, "admin action", slog.String("parameters", entry.Parameters))
	case entry.isFailedLogin() && l.failedLogins.Allow():
		l.logAtAnyLevel(entry, slog.LevelWarn, "authentication failed")
	case entry.isFailedLogin():
		l.droppedLoginCount.Add(1)
	}
	l.writeEntry(entry, entry.IsAuthenticated)
}

// logAtAnyLevel calls the handler directly, because the logger would apply the server's level.
func (l *Log) logAtAnyLevel(entry *Entry, level slog.Level, message string, attributes ...slog.Attr) {
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.AddAttrs(attributes...)
	_ = l.annotateLogger(entry).Handler().Handle(context.Background(), record) // slog.Logger ignores this error too.
}

// RecordServerAction logs a change that the server has made without a request.
func (l *Log) RecordServerAction(entry *Entry) {
	entry.Time = time.Now().UTC()
	entry.Server = l.options.Server
	l.writeEntry(entry, true)
}

func (l *Log) writeEntry(entry *Entry, isAuthenticated bool) {
	if !l.RecordsAllRequests() {
		return
	}
	entry.encodeInvalidNames()
	line, err := json.Marshal(entry) // It fails if the clock is outside the years that JSON can represent.
	writer := l.authenticated
	if !isAuthenticated {
		writer = l.unauthenticated
	} else if entry.isUnprivileged() && !l.unprivilegedBytes.AllowN(time.Now(), len(line)) {
		writer = l.unprivileged
	}
	if err != nil || writer == l.unauthenticated && !l.unauthenticatedBytes.AllowN(time.Now(), len(line)) {
		writer.RecordDrop()
		return
	}
	_, _ = writer.Write(append(line, '\n')) // It never fails.
}

func (l *Log) annotateLogger(entry *Entry) *slog.Logger {
	return l.options.Logger.With("operation", entry.Operation, "access_key", entry.AccessKey, "client", entry.Client, "status", entry.Status)
}
