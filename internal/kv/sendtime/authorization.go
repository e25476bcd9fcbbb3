package sendtime

import (
	"context"
	"fmt"
	"math"
	"time"

	"skerry/internal/kv/record"
)

// NoDeadline is the end of an authorization that cannot be revoked.
const NoDeadline = time.Duration(math.MaxInt64)

// Authorizer is safe for concurrent use.
type Authorizer interface {
	// RenewAuthorization checks that the sender of a request still has the permission for it.
	// The answer holds until validUntil, a value of stall.Monitor.Now.
	RenewAuthorization(ctx context.Context) (validUntil time.Duration, err error)
}

// ErrUnauthorized reports a write that was not applied, because its request's Authorizer failed.
// It is no definite refusal of the request, whose earlier writes may have applied.
var ErrUnauthorized error = unauthorizedError{}

type unauthorizedError struct{}

func (unauthorizedError) Error() string {
	return "the permission for the request has ended or could not be confirmed"
}

func (unauthorizedError) Unwrap() error { return record.ErrTooLate }

// RenewAuthorization returns the time until which a write of r may apply, or ErrUnauthorized. It requires an Authorizer.
func (r *Request) RenewAuthorization(ctx context.Context) (validUntil time.Duration, err error) {
	if validUntil, err = r.Authorizer.RenewAuthorization(ctx); err != nil {
		return 0, fmt.Errorf("%w: %v", ErrUnauthorized, err)
	}
	return validUntil, nil
}
