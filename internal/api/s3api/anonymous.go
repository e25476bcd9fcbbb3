package s3api

import (
	"fmt"
	"slices"

	"skerry/internal/api/s3header"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/fair"
	"skerry/internal/object/s3error"
)

// admitAnonymous continues an unsigned request only if its bucket is public. Any other one
// gets the same answer whatever its bucket, operation and parameters are.
func (r *request) admitAnonymous() (err error) {
	r.ctx = fair.WithOwner(r.ctx, fair.Anonymous)
	if r.bucket == "" {
		return sigv4.ErrAnonymous
	}
	current, _, err := r.options.Configurations.GetAccess(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if !current.AdmitsAnonymous() {
		return sigv4.ErrAnonymous
	}
	// A link could otherwise present any public object as a web page.
	if slices.ContainsFunc(s3header.ListOverrideParameters(), r.query.Has) {
		return fmt.Errorf("%w: the response-* parameters need a signed request", s3error.ErrInvalidRequest)
	}
	r.authorization, err = sigv4.AcceptUnsigned(r.http)
	return err
}
