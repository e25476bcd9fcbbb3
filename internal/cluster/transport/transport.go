// Package transport multiplexes prioritized requests and replies over one
// mutually authenticated TLS connection per server pair.
//
// Handlers and callbacks run on a connection's read loop and must not block.
// docs/wire-format.md specifies the protocol.
package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/resolver"
	"skerry/internal/cluster/clock"
	"skerry/internal/cluster/health"
	"skerry/internal/format/rpc"
)

// Class is a message's scheduling class. A reply travels in the class of its
// request, except that a Control reply over 1 KiB travels as Small.
type Class uint8

// Control has strict priority. The other classes share a connection by weight.
const (
	Control Class = iota
	Small
	Bulk
	Heal
)

// ClassCount is the number of classes.
const ClassCount = 4

// String returns the lowercase name of the class.
func (c Class) String() string {
	return [ClassCount]string{"control", "small", "bulk", "heal"}[c]
}

// MaxMessageSize is the largest payload of a request or reply, in bytes.
const MaxMessageSize = 128 << 20

var (
	// ErrNotSent means that the request certainly never left this server.
	ErrNotSent = errors.New("request not sent")
	// ErrTimeout means that no reply arrived in time. The request may still run.
	ErrTimeout = errors.New("request timed out")
	// ErrDisconnected means that the connection closed before the reply arrived.
	// The request may still run.
	ErrDisconnected = errors.New("peer disconnected")

	errNotConnected = fmt.Errorf("%w: peer is not connected", ErrNotSent)
	errQueueFull    = fmt.Errorf("%w: queue to peer is full", ErrNotSent)
	errClosed       = errors.New("transport closed")
)

// Options configures a Transport.
type Options struct {
	// Self is this server's index in Addresses.
	Self int
	// Addresses are those of the configuration. SetLayout may add others.
	Addresses []string
	// Listener accepts peer connections and is closed by Transport.Close. The
	// default listens on Addresses[Self] with TCP.
	Listener net.Listener
	// ReadWallClock defaults to time.Now.
	ReadWallClock func() time.Time
	// Dial opens a connection to a peer. The default uses TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// LookupHost, if set, resolves host names for a custom Dial. The default Dial uses DNS.
	LookupHost resolver.LookupFunc
	// ClusterID and TopologyDigest must be equal on all servers.
	ClusterID      string
	TopologyDigest [32]byte
	// Two servers connect if they share a secret. PreviousSecret is nil except during a rotation.
	Secret, PreviousSecret []byte
	// Formats may be nil in a cluster at format.Newest.
	Formats FormatTracker
	Logger  *slog.Logger
}

// Transport is one server's endpoint. It is safe for concurrent use.
type Transport struct {
	options       Options
	authenticator *authenticator
	dial          resolver.DialFunc
	handlers      [math.MaxUint8 + 1]func(*Request)
	peers         atomic.Pointer[[]*peerState] // by server index
	flusher       *flusher
	clock         monotonicClock
	waiters       sync.Pool // of *callWaiter

	// membershipMutex guards isDialing and serializes the changes of peers.
	membershipMutex sync.Mutex
	isDialing       bool

	clusterClock *clock.Clock
	health       *health.Detector
	versionNews  atomic.Pointer[versionNews]

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
}

// monotonicClock measures time since the creation of a Transport.
type monotonicClock struct{ origin time.Time }

func (c monotonicClock) now() time.Duration { return time.Since(c.origin) }

// New returns a Transport that connects to its peers once Start is called.
func New(options Options) (*Transport, error) {
	if options.Self < 0 || options.Self >= len(options.Addresses) {
		return nil, fmt.Errorf("transport: Self=%d is not an index into %d addresses", options.Self, len(options.Addresses))
	}
	authenticator, err := newAuthenticator(options.Secret, options.PreviousSecret)
	if err != nil {
		return nil, fmt.Errorf("transport: derive certificate: %w", err)
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.ReadWallClock == nil {
		options.ReadWallClock = time.Now
	}
	if options.Dial == nil {
		options.Dial = resolver.DialTCP
		options.LookupHost = net.DefaultResolver.LookupHost
	}
	if options.Formats == nil {
		options.Formats = newestFormat{}
	}
	if options.Listener == nil {
		options.Listener, err = net.Listen("tcp", options.Addresses[options.Self])
		if err != nil {
			return nil, fmt.Errorf("transport: %w", err)
		}
	}

	t := &Transport{options: options, authenticator: authenticator, clock: monotonicClock{time.Now()}}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.dial = newDialFunc(t.ctx, options)
	t.clusterClock = clock.New(options.Self, options.ReadWallClock)
	t.health = health.NewDetector(options.Self, t.clusterClock.Stalls(), options.Logger)
	t.flusher = newFlusher(t.clock, t.health.TypicalRoundTrip)
	t.waiters.New = func() any { return newCallWaiter() }
	t.peers.Store(new([]*peerState))
	t.SetLayout(newConfiguredLayout(options.Addresses))
	t.Handle(rpc.AnnounceFormats, t.handleVersionAnnouncement)
	self := t.getPeer(options.Self)
	self.session.Store(newSession(t, self))
	return t, nil
}

// Handle registers the handler of method. It must be called before Start.
func (t *Transport) Handle(method rpc.Method, handler func(*Request)) {
	if t.handlers[method] != nil {
		panic(fmt.Sprintf("transport: method=%d already has a handler", method))
	}
	t.handlers[method] = handler
}

// Start begins to connect to the peers and returns without waiting for them.
func (t *Transport) Start() {
	t.goroutines.Go(func() { t.flusher.run(t.ctx) })
	t.goroutines.Go(func() { t.health.Run(t.ctx) })
	t.goroutines.Go(t.acceptConnections)
	t.setDialing(true)
}

// Close fails all pending calls and waits for the Transport's goroutines. It
// must not be called from a handler or callback.
func (t *Transport) Close() {
	t.setDialing(false)
	t.flusher.flushAll()
	t.cancel(errClosed)
	_ = t.options.Listener.Close() // fails only if already closed
	t.getPeer(t.options.Self).session.Load().calls.close()
	t.goroutines.Wait()
}

// Done is closed when the Transport has stopped, by Close or with clock.ErrRestored.
func (t *Transport) Done() <-chan struct{} { return t.ctx.Done() }

// Err returns the reason for which the Transport has stopped, or nil.
func (t *Transport) Err() error { return context.Cause(t.ctx) }

// Self returns this server's index.
func (t *Transport) Self() int { return t.options.Self }

// Health returns the failure detector that observes this Transport's connections.
func (t *Transport) Health() *health.Detector { return t.health }

// Clock returns the clock whose samples this Transport exchanges.
func (t *Transport) Clock() *clock.Clock { return t.clusterClock }
