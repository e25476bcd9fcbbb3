package audit

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	flushInterval = 100 * time.Millisecond
	// maxBufferedBytes holds about 20,000 lines, and any single line.
	maxBufferedBytes = 7 << 20
	// closeTimeout bounds how long a hung filesystem delays the server's exit.
	closeTimeout = 5 * time.Second
	// fileCount is the number of files among which the space is divided.
	fileCount = 16
)

// OpenFiles returns an Options.Output that appends to path. It rotates that file, and deletes the
// oldest ones to stay within maxBytes.
func OpenFiles(path string, maxBytes int64) (io.WriteCloser, error) {
	fileMebibytes := int(maxBytes / fileCount >> 20)
	if fileMebibytes<<20 <= maxBufferedBytes {
		return nil, fmt.Errorf("maxBytes=%d leaves no room for one flush in each of %d files", maxBytes, fileCount)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	files := &lumberjack.Logger{Filename: path, MaxSize: fileMebibytes, MaxBackups: fileCount - 1}
	// The empty write opens the file, so that a wrong path is reported at the start.
	if _, err := files.Write(nil); err != nil {
		return nil, err
	}
	return files, nil
}

// lineWriter decouples requests from a slow or failing output, at the price of dropping lines.
type lineWriter struct {
	options      Options
	droppedCount *atomic.Uint64
	stop         chan struct{}
	stopped      chan struct{}

	mutex   sync.Mutex
	pending []byte

	// These belong to run.
	spare             []byte
	reportedDropCount uint64
	hasPartialLine    bool
	errorReports      rate.Sometimes
}

func startLineWriter(options Options, droppedCount *atomic.Uint64) *lineWriter {
	w := &lineWriter{
		options:      options,
		droppedCount: droppedCount,
		stop:         make(chan struct{}),
		stopped:      make(chan struct{}),
		errorReports: rate.Sometimes{Interval: time.Minute},
	}
	go w.run()
	return w
}

func (w *lineWriter) close() {
	close(w.stop)
	select {
	case <-w.stopped:
	case <-time.After(closeTimeout):
		w.options.Logger.Error("audit log did not close in time", "timeout", closeTimeout)
	}
}

func (w *lineWriter) appendLine(line []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending)+len(line) >= maxBufferedBytes {
		w.droppedCount.Add(1)
		return
	}
	w.pending = append(append(w.pending, line...), '\n')
}

// takeLines returns the pending lines, which stay valid until its next call.
func (w *lineWriter) takeLines() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.pending
	w.pending = w.spare[:0]
	w.spare = lines
	return lines
}

func (w *lineWriter) run() {
	defer close(w.stopped)
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for isStopping := false; !isStopping; {
		select {
		case <-ticker.C:
		case <-w.stop:
			isStopping = true
		}
		w.droppedCount.Add(uint64(w.writeLines(w.takeLines())))
		w.reportDrops()
	}
	if err := w.options.Output.Close(); err != nil {
		w.options.Logger.Error("audit log did not close cleanly", "error", err)
	}
}

// reportDrops marks each gap in the log itself, for a reader who has no access to the metrics.
func (w *lineWriter) reportDrops() {
	count := w.droppedCount.Load() - w.reportedDropCount
	if count == 0 {
		return
	}
	line := fmt.Appendf(nil, `{"time":%q,"server":%q,"operation":"LinesDropped","count":%d}`+"\n",
		time.Now().UTC().Format(time.RFC3339Nano), w.options.Server, count)
	if w.writeLines(line) == 0 {
		w.reportedDropCount += count
	}
}

func (w *lineWriter) writeLines(lines []byte) (lostCount int) {
	if len(lines) == 0 {
		return 0
	}
	newline := []byte{'\n'}
	var writtenBytes int
	var err error
	if w.hasPartialLine {
		_, err = w.options.Output.Write(newline)
	}
	if err == nil {
		writtenBytes, err = w.options.Output.Write(lines)
		w.hasPartialLine = writtenBytes > 0 && lines[writtenBytes-1] != '\n'
	}
	if err != nil {
		w.errorReports.Do(func() { w.options.Logger.Error("audit log is dropping lines", "error", err) })
	}
	return bytes.Count(lines[writtenBytes:], newline)
}
