package simulation

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/api/apierror"
	"skerry/internal/base/clock"
	"skerry/internal/extent"
	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
	"skerry/test/history/versions"
)

const (
	contentPoolSize = codec.MinPartBytes + 1<<20
	requestTimeout  = 30 * time.Second
	// maxAttemptCount and maxRetryDelay are the defaults of the AWS SDKs.
	maxAttemptCount = 3
	maxRetryDelay   = 2 * time.Second
	// promptRetryLimit is the documented time after a refused request within which its retry is recognized.
	promptRetryLimit = 3 * time.Second

	burstClientCount, burstRequestCount = 4, 4
	// maxBurstClientCount bounds the checker's search, which is exponential in the concurrency.
	maxBurstClientCount = 8
)

// workload is the state that the clients share.
type workload struct {
	*cluster
	history      *history
	lastSequence atomic.Int64
	// contentPool holds random bytes, of which every body is a different slice.
	contentPool []byte

	// The clients run until lifetime ends.
	clients            sync.WaitGroup
	lifetime           context.Context
	endLifetime        context.CancelFunc
	activeBurstClients atomic.Int32
	// hasChangedMode is set from the first request that may enable versioning.
	hasChangedMode atomic.Bool
	// hasLock is set once a request that enables object lock has been acknowledged.
	hasLock atomic.Bool
	// latestKey is the key of the latest write to start or be acknowledged.
	latestKey atomic.Pointer[objectKey]
	// reservedKey, if set, is a key that only a schedule may use, so that no overwrite conceals its result.
	reservedKey atomic.Pointer[objectKey]

	mutex       sync.Mutex
	contents    map[string][]byte    // by ETag
	latestETags map[objectKey]string // candidates for If-Match
	// knownVersions holds every version that a response has named, sorted by ID.
	knownVersions map[objectKey][]versions.Version
}

func newWorkload(c *cluster, operations *history) *workload {
	w := &workload{
		cluster: c, history: operations, contentPool: make([]byte, contentPoolSize),
		contents: map[string][]byte{}, latestETags: map[objectKey]string{}, knownVersions: map[objectKey][]versions.Version{},
	}
	w.lifetime, w.endLifetime = context.WithCancel(context.Background())
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.contentPool) // It never fails.
	return w
}

func (w *workload) takeInstant() instant { return instant{w.lastSequence.Add(1), w.getElapsed()} }

func (w *workload) setContent(etag string, content []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.contents[etag] = content
}

func (w *workload) getContent(etag string) []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.contents[etag]
}

// listKeys returns the keys of the groups from firstGroup on, in order.
func (w *workload) listKeys(firstGroup int) (keys []objectKey) {
	for group := firstGroup; group < w.plan.groupCount; group++ {
		for index := range keysPerGroup {
			keys = append(keys, objectKey{group, index})
		}
	}
	return keys
}

func (w *workload) newClient() *client {
	c := &client{workload: w, random: w.random.forkGenerator(), usesProxy: w.random.drawBool(w.plan.proxyProbability)}
	if c.random.drawBool(w.plan.skewProbability) {
		c.clockSkew = drawClientClockSkew(c.random)
	}
	return c
}

func (w *workload) startClients() {
	if moves := w.plan.moves; moves != nil {
		w.hasRandomMoves.Store(true)
		w.clients.Go(w.newClient().shuffleSlots)
		if moves.retiredGroup >= 0 {
			w.clients.Go(w.newClient().retireDuringFaults)
		}
	} else if w.plan.formatVersion != format.Newest {
		w.clients.Go(w.newClient().finalizeDuringFaults)
	}
	if w.plan.versions != nil {
		w.clients.Go(w.newClient().changeModes)
	}
	if w.plan.locks != nil {
		w.clients.Go(w.newClient().changeLock)
	}
	if w.plan.packs != nil {
		w.clients.Go(w.newPackClient().changePacks)
	}
	if w.plan.packs != nil && w.plan.packs.erasesDuringFaults {
		w.clients.Go(w.newPackClient().eraseDuringFaults)
	}
	for range w.plan.clientCount {
		w.clients.Go(w.newClient().sendRequests)
	}
}

func (w *workload) stopClients() {
	w.hasRandomMoves.Store(false)
	w.endLifetime()
	w.clients.Wait()
}

// startBurst makes several more clients contend for key after delay. Bursts that only
// read expose a lost write before another write can replace it.
func (w *workload) startBurst(key objectKey, delay time.Duration, hasWrites bool) {
	for range burstClientCount {
		c := w.newClient()
		requests := []func(objectKey){c.getObject, c.statObject, c.listOneKey}
		if hasWrites {
			requests = []func(objectKey){c.statObject, c.putObject, c.putObject}
		}
		if w.plan.versions != nil {
			requests = append(requests, c.readVersion, c.listVersionsOfKey)
		}
		if w.plan.versions != nil && hasWrites {
			requests = append(requests, c.putObject, c.removeVersion, c.removeVersion)
		}
		if w.plan.locks != nil && hasWrites {
			requests = append(requests, c.protectVersion, c.protectVersion, c.removeVersion)
		}
		w.clients.Go(func() {
			clock.Sleep(w.lifetime, delay)
			defer w.activeBurstClients.Add(-1)
			if w.activeBurstClients.Add(1) > maxBurstClientCount {
				return
			}
			for range burstRequestCount {
				drawElement(c.random, requests...)(key)
				time.Sleep(c.random.drawDuration(time.Millisecond, 200*time.Millisecond))
			}
		})
	}
}

// listLatestContents returns the bodies that the keys probably have now.
func (w *workload) listLatestContents() (contents [][]byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, key := range w.listKeys(temporaryGroup) {
		contents = append(contents, w.contents[w.latestETags[key]])
	}
	return contents
}

// client sends one request at a time, each to a random server.
type client struct {
	*workload
	random generator
	// mustSucceed makes an unanswered request a violation.
	mustSucceed bool
	// mustBeAdmitted makes it a violation if every attempt of a write is refused as late.
	mustBeAdmitted bool
	// clockSkew is how far the clock with which the client signs is ahead.
	clockSkew time.Duration
	// usesProxy keeps the connection to the server open after a timeout.
	usesProxy bool
	// gateway and timeout replace the random choices, if they are set.
	gateway *process
	timeout time.Duration
	// bodyDelay makes a PUT as slow inside its gateway as a long copy.
	bodyDelay time.Duration
}

func (c *client) sendRequests() {
	kinds, keys := listRequestKinds(), c.listKeys(0)
	popularity := rand.NewZipf(c.random.Rand, 1.3, 1, uint64(len(keys)-1))
	key := keys[0]
	for clock.Sleep(c.lifetime, c.random.drawDuration(time.Millisecond, c.plan.maxThinkTime)) {
		if c.random.drawBool(0.6) {
			key = keys[popularity.Uint64()]
		}
		switch reserved := c.reservedKey.Load(); {
		case reserved != nil && *reserved == key:
		case c.plan.locks != nil && c.random.drawBool(0.2):
			c.protectVersion(key)
		case c.plan.versions != nil && c.random.drawBool(0.5):
			c.sendVersionRequest(key)
		default:
			kinds[c.random.drawIndex(c.plan.requestWeights)].send(c, key)
		}
	}
}

func (c *client) drawTimeout() time.Duration {
	switch {
	case c.timeout > 0:
		return c.timeout
	case c.mustSucceed:
		return requestTimeout
	case c.random.drawBool(0.05): // a disconnect in the middle of the request
		return c.random.drawDuration(c.plan.link.Delay, 100*time.Millisecond)
	default:
		return c.random.drawDuration(200*time.Millisecond, 10*time.Second)
	}
}

// drawContent returns a new body and its ETag.
func (c *client) drawContent(size int) (content []byte, etag string) {
	content = c.contentPool[c.random.IntN(contentPoolSize-size):][:size]
	sum := md5.Sum(content)
	etag = hex.EncodeToString(sum[:])
	c.setContent(etag, content)
	return content, etag
}

func classifyError(err error) outcome {
	switch {
	case err == nil:
		return succeeded
	case errors.Is(err, s3error.ErrPreconditionFailed):
		return preconditionFailed
	case errors.Is(err, s3error.ErrNoSuchKey), errors.Is(err, s3error.ErrNoSuchVersion):
		return noSuchKey
	case errors.Is(err, s3error.ErrNoSuchBucket):
		return noSuchBucket
	case errors.Is(err, s3error.ErrObjectLocked):
		return locked
	case apierror.ClassifyError(err).Status < http.StatusInternalServerError, isInsufficientStorage(err):
		return notApplied
	case errors.Is(err, errNoServer), errors.Is(err, record.ErrOverloaded), errors.Is(err, record.ErrTooLate), errors.Is(err, extent.ErrNotDurable):
		return notApplied
	default:
		return unknown
	}
}

func isInsufficientStorage(err error) bool {
	return apierror.ClassifyError(err).Status == http.StatusInsufficientStorage
}

// recordOperation adds an operation that has just ended with err to the history.
func (c *client) recordOperation(op operation, err error) {
	op.outcome = classifyError(err)
	op.ending = classifyEnding(err)
	op.response = c.takeInstant()
	c.history.addOperation(op)
	c.logEvent("  %v", op)
	if op.kind == readObject && isInsufficientStorage(err) {
		c.reportViolation("availability: a read of key=%v was answered with 507: %v", op.key, err)
	}
	c.rememberVersions(op)
	if op.outcome == succeeded && op.etag != absent && (op.kind == readObject || op.kind == writeObject) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.latestETags[op.key] = op.etag
	}
}

// newWrite returns a write with a random condition.
func (c *client) newWrite(key objectKey, etag string) operation {
	op := operation{kind: writeObject, key: key, etag: etag}
	if c.random.drawBool(c.plan.ifMatchProbability) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		op.ifMatch = c.latestETags[key]
	} else {
		op.ifAbsent = etag != absent && c.random.drawBool(0.15)
	}
	return op
}

func (op operation) getCondition() object.Condition {
	if op.ifAbsent {
		return object.Condition{IfNoneMatch: "*"}
	}
	return object.Condition{IfMatch: op.ifMatch}
}

// mutation is a request that changes something. It returns the ID of the version that it has created, or those that it has removed.
type mutation func(context.Context, *process) (versionIDs []string, err error)

// sendMutation runs and records op. Like an SDK, it signs and sends it again if it is refused as late.
func (c *client) sendMutation(name string, op operation, request mutation) error {
	sendTime, hasPromptRetry := time.Now(), false
	err := c.attemptMutation(name, op, request)
	for attemptCount := 1; errors.Is(err, record.ErrTooLate) && c.bodyDelay == 0; attemptCount++ {
		if attemptCount == maxAttemptCount {
			// A layout that the schedule withholds can delay each refusal until no retry is prompt any more.
			mayBeAdmitted := hasPromptRetry || c.plan.moves == nil || c.plan.moves.lagProbability == 0
			if c.mustSucceed || c.mustBeAdmitted && mayBeAdmitted {
				c.reportViolation("availability: %s with clockSkew=%v was refused %d times: %v", name, c.clockSkew, attemptCount, err)
			}
			break
		}
		time.Sleep(c.random.drawDuration(time.Millisecond, maxRetryDelay))
		hasPromptRetry = hasPromptRetry || time.Since(sendTime) <= promptRetryLimit
		sendTime = time.Now()
		err = c.attemptMutation(name, op, request)
	}
	return err
}

// attemptMutation sends op once. It offers the injector the gateway or the key's holder as a target.
func (c *client) attemptMutation(name string, op operation, request mutation) error {
	if op.call == (instant{}) {
		op.call = c.takeInstant()
	}
	gateway := c.selectGateway()
	op.transmission = c.newWriteTransmission(gateway, name, op)
	op.processingTime = c.bodyDelay
	targetsHolder := c.random.drawBool(0.75)
	versionIDs, err := sendRequest(c, gateway, op.transmission, name, func(ctx context.Context, gateway *process) ([]string, error) {
		target := gateway.host.index
		if targetsHolder {
			target = gateway.Records.FindHolder(gateway.Objects.LocateObject(op.key.getBucket(), op.key.String()))
		}
		c.latestKey.Store(&op.key)
		offerEvent(c.writeStarts, target)
		versionIDs, err := request(ctx, gateway)
		if err == nil {
			c.latestKey.Store(&op.key)
			offerEvent(c.acknowledgments, target)
		}
		return versionIDs, err
	})
	if err == nil {
		op.versionIDs = versionIDs
	}
	c.recordOperation(op, err)
	return err
}
