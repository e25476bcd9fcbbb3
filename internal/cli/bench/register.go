package bench

import (
	"cmp"
	"maps"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	// initialTime is the logical time by which all earlier runs' writes took effect.
	initialTime = 1
	// pruneInterval bounds a register's memory, in ticks of its logical clock.
	pruneInterval = 1 << 16
)

// register checks the history of one mutable key for linearizability as it
// happens. Version v is stale for a read r if
//
//   - an answer showed that v had taken effect, then
//   - an operation started that wrote or returned another version, and
//   - that operation ended before r started.
//
// The rule orders only events of this process, by a logical clock, so it needs
// no clock synchronization to hold for the versions of other processes. A write
// without an answer may take effect at any later time.
type register struct {
	writer writerID
	// isOnlyWriter is false if other processes write the key too.
	isOnlyWriter bool

	mutex     sync.Mutex
	clock     uint64
	versions  map[versionID]versionState
	witnesses [2]witness
	// writeCount counts the writes started, answeredCount those with a definite result.
	writeCount, answeredCount uint64
	// Versions of writer that are missing from versions took effect, if at all,
	// before prunedBefore.
	prunedBefore uint64
}

type versionState struct {
	// resolvedAt is when an answer first showed that the version had taken
	// effect or was rejected, or 0.
	resolvedAt uint64
	isRejected bool
	etagHash   uint64
	// successor replaced this version by If-Match, as known since replacedAt.
	successor  versionID
	replacedAt uint64
}

// witness records that version was current at some time after startedAt. A
// register keeps the two latest witnesses of different versions, latest first.
type witness struct {
	version   versionID
	startedAt uint64
}

// snapshot is what was known when an attempt started.
type snapshot struct {
	startedAt     uint64
	witnesses     [2]witness
	answeredCount uint64
}

func newRegister(writer writerID, isOnlyWriter bool) *register {
	return &register{writer: writer, isOnlyWriter: isOnlyWriter, clock: initialTime, versions: map[versionID]versionState{}}
}

func (r *register) advanceClock() uint64 {
	r.clock++
	if r.clock%pruneInterval == 0 {
		r.prunedBefore = r.clock - pruneInterval
		maps.DeleteFunc(r.versions, func(_ versionID, state versionState) bool {
			return state.resolvedAt != 0 && state.resolvedAt < r.prunedBefore
		})
	}
	return r.clock
}

// beginRead must be called before each attempt is sent.
func (r *register) beginRead() snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return snapshot{r.advanceClock(), r.witnesses, r.answeredCount}
}

// beginWrite must be called before each attempt is sent.
func (r *register) beginWrite() (snapshot, versionID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeCount++
	version := versionID{r.writer, r.writeCount}
	r.versions[version] = versionState{}
	return snapshot{r.advanceClock(), r.witnesses, r.answeredCount}, version
}

// completeRead checks a read that returned s.
func (r *register) completeRead(start snapshot, s stamp, etag string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.observeVersion(start, s, etag)
}

// completeWrite checks the acknowledged write of s.
func (r *register) completeWrite(start snapshot, s stamp, etag string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answeredCount++
	if err := r.observeVersion(start, s, etag); err != nil {
		return err
	}
	if s.parent != (versionID{}) {
		if newer, isStale := start.findNewerVersion(s.parent, r.versions[s.parent]); isStale {
			return newWrongAnswer("If-Match succeeded on version=%v after version=%v had replaced it", s.parent, newer)
		}
	}
	return nil
}

// rejectWrite checks a 412 answer to the write of s. The read that supplied the
// ETag started at readStart.
func (r *register) rejectWrite(readStart snapshot, s stamp) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.answeredCount++
	if r.versions[s.version].resolvedAt != 0 {
		return newWrongAnswer("version=%v was read, but its write was rejected", s.version)
	}
	r.versions[s.version] = versionState{resolvedAt: r.advanceClock(), isRejected: true}
	if r.isOnlyWriter && r.writeCount == readStart.answeredCount+1 {
		return newWrongAnswer("If-Match failed on version=%v without a concurrent write", s.parent)
	}
	return nil
}

// observeVersion records that s was current at some time after start.
func (r *register) observeVersion(start snapshot, s stamp, etag string) error {
	now := r.advanceClock()
	if s.version.writer == r.writer && s.version.sequence > r.writeCount {
		return newWrongAnswer("version=%v was never written", s.version)
	}
	state := r.resolveVersion(s.version, now)
	if state.isRejected {
		return newWrongAnswer("version=%v was read after its write was rejected", s.version)
	}
	if newer, isStale := start.findNewerVersion(s.version, state); isStale {
		return newWrongAnswer("stale version=%v: version=%v had replaced it before the request", s.version, newer)
	}
	etagHash := xxh3.HashString(etag)
	if state.etagHash != 0 && state.etagHash != etagHash {
		return newWrongAnswer("ETag=%q of version=%v differs from an earlier answer", etag, s.version)
	}
	state.etagHash = etagHash
	r.versions[s.version] = state
	r.addWitness(witness{s.version, start.startedAt})
	if s.parent == (versionID{}) {
		return nil
	}
	parent := r.resolveVersion(s.parent, now)
	if parent.replacedAt == 0 {
		parent.successor, parent.replacedAt = s.version, now
		r.versions[s.parent] = parent
	}
	if parent.successor != s.version {
		return newWrongAnswer("If-Match succeeded twice on version=%v: for %v and %v", s.parent, parent.successor, s.version)
	}
	return nil
}

// resolveVersion returns the state of a version that has taken effect by now.
func (r *register) resolveVersion(version versionID, now uint64) versionState {
	state, isKnown := r.versions[version]
	switch {
	case version.writer.run != r.writer.run:
		state.resolvedAt = initialTime
	case version.writer == r.writer && !isKnown:
		state.resolvedAt = r.prunedBefore
	default:
		state.resolvedAt = cmp.Or(state.resolvedAt, now)
	}
	return state
}

func (r *register) addWitness(w witness) {
	latest, second := &r.witnesses[0], &r.witnesses[1]
	switch {
	case w.version == latest.version:
		latest.startedAt = max(latest.startedAt, w.startedAt)
	case w.startedAt > latest.startedAt:
		*latest, *second = w, *latest
	case w.startedAt > second.startedAt:
		*second = w
	}
}

// findNewerVersion returns a version that had replaced version when s was taken.
func (s snapshot) findNewerVersion(version versionID, state versionState) (newer versionID, isFound bool) {
	if state.replacedAt != 0 && state.replacedAt < s.startedAt {
		return state.successor, true
	}
	for _, w := range s.witnesses {
		if w.version != version && state.resolvedAt < w.startedAt {
			return w.version, true
		}
	}
	return versionID{}, false
}
