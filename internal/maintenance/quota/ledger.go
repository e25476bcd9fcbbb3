package quota

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// localShareDivisor limits what all gateways together admit without the coordinator to 1% of the free space.
	localShareDivisor = 100
	// coordinationTimeout is the time without a request after which a coordinator measures before it decides again.
	coordinationTimeout = 2 * baseInterval
	// cleanupInterval limits the scans of a full bucket's uploads.
	cleanupInterval = 30 * time.Second
)

// outcome is the result of a reservation. The values are part of the wire format.
type outcome int

const (
	reserved              outcome = iota
	blockedByStoredBytes          // The write does not fit beside the bucket's objects and parts.
	blockedByUploads              // It would fit without the writes in progress.
	blockedByReservations         // It would fit without the writes that no measurement includes yet.
)

// decision is a coordinator's answer.
type decision struct {
	outcome             outcome
	usedBytes, maxBytes int64
}

// usage is the result of measuring one bucket.
type usage struct {
	maxBytes       int64
	storedBytes    int64 // of objects and parts
	hasParts       bool
	uploadingBytes int64 // of the writes in progress on all gateways
}

// admissions are the bytes that this server has admitted, and that its usage may not include.
type admissions struct {
	localBytes    int64 // as a gateway, from its share
	reservedBytes int64 // as the coordinator
}

// reservation is a write's request for space.
type reservation struct {
	size      int64
	isGranted bool
}

// ledger is one server's account of one bucket that has a quota.
type ledger struct {
	activeBytes atomic.Int64 // of the writes in progress on this gateway

	mutex sync.Mutex
	usage
	admissions
	lastDecision time.Time
	// interruptionCount is the result of health.Detector.CountInterruptions before lastDecision.
	interruptionCount uint64
	lastCleanup       time.Time
	lastRefusal       refusal        // as a gateway
	queue             []*reservation // the unanswered ones, oldest first
}

// admitLocally reports whether size fits into this gateway's share, and then deducts it.
func (l *ledger) admitLocally(size int64, gatewayCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	freeBytes := l.maxBytes - l.storedBytes - l.uploadingBytes - l.reservedBytes
	if freeBytes < 0 || l.localBytes+size > freeBytes/localShareDivisor/int64(gatewayCount) {
		return false
	}
	l.localBytes += size
	return true
}

func (l *ledger) addReservation(size int64, interruptionCount uint64) *reservation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastDecision = time.Now()
	l.interruptionCount = interruptionCount
	write := &reservation{size: size}
	l.queue = append(l.queue, write)
	return write
}

func (l *ledger) removeReservation(write *reservation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.queue, write)
	l.queue = slices.Delete(l.queue, index, index+1)
}

// decideReservation grants write if it fits now.
func (l *ledger) decideReservation(write *reservation) decision {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.decideReservationLocked(write)
}

func (l *ledger) decideReservationLocked(write *reservation) decision {
	size := write.size
	result := decision{usedBytes: l.storedBytes + l.uploadingBytes, maxBytes: l.maxBytes}
	switch {
	case write.isGranted:
	case l.storedBytes+size > l.maxBytes:
		result.outcome = blockedByStoredBytes
	case result.usedBytes+size > l.maxBytes:
		result.outcome = blockedByUploads
	case result.usedBytes+l.reservedBytes+size > l.maxBytes:
		result.outcome = blockedByReservations
	default:
		l.reservedBytes += size
		write.isGranted = true
	}
	return result
}

// isCoordinating reports whether this server has recently decided about a reservation. Its measurements are then exact.
func (l *ledger) isCoordinating() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.lastDecision) < coordinationTimeout
}

// hasCoordinatedSince reports whether this server is coordinating, and has decided since the latest of interruptionCount interruptions.
func (l *ledger) hasCoordinatedSince(interruptionCount uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.lastDecision) < coordinationTimeout && l.interruptionCount == interruptionCount
}

// takeCleanupTurn reports, at most once in cleanupInterval, that the bucket has parts.
func (l *ledger) takeCleanupTurn() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isDue := l.hasParts && time.Since(l.lastCleanup) >= cleanupInterval
	if isDue {
		l.lastCleanup = time.Now()
	}
	return isDue
}

// beginMeasurement returns the admissions that a measurement which starts now will include.
func (l *ledger) beginMeasurement() admissions {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.admissions
}

// applyMeasurement keeps the admissions that followed beginMeasurement. Space that
// it frees goes to the oldest reservations, which new ones would otherwise starve.
func (l *ledger) applyMeasurement(measured usage, included admissions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usage = measured
	l.localBytes -= included.localBytes
	l.reservedBytes -= included.reservedBytes
	for _, write := range l.queue {
		l.decideReservationLocked(write)
	}
}

// summary is what a peer learns of a ledger.
type summary struct {
	maxBytes, storedBytes int64
	// claimedBytes adds the writes in progress and the reservations to storedBytes.
	claimedBytes int64
}

func (l *ledger) getSummary() summary {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return summary{maxBytes: l.maxBytes, storedBytes: l.storedBytes, claimedBytes: l.storedBytes + l.uploadingBytes + l.reservedBytes}
}

// inheritSummary reserves what a peer has claimed beyond this ledger, until the next measurement.
// order is positive if the peer's limit is the newer one, and negative if this ledger's is. At 0, the lower one applies.
func (l *ledger) inheritSummary(peer summary, order int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.maxBytes == 0:
		l.usage = usage{maxBytes: peer.maxBytes, storedBytes: peer.storedBytes}
	case order > 0:
		l.maxBytes = peer.maxBytes
	case order == 0:
		l.maxBytes = min(l.maxBytes, peer.maxBytes)
	}
	l.reservedBytes = max(l.reservedBytes, peer.claimedBytes-l.storedBytes-l.uploadingBytes)
}
