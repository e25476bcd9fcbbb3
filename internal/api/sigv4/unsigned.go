package sigv4

import (
	"cmp"
	"fmt"
	"net/http"
)

// AcceptUnsigned continues a request for which Verify has returned ErrAnonymous.
// It refuses one that has a part of a signature, because its sender does not mean to be anonymous.
func AcceptUnsigned(r *http.Request) (Authorization, error) {
	query := r.URL.Query()
	if hasSignatureParameter(query) || FindSessionToken(r.Header, query) != "" {
		return Authorization{}, fmt.Errorf("%w, but has a part of a signature", ErrAnonymous)
	}
	if err := copyParametersToHeader(query, r.Header); err != nil {
		return Authorization{}, err
	}
	accepted := Authorization{payloadHash: cmp.Or(r.Header.Get(payloadHashHeader), UnsignedPayload)}
	if accepted.IsChunked() && accepted.payloadHash != streamingUnsignedTrailer {
		return Authorization{}, fmt.Errorf("%w, but has signed chunks", ErrAnonymous)
	}
	return accepted, nil
}
