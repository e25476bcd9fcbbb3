package bench

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
)

// presence is what a correct answer may say about the existence of a key.
type presence uint8

const (
	mayExist presence = iota
	mustExist
	mustBeAbsent
)

// checkPresence verifies the status of a GET or HEAD.
func checkPresence(response *http.Response, expected presence, successStatus int) (exists bool, err error) {
	switch status := response.StatusCode; {
	case status == http.StatusNotFound && expected == mustExist:
		return false, newWrongAnswer("status=404 for a key that exists")
	case status == http.StatusNotFound:
		return false, nil
	case status < http.StatusMultipleChoices && expected == mustBeAbsent:
		return false, newWrongAnswer("status=%d for a key that was deleted or never written", status)
	case status < http.StatusMultipleChoices && status != successStatus, status == http.StatusRequestedRangeNotSatisfiable:
		return false, newWrongAnswer("status=%d, expected %d", status, successStatus)
	}
	err = checkStatus(response, successStatus)
	return err == nil, err
}

// ledger tracks the keys that this process creates and deletes. A key is
// identified by its sequence number, and is never written again once deleted.
type ledger struct {
	clock atomic.Uint64

	mutex   sync.Mutex
	entries []ledgerEntry
	// byDirectory maps a directory number to its sequence numbers.
	byDirectory map[int][]int
	// deletable omits keys with an unanswered write attempt, which could
	// legitimately take effect after the deletion.
	deletable []int
	deleted   []int
}

type ledgerEntry struct {
	// createdAt and deletedAt are the logical times of the acknowledgments, or 0.
	createdAt, deletedAt uint64
	// index is that of the loaded object whose name and size this key derives from.
	index           int32
	isCopy          bool
	isDeleteStarted bool
}

// getPresence applies to an answer that arrived before e was read from the
// ledger, for an attempt that was sent after startedAt.
func (e ledgerEntry) getPresence(startedAt uint64) presence {
	switch {
	case e.deletedAt != 0 && e.deletedAt < startedAt:
		return mustBeAbsent
	case e.createdAt != 0 && e.createdAt < startedAt && !e.isDeleteStarted:
		return mustExist
	}
	return mayExist
}

func (l *ledger) advanceClock() uint64 {
	return l.clock.Add(1)
}

func (l *ledger) beginCreate(index, directory int, isCopy bool) (sequence int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sequence = len(l.entries)
	l.entries = append(l.entries, ledgerEntry{index: int32(index), isCopy: isCopy})
	l.byDirectory[directory] = append(l.byDirectory[directory], sequence)
	return sequence
}

func (l *ledger) completeCreate(sequence int, isDeletable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries[sequence].createdAt = l.advanceClock()
	if isDeletable {
		l.deletable = append(l.deletable, sequence)
	}
}

// beginDelete selects up to maxCount random keys.
func (l *ledger) beginDelete(random *rand.Rand, maxCount int) (sequences []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for range min(maxCount, len(l.deletable)) {
		selected, last := random.IntN(len(l.deletable)), len(l.deletable)-1
		sequence := l.deletable[selected]
		l.deletable[selected] = l.deletable[last]
		l.deletable = l.deletable[:last]
		l.entries[sequence].isDeleteStarted = true
		sequences = append(sequences, sequence)
	}
	return sequences
}

func (l *ledger) completeDelete(sequences []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sequence := range sequences {
		l.entries[sequence].deletedAt = l.advanceClock()
	}
	l.deleted = append(l.deleted, sequences...)
}

// selectDeleted prefers recently deleted keys, which a cache may still hold.
func (l *ledger) selectDeleted(random *rand.Rand) (sequence int, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.deleted) == 0 {
		return 0, false
	}
	age := NewSizeRange(1, Size(len(l.deleted))).selectSize(random.Uint64())
	return l.deleted[len(l.deleted)-int(age)], true
}

func (l *ledger) getEntry(sequence int) ledgerEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries[sequence]
}

func (l *ledger) countEntries() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.entries)
}

// listDirectory returns a read-only slice of sequence numbers.
func (l *ledger) listDirectory(directory int) []int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byDirectory[directory]
}
