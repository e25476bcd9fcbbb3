// Package linebuffer decouples the producers of a log from a slow, failing or hung output, at the
// price of dropping lines.
package linebuffer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/worker"
)

// closeTimeout bounds how long a hung output delays the exit of the process.
const closeTimeout = 5 * time.Second

var (
	errBufferFull   = errors.New("the output is too slow, and its buffer is full")
	errCloseTimeout = errors.New("the output did not accept the last lines within " + closeTimeout.String())
)

// Options configures a Writer.
type Options struct {
	// Output receives whole lines. Writer.Close closes it if it is an io.Closer.
	Output io.Writer
	// MaxBytes bounds the lines that wait for Output.
	MaxBytes int
	// FlushInterval is how long a line waits for others to share its write to Output.
	FlushInterval time.Duration
	// FormatGap returns the line that marks dropped lines in the log itself.
	FormatGap func(droppedCount uint64) []byte
	// ObserveFailure, if set, receives the cause of each drop. It must not block.
	ObserveFailure func(error)
}

// Writer is an io.Writer that never blocks or fails. It is safe for concurrent use.
type Writer struct {
	options      Options
	droppedCount atomic.Uint64
	wakeup       worker.Wakeup
	stop         context.CancelFunc
	closeResult  chan error

	mutex   sync.Mutex
	pending []byte

	// Only the goroutine of run uses the remaining fields.
	spare             []byte
	reportedDropCount uint64
	hasPartialLine    bool
}

// StartWriter returns a running Writer.
func StartWriter(options Options) *Writer {
	if options.ObserveFailure == nil {
		options.ObserveFailure = func(error) {}
	}
	ctx, stop := context.WithCancel(context.Background())
	w := &Writer{options: options, wakeup: worker.NewWakeup(), stop: stop, closeResult: make(chan error, 1)}
	go w.run(ctx)
	return w
}

// Close waits up to closeTimeout for the buffered lines to be written.
func (w *Writer) Close() error {
	w.stop()
	select {
	case err := <-w.closeResult:
		return err
	case <-time.After(closeTimeout):
		return errCloseTimeout
	}
}

// Write queues or drops one line, which ends with a newline.
func (w *Writer) Write(line []byte) (int, error) {
	if w.appendLine(line) {
		w.wakeup.Send()
	} else {
		w.RecordDrop()
		w.options.ObserveFailure(errBufferFull)
	}
	return len(line), nil
}

// RecordDrop counts a line that is missing from the log.
func (w *Writer) RecordDrop() {
	w.droppedCount.Add(1)
	w.wakeup.Send()
}

// GetDroppedCount returns the number of lines that are missing from the log.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

func (w *Writer) appendLine(line []byte) (hasRoom bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending)+len(line) > w.options.MaxBytes {
		return false
	}
	w.pending = append(w.pending, line...)
	return true
}

// takeLines returns the pending lines, which stay valid until its next call.
func (w *Writer) takeLines() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.pending
	w.pending = w.spare[:0]
	w.spare = lines
	return lines
}

func (w *Writer) run(ctx context.Context) {
	defer close(w.closeResult)
	for isStopping := false; !isStopping; {
		select {
		case <-w.wakeup:
			clock.Sleep(ctx, w.options.FlushInterval)
		case <-ctx.Done():
			isStopping = true
		}
		lostCount := w.writeLines(w.takeLines())
		w.droppedCount.Add(uint64(lostCount))
		w.markGap()
	}
	if closer, isCloser := w.options.Output.(io.Closer); isCloser {
		w.closeResult <- closer.Close()
	}
}

func (w *Writer) markGap() {
	count := w.droppedCount.Load() - w.reportedDropCount
	if count == 0 {
		return
	}
	if lostCount := w.writeLines(w.options.FormatGap(count)); lostCount == 0 {
		w.reportedDropCount += count
	}
}

func (w *Writer) writeLines(lines []byte) (lostCount int) {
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
		w.options.ObserveFailure(err)
	}
	return bytes.Count(lines[writtenBytes:], newline)
}
