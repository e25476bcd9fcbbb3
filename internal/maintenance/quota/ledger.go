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
	lastRefusal  refusal        // as a gateway
	queue        []*reservation // the unanswered ones, oldest first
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

func (l *ledger) addReservation(size int64) *reservation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastDecision = time.Now()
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
