package webidentity

import (
	"context"
	"crypto"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/time/rate"

	"skerry/internal/base/fair"
)

const (
	// refreshInterval is how long a key stays valid after a reachable issuer has withdrawn it.
	refreshInterval = time.Minute
	// maxKeyAge is how long the keys of an unreachable issuer stay valid.
	maxKeyAge = 24 * time.Hour
	// minFetchInterval bounds the load that tokens with unknown key IDs can put on the issuer.
	minFetchInterval = 250 * time.Millisecond
)

// keyCache has the signing keys of one issuer. oidc.RemoteKeySet would keep a withdrawn key
// until another one appears, and would contact the issuer for every forged token.
type keyCache struct {
	issuer   Issuer
	logger   *slog.Logger
	fetch    func(context.Context, Issuer) ([]jose.JSONWebKey, error)
	warnings rate.Sometimes

	mutex   sync.Mutex // protects the following fields
	latest  fetchResult
	running chan struct{} // nil unless a fetch runs or is scheduled; closed at its end
}

// fetchResult is the state after one attempt to fetch the keys.
type fetchResult struct {
	keys []jose.JSONWebKey
	// fetchedAt is the start of the latest successful attempt.
	fetchedAt, attemptedAt time.Time
	hasFailed              bool
}

func newKeyCache(issuer Issuer, logger *slog.Logger) *keyCache {
	return &keyCache{issuer: issuer, logger: logger, fetch: fetchKeys, warnings: rate.Sometimes{Interval: time.Minute}}
}

// findKeys returns the keys with keyID, or all keys if that is empty.
func (c *keyCache) findKeys(ctx context.Context, keyID string) ([]crypto.PublicKey, error) {
	arrival := time.Now()
	for {
		keys, fetched, err := c.findOrFetch(keyID, arrival)
		if fetched == nil {
			return keys, err
		}
		fair.ReleasePermit(ctx)
		select {
		case <-fetched:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// findOrFetch returns the result of findKeys, or a channel for which the caller must wait first.
func (c *keyCache) findOrFetch(keyID string, arrival time.Time) (keys []crypto.PublicKey, fetched <-chan struct{}, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range c.latest.keys {
		if (keyID == "" || key.KeyID == keyID) && arrival.Sub(c.latest.fetchedAt) < maxKeyAge {
			keys = append(keys, key.Key)
		}
	}
	age := arrival.Sub(c.latest.attemptedAt)
	switch {
	case len(keys) > 0 && age < refreshInterval:
		return keys, nil, nil
	case age <= 0 && c.latest.hasFailed:
		return nil, nil, ErrIssuerUnavailable
	case age <= 0:
		return nil, nil, fmt.Errorf("%w: its issuer has no signing key with kid=%.255q", ErrInvalidToken, keyID)
	}
	if c.running == nil {
		c.running = make(chan struct{})
		time.AfterFunc(time.Until(c.latest.attemptedAt.Add(minFetchInterval)), c.refreshKeys)
	}
	return nil, c.running, nil
}

// refreshKeys outlasts the request that has started it, by at most fetchTimeout.
func (c *keyCache) refreshKeys() {
	started := time.Now()
	keys, err := c.fetch(context.Background(), c.issuer)
	if err != nil {
		c.warnings.Do(func() {
			c.logger.Warn("the signing keys of an issuer are unavailable", "issuer", c.issuer.URL, "error", err)
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.latest = fetchResult{keys: keys, fetchedAt: started, attemptedAt: started}
	} else {
		// A failure answers all requests that have waited for it, so none waits for two timeouts.
		c.latest.attemptedAt, c.latest.hasFailed = time.Now(), true
	}
	close(c.running)
	c.running = nil
}
