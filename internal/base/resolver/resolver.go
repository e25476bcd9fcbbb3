// Package resolver separates name resolution from connecting, so that a short connection timeout
// does not apply to DNS, and a DNS outage does not prevent reconnecting to a known host.
package resolver

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout exceeds the 10 s that a resolver waits for two dead name servers by default.
	lookupTimeout = 30 * time.Second
	// refreshInterval bounds the queries for a host that is dialed in a loop.
	refreshInterval = time.Second
)

// LookupFunc has the signature of net.Resolver.LookupHost.
type LookupFunc func(ctx context.Context, host string) ([]string, error)

// Cache remembers the latest addresses of each host. It is safe for concurrent use.
type Cache struct {
	lifetime context.Context
	lookup   LookupFunc
	lookups  singleflight.Group

	mutex   sync.Mutex
	entries map[string]entry
}

type entry struct {
	addresses   []string // of the latest successful lookup
	err         error    // of the latest lookup
	refreshTime time.Time
}

// NewCache returns a Cache whose lookups end with lifetime.
func NewCache(lifetime context.Context, lookup LookupFunc) *Cache {
	return &Cache{lifetime: lifetime, lookup: lookup, entries: map[string]entry{}}
}

// LookupHost returns the IP addresses of host. It waits only if the host has never been resolved;
// otherwise it returns the known addresses and refreshes them in the background.
func (c *Cache) LookupHost(ctx context.Context, host string) ([]string, error) {
	known := c.getEntry(host)
	if time.Since(known.refreshTime) >= refreshInterval {
		refreshed := c.lookups.DoChan(host, func() (any, error) {
			c.refreshEntry(host)
			return nil, nil
		})
		if len(known.addresses) == 0 {
			select {
			case <-refreshed:
				known = c.getEntry(host)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	if len(known.addresses) == 0 {
		return nil, known.err
	}
	return known.addresses, nil
}

// DialFunc opens a TCP connection to "host:port".
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// WrapDial returns a DialFunc that calls dial for one resolved address after another.
func (c *Cache) WrapDial(dial DialFunc) DialFunc {
	return func(ctx context.Context, address string) (conn net.Conn, err error) {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		candidates, err := c.LookupHost(ctx, host)
		for _, candidate := range candidates {
			if conn, err = dial(ctx, net.JoinHostPort(candidate, port)); err == nil {
				break
			}
		}
		return conn, err
	}
}

// LimitDial applies timeout to each call of dial.
func LimitDial(dial DialFunc, timeout time.Duration) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return dial(ctx, address)
	}
}

// DialTCP is the DialFunc of the operating system's network.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (c *Cache) getEntry(host string) entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[host]
}

func (c *Cache) refreshEntry(host string) {
	ctx, cancel := context.WithTimeout(c.lifetime, lookupTimeout)
	defer cancel()
	addresses, err := c.lookup(ctx, host)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		addresses = c.entries[host].addresses
	}
	c.entries[host] = entry{addresses: addresses, err: err, refreshTime: time.Now()}
}
