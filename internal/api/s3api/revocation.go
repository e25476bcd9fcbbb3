package s3api

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"skerry/internal/api/sigv4"
	"skerry/internal/base/clock"
	"skerry/internal/kv/record"
	"skerry/internal/object/access"
)

// keyCheckInterval, added to the age of a key table that is in use, stays below access.MaxRevocationDelay.
const keyCheckInterval = 500 * time.Millisecond

// RenewAuthorization implements sendtime.Authorizer. It precedes each write of the request, and the response to a read.
// A machine that was frozen with its clock trusts its caches until it hears from a peer, which both of those guarantee.
func (r *request) RenewAuthorization(ctx context.Context) (validUntil time.Duration, err error) {
	if r.hasStartedAfter(r.authorization.ExpiresAt) {
		return 0, sigv4.ErrExpired
	}
	if session := r.caller.Session; session != nil && r.hasStartedAfter(session.Expires) {
		return 0, access.ErrExpiredToken
	}
	keyValidUntil, err := r.options.Keys.RecheckCaller(ctx, r.caller)
	if err != nil {
		return 0, err
	}
	validUntil, err = r.recheckGrants(ctx)
	return min(validUntil, keyValidUntil), err
}

// hasStartedAfter compares expiry, which is zero for never, with the start of the request by the cluster's
// present time. time.Since omits a freeze, which may have preceded that start.
func (r *request) hasStartedAfter(expiry time.Time) bool {
	return !expiry.IsZero() && r.options.Keys.HasExpired(expiry.Add(time.Since(r.started)))
}

// confirmAccessKey renews the authorization of a read once, before its response starts. It returns result if that succeeds.
func (r *request) confirmAccessKey(result error) error {
	if !r.hasUnconfirmedKey {
		return result
	}
	r.hasUnconfirmedKey = false
	if errors.Is(result, record.ErrUnavailable) && r.ctx.Err() == nil {
		return result // An outage reveals nothing about the bucket, and the renewal would wait for its end once more.
	}
	_, err := r.RenewAuthorization(r.ctx)
	return cmp.Or(err, result)
}

// watchAccessKey cancels the request once its key is revoked or has expired, or a bucket policy has ended its permission. It must
// precede Connection.WatchDisconnection, whose Err a derived cancelable context would hide.
func (r *request) watchAccessKey() (stop func()) {
	ctx, cancel := context.WithCancelCause(r.ctx) // The end of the HTTP request cancels the parent.
	r.ctx = ctx
	var isStopped atomic.Bool
	timer := time.AfterFunc(keyCheckInterval, func() {
		for !isStopped.Load() && ctx.Err() == nil {
			if _, err := r.RenewAuthorization(ctx); isRevocation(err) {
				cancel(err)
			}
			clock.Sleep(ctx, keyCheckInterval)
		}
	})
	return func() {
		timer.Stop()
		isStopped.Store(true)
	}
}

// isRevocation reports whether an error of RenewAuthorization is definite.
func isRevocation(err error) bool {
	return errors.Is(err, access.ErrUnknownKey) || errors.Is(err, access.ErrDenied)
}
