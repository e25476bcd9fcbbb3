package webidentity

import (
	"context"

	"github.com/go-jose/go-jose/v4"
)

// ReplaceFetch lets a test in virtual time avoid the network.
func (v *Verifier) ReplaceFetch(fetch func() ([]jose.JSONWebKey, error)) {
	for _, cache := range v.keyCaches {
		cache.fetch = func(context.Context, Issuer) ([]jose.JSONWebKey, error) { return fetch() }
	}
}
