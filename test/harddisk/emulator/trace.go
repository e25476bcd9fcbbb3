package main

import (
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"skerry/internal/testutil/drivemodel"
)

// pendingWrites summarizes the writes since the last flush.
type pendingWrites struct {
	largest drivemodel.Range
	size    int64
}

func (p *pendingWrites) add(access drivemodel.Range) {
	p.size += access.End - access.Start
	if access.End-access.Start > p.largest.End-p.largest.Start {
		p.largest = access
	}
}

func (p *pendingWrites) take() drivemodel.Range {
	summary := drivemodel.Range{Start: p.largest.Start, End: p.largest.Start + p.size}
	*p = pendingWrites{}
	return summary
}

// trace is a gzip file with a line for each delayed command: the Unix time at which the drive began it and
// its duration, in microseconds; "read" or "flush"; its offset in GiB; and its size in KiB.
type trace struct {
	mutex   sync.Mutex
	file    *os.File
	writer  *gzip.Writer
	lastEnd time.Time
}

func createTrace(path string) (*trace, error) {
	file, err := os.Create(path)
	return &trace{file: file, writer: gzip.NewWriter(file)}, err
}

func (t *trace) addCommand(r reply, end time.Time) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start, kind, access := r.arrival, "read", r.content
	if t.lastEnd.After(start) {
		start = t.lastEnd
	}
	if access.End == 0 {
		kind, access = "flush", r.flushed
	}
	// close returns the first error.
	fmt.Fprintln(t.writer, start.UnixMicro(), max(0, end.Sub(start).Microseconds()), kind, access.Start>>30, (access.End-access.Start)>>10)
	t.lastEnd = end
}

func (t *trace) close() error {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return errors.Join(t.writer.Close(), t.file.Close())
}
