package index

import (
	"reflect"
	"runtime"

	"skerry/internal/storage/hookfs"
)

// RunWithoutSeeks calls read, whose lookups return errcode.IndexNotCached if they would have to read
// rows from a hard disk. They still load filters and index blocks, which every lookup in a table needs.
//
// Pebble has no such option, and passes no context to its files. But it reads on the calling goroutine,
// so a read that is about to seek looks for this function on its stack. Other reads pay nothing.
//
//go:noinline
func RunWithoutSeeks(read func()) { read() }

var runWithoutSeeksEntry = reflect.ValueOf(RunWithoutSeeks).Pointer()

// mustAvoidSeek reports whether call reads rows for RunWithoutSeeks. Concurrent readers share the error
// of opening a table, so it is essential that this excludes its tail.
func mustAvoidSeek(call hookfs.Call) bool {
	const maxStackDepth = 64
	var returnAddresses [maxStackDepth]uintptr
	for _, address := range returnAddresses[:runtime.Callers(0, returnAddresses[:])] {
		if runtime.FuncForPC(address-1).Entry() == runWithoutSeeksEntry {
			info, err := call.File.Stat()
			return err == nil && call.Offset < findTailOffset(info.Size())
		}
	}
	return false
}

// findTailOffset returns an offset before the filter, the index blocks and the properties of a table of the given size.
// They take 2% with the rows of objects, and 6% with the shortest ones.
func findTailOffset(size int64) int64 {
	const tailDivisor, maxPropertiesSize = 16, 8 << 10
	return max(0, size-size/tailDivisor-maxPropertiesSize)
}
