package audit

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"golang.org/x/time/rate"

	"skerry/internal/object/access"
)

// Only a root key's secret can be chosen, and so be guessed. A stored key's has 200 random bits, and presigned
// URLs publish its ID, so a limit would only let others lock it out.
const (
	rootFailuresPerSecond = 1
	rootFailureBurst      = 100
	maxLoginClientCount   = 1 << 16
)

// ErrTooManyFailures refuses a login without a test of its secret.
var ErrTooManyFailures = errors.New("too many logins with the root key have failed from this address; retry in a second")

// loginHistory describes the logins of one client address with a root key.
type loginHistory struct {
	failures *rate.Limiter
	// hasSucceeded ends the limit, so that a faulty client cannot lock out the others at its address.
	hasSucceeded atomic.Bool
}

// Login is one request's attempt to authenticate. The zero value has no limit.
type Login struct {
	log     *Log
	request *http.Request
}

// BeginLogin returns the Login of r. l may be nil.
func (l *Log) BeginLogin(r *http.Request) Login { return Login{log: l, request: r} }

// GetLogin returns the Login of a request that passed through WrapHandler.
func GetLogin(ctx context.Context) Login { return GetEntry(ctx).login }

// CheckLimit returns ErrTooManyFailures if the client may not try a secret for key now.
func (l Login) CheckLimit(key *access.Key) error {
	if history := l.findHistory(key); history != nil && !history.hasSucceeded.Load() && history.failures.Tokens() < 1 {
		return ErrTooManyFailures
	}
	return nil
}

// RecordResult records whether the client knew the secret of key.
func (l Login) RecordResult(key *access.Key, isCorrect bool) {
	switch history := l.findHistory(key); {
	case history == nil:
	case isCorrect:
		history.hasSucceeded.Store(true)
	default:
		history.failures.Allow()
	}
}

// findHistory returns nil if no limit applies.
func (l Login) findHistory(key *access.Key) *loginHistory {
	if l.log == nil || key == nil || !key.IsRoot {
		return nil
	}
	client, _ := findClientAddress(l.request, l.log.options.TrustedProxies)
	history, found := l.log.loginHistories.Get(client)
	if !found {
		history = l.log.loginHistories.GetOrSet(client, &loginHistory{failures: rate.NewLimiter(rootFailuresPerSecond, rootFailureBurst)}, 1)
	}
	return history
}
