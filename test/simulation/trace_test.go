package simulation

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"
)

// trace collects the requests, faults, server logs, counters and violations of one run.
type trace struct {
	startTime time.Time

	mutex      sync.Mutex
	text       bytes.Buffer
	counters   map[string]int
	violations []string
}

// getElapsed returns the virtual time since the start, also on a server whose clock is skewed.
func (t *trace) getElapsed() (elapsed time.Duration) {
	runOnGlobalClock(func() { elapsed = time.Since(t.startTime) })
	return elapsed
}

// Write appends one line.
func (t *trace) Write(line []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fmt.Fprintf(&t.text, "%10.6f ", t.getElapsed().Seconds())
	return t.text.Write(line)
}

func (t *trace) logEvent(format string, arguments ...any) { fmt.Fprintf(t, format+"\n", arguments...) }

// formatFields formats a struct without the addresses in pointerFields, which vary between runs and would change the trace hash.
func formatFields(value any, pointerFields ...any) string {
	text := fmt.Sprintf("%+v", value)
	for _, pointer := range pointerFields {
		text = strings.ReplaceAll(text, fmt.Sprintf(":%p", pointer), ":set")
	}
	return text
}

func (t *trace) newLogger(server int) *slog.Logger {
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(t, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: omitTime})).With("server", server)
}

func (t *trace) addCount(name string, count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counters[name] += count
}

func (t *trace) reportViolation(format string, arguments ...any) {
	t.logEvent("VIOLATION "+format, arguments...)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.violations = append(t.violations, fmt.Sprintf(format, arguments...))
}

func (t *trace) hasViolation() bool { return t.countViolations() > 0 }

func (t *trace) countViolations() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.violations)
}
