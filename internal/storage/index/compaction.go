package index

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format/errcode"
)

const (
	// compactionCategory is what Pebble passes to Create for the output of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// compactionRetryDelay separates the attempts of a compaction that lacks space.
	compactionRetryDelay = 250 * time.Millisecond
	// maxSublevelCount bounds the tables of level 0 that a lookup reads, while compactions have space.
	maxSublevelCount = 32
)

// Space is the filesystem of the index.
type Space interface {
	// GetTemporaryRoom returns the bytes that temporary files may still take.
	GetTemporaryRoom() int64
	// AddTemporaryBytes accounts for their growth, or with a negative size for their end.
	AddTemporaryBytes(size int64)
	// BeginTemporaryDeletion notes that the filesystem may report size temporary bytes as free before their end is accounted for.
	BeginTemporaryDeletion(size int64) (endDeletion func())
}

// compactionFiles limits Pebble's compactions to unused space. One that waited for space instead would
// keep its partial output, and so prevent the deletions that free it.
type compactionFiles struct {
	space Space

	mutex sync.Mutex
	// outputSizes has the tables of the running compaction, and obsoleteSizes those that await their deletion, by name.
	outputSizes, obsoleteSizes map[string]int64
	// requiredBytes is the room below which another attempt would fail like the previous one, or 0.
	requiredBytes int64
	// retryTime follows a write that the filesystem has refused although it reported space.
	retryTime time.Time
	// cancelCompact, if set, ends the wait of Index.Compact.
	cancelCompact context.CancelCauseFunc
}

func formatTableName(table pebble.TableInfo) string { return fmt.Sprintf("%s.sst", table.FileNum) }

// LacksCompactionSpace reports whether the latest compaction has failed for lack of space, and would fail again.
func (x *Index) LacksCompactionSpace() bool { return x.compactions.lacksSpace() }

// AddObsoleteBytes notes that size bytes of rows were replaced, so that a compaction may need that much less space.
func (x *Index) AddObsoleteBytes(size int64) {
	c := x.compactions
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requiredBytes = max(0, c.requiredBytes-size)
}

func (c *compactionFiles) lacksSpace() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requiredBytes > 0 && c.space.GetTemporaryRoom() < c.requiredBytes || time.Now().Before(c.retryTime)
}

func (c *compactionFiles) postpone() {
	const delay = 5 * time.Second
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retryTime = time.Now().Add(delay)
}

// addOutput registers a new table of a compaction, unless that is known to lack space.
func (c *compactionFiles) addOutput(name string) (isAdded bool) {
	lacksSpace := c.lacksSpace()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lacksSpace {
		if c.cancelCompact != nil {
			c.cancelCompact(errcode.DiskFull)
		}
		return false
	}
	c.requiredBytes = 0
	c.outputSizes[name] = 0
	return true
}

func (c *compactionFiles) isOutput(name string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isOutput := c.outputSizes[name]
	return isOutput
}

// allocate returns errcode.DiskFull if name is the output of a compaction and has no room for size more bytes.
func (c *compactionFiles) allocate(name string, size int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isOutput := c.outputSizes[name]; !isOutput {
		return nil
	}
	if c.space.GetTemporaryRoom() < size {
		for _, outputSize := range c.outputSizes {
			size += outputSize
		}
		c.requiredBytes = size + size/16
		return errcode.DiskFull
	}
	c.outputSizes[name] += size
	c.space.AddTemporaryBytes(size)
	return nil
}

// finish makes the inputs of a compaction obsolete, or its outputs if it has failed.
func (c *compactionFiles) finish(info pebble.CompactionInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if info.Err != nil {
		maps.Copy(c.obsoleteSizes, c.outputSizes)
		clear(c.outputSizes)
		return
	}
	var outputBytes int64
	for _, table := range info.Output.Tables {
		outputBytes += c.outputSizes[formatTableName(table)]
		delete(c.outputSizes, formatTableName(table))
	}
	if outputBytes == 0 {
		return // The compaction has only moved or dropped tables.
	}
	var inputBytes int64
	for _, level := range info.Input {
		for _, table := range level.Tables {
			c.obsoleteSizes[formatTableName(table)] += int64(table.Size)
			inputBytes += int64(table.Size)
		}
	}
	c.space.AddTemporaryBytes(inputBytes - outputBytes)
}

// beginDeletion precedes the deletion of the file name, and endDeletion follows its release.
func (c *compactionFiles) beginDeletion(name string) (endDeletion func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.space.BeginTemporaryDeletion(c.outputSizes[name] + c.obsoleteSizes[name])
}

// release follows the deletion of the file name.
func (c *compactionFiles) release(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.space.AddTemporaryBytes(-c.outputSizes[name] - c.obsoleteSizes[name])
	delete(c.outputSizes, name)
	delete(c.obsoleteSizes, name)
}

// releaseAll requires that Pebble is closed.
func (c *compactionFiles) releaseAll() {
	for _, sizes := range []map[string]int64{c.outputSizes, c.obsoleteSizes} {
		for name := range sizes {
			c.release(name)
		}
	}
}

func (c *compactionFiles) setCancelFunc(cancel context.CancelCauseFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelCompact = cancel
}

// Compact drops all obsolete rows, or returns errcode.DiskFull. Only one goroutine may call it.
func (x *Index) Compact() error { return x.compactRange([]byte{0}, []byte{0xff}) }

func (x *Index) compactRange(first, last []byte) error {
	// An automatic compaction that is repeated for lack of space would delay this one indefinitely.
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	x.compactions.setCancelFunc(cancel)
	go func() {
		select {
		case <-x.device.Stopped:
			cancel(x.device.GetError())
		case <-ctx.Done():
		}
	}()
	err := x.DB.Compact(ctx, first, last, false)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return x.CheckError(err)
}

// WaitForCompactions delays a batch while level 0 has too many tables. Unlike Pebble's own limit, it does
// not wait for a compaction that lacks space, because only a checkpoint frees segments of the log.
func (x *Index) WaitForCompactions() {
	for x.DB.Metrics().Levels[0].Sublevels >= maxSublevelCount && !x.LacksCompactionSpace() {
		if !x.device.SleepWhileOnline(retryDelay) {
			return
		}
	}
}

// removeUnlistedTables deletes the output of an interrupted compaction. Pebble does so only after it has
// written new files. It is left to the following Open to report errors.
func removeUnlistedTables(directory string, options *pebble.Options) {
	readOnly := options.Clone()
	readOnly.ReadOnly = true
	readOnly.Experimental.CompactionScheduler = newCompactionScheduler()
	db, err := pebble.Open(directory, readOnly)
	if err != nil {
		return
	}
	levels, err := db.SSTables()
	if db.Close() != nil || err != nil {
		return
	}
	isListed := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		isListed[fmt.Sprintf("%s.sst", table.BackingSSTNum)] = true
	}
	names, _ := options.FS.List(directory)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") && !isListed[name] {
			_ = options.FS.Remove(options.FS.PathJoin(directory, name))
		}
	}
}

// newCompactionScheduler replaces the default, which polls every 100 ms for a change of the concurrency limit.
func newCompactionScheduler() pebble.CompactionScheduler {
	return pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
}
