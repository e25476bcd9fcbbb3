package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
)

const (
	maxBucketsPerKey    = 100
	maxDescriptionBytes = 256
	maxValidKeyBytes    = record.MaxDataSize / 2
	// maxTableBytes includes the revoked IDs, and leaves room in the record for keys that are created concurrently.
	maxTableBytes = record.MaxDataSize - record.MaxDataSize/8
)

// Options are the dependencies and configuration of a KeyStore.
type Options struct {
	Layout  *topology.Tracker
	Records *kv.Store
	Gate    *format.Gate
	// Stalls measures ages. Unlike the system clocks, it includes the time for which the machine was frozen.
	Stalls *stall.Monitor
	// GetTime returns a wall time that peers correct. The local one stays behind after a freeze.
	GetTime func() time.Time
	// RootKeys maps the ID of each root key to its secret. A rotation has two.
	RootKeys map[string]Secret
	// CurrentRootID selects the one that works without quorum.
	CurrentRootID string
	// IsServerRemoved, if set, reports whether this server has left the cluster.
	IsServerRemoved func() bool
	// ClusterSecrets has the cluster secret, followed during a rotation by the previous one.
	ClusterSecrets [][]byte
	// IDKey signs key IDs. It never changes.
	IDKey  []byte
	Logger *slog.Logger
}

// KeyStore manages the root key of the configuration, and the keys and roles stored in the cluster.
type KeyStore struct {
	roots   table
	store   *store
	stalls  *stall.Monitor
	getTime func() time.Time
	logger  *slog.Logger
	cancel  context.CancelFunc

	// previousRoot is the one of roots that a rotation is replacing, or nil.
	previousRoot    *Key
	isServerRemoved func() bool
	// isLoadRequired repeats the reads of the table until the first one succeeds.
	isLoadRequired atomic.Bool

	snapshot        atomic.Pointer[snapshot]
	attemptCount    atomic.Uint64 // refresh attempts started
	refreshRequests chan struct{}

	sessions *lru.Cache[string, *Credentials] // by token
}

// NewKeyStore returns a running KeyStore. It performs no I/O until a stored key is used.
func NewKeyStore(options Options) (*KeyStore, error) {
	roots := table{}
	for id, secret := range options.RootKeys {
		if id == "" || secret == "" {
			return nil, fmt.Errorf("%w: the root key's ID or secret is empty", ErrInvalidKey)
		}
		roots[id] = &Key{ID: id, Secret: secret, Role: Admin, IsRoot: true}
	}
	derivedKeys, err := newKeyring(options.Gate, options.ClusterSecrets, options.IDKey)
	if err != nil {
		return nil, fmt.Errorf("derive the key table's encryption key: %w", err)
	}
	lifetime, cancel := context.WithCancel(context.Background())
	s := &KeyStore{
		roots: roots,
		store: &store{
			records: options.Records, layout: options.Layout, keyring: derivedKeys, lifetime: lifetime,
		},
		isServerRemoved: options.IsServerRemoved,
		stalls:          options.Stalls,
		getTime:         options.GetTime,
		logger:          options.Logger,
		cancel:          cancel,
		refreshRequests: make(chan struct{}, 1),
		sessions:        lru.New[string, *Credentials](sessionCacheBytes, nil),
	}
	for id, root := range roots {
		if id != options.CurrentRootID {
			s.previousRoot = root
		}
	}
	s.snapshot.Store(&snapshot{superseded: make(chan struct{})})
	s.store.tasks.Go(func() { s.serveRefreshRequests(lifetime) })
	return s, nil
}

// Close stops all goroutines of the KeyStore.
func (s *KeyStore) Close() {
	s.cancel()
	s.store.tasks.Wait()
}

// CreateKey generates and stores a key. Every server accepts it as soon as CreateKey returns.
func (s *KeyStore) CreateKey(ctx context.Context, request CreateRequest) (*Key, error) {
	if err := request.validate(); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrInvalidKey, err)
	}
	if request.Policy != nil && request.Policy.NeedsVersion5() {
		if err := s.store.keyring.gate.Require(format.Version5, "an action or a condition of this policy"); err != nil {
			return nil, err
		}
	}
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return nil, err
	}
	key := &Key{
		Secret: generateSecret(), Role: request.Role, Buckets: slices.Compact(slices.Sorted(slices.Values(request.Buckets))),
		Description: request.Description, Created: time.Now().Truncate(time.Second),
		Policy: request.Policy, Expires: request.Expires.Truncate(time.Second),
	}
	for isUsed := true; isUsed; {
		key.ID = s.store.keyring.generateID(keyIDPrefix)
		_, isUsed = keys[key.ID]
	}
	keys[key.ID] = key
	if err := s.makeRoom(ctx, keys); err != nil {
		return nil, err
	}
	if err := s.store.writeTable(ctx, table{key.ID: key}); err != nil {
		return nil, err
	}
	s.logger.Info("access key created", "id", key.ID, "role", key.Role.String(), "buckets", key.Buckets)
	return key, nil
}

// RevokeKey permanently revokes a stored key, within MaxRevocationDelay on every
// server. It is idempotent, and must be repeated after an error.
func (s *KeyStore) RevokeKey(ctx context.Context, id string) error {
	if s.roots[id] != nil {
		return fmt.Errorf("%w: the root key is replaced with `skerry secret rotate root-key`", ErrInvalidKey)
	}
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return err
	}
	key, found := keys[id]
	if !found || strings.HasPrefix(id, roleIDPrefix) || key != nil && key.target != nil {
		return ErrUnknownKey
	}
	if err := s.store.writeTable(ctx, table{id: nil}); err != nil {
		return err
	}
	s.logger.Info("access key revoked", "id", id, "description", cmp.Or(key, &Key{}).Description)
	s.requestRefresh()
	return nil
}

// ListKeys returns the root key and the valid stored keys, oldest first, without their secrets.
func (s *KeyStore) ListKeys(ctx context.Context) ([]*Key, error) {
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return nil, err
	}
	s.addRootKeys(keys)
	var listed []*Key
	for _, key := range keys {
		if key != nil && key.iamRole == nil && key.target == nil {
			redacted := *key
			redacted.Secret = ""
			listed = append(listed, &redacted)
		}
	}
	slices.SortFunc(listed, func(a, b *Key) int { return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.ID, b.ID)) })
	return listed, nil
}

func (r *CreateRequest) validate() error {
	switch {
	case r.Role < ReadOnly || r.Role > Monitor:
		return fmt.Errorf("unknown role %v", r.Role)
	case r.Buckets != nil && len(r.Buckets) == 0:
		return errors.New("the list of buckets is empty; omit it to allow all buckets")
	case r.Role == Admin && len(r.Buckets) > 0:
		return fmt.Errorf("role %v can create other keys, so it cannot be limited to buckets", r.Role)
	case r.Role == Monitor && len(r.Buckets) > 0:
		return fmt.Errorf("role %v has no access to buckets", r.Role)
	case r.Policy != nil && r.Role != ReadOnly && r.Role != ReadWrite:
		return fmt.Errorf("a policy cannot limit role %v", r.Role)
	case !r.Expires.IsZero() && !r.Expires.After(time.Now()):
		return fmt.Errorf("expiry %s is not in the future", r.Expires.Format(time.RFC3339))
	case len(r.Buckets) > maxBucketsPerKey:
		return fmt.Errorf("%d buckets, maximum %d", len(r.Buckets), maxBucketsPerKey)
	case len(r.Description) > maxDescriptionBytes:
		return fmt.Errorf("description has %d bytes, maximum %d", len(r.Description), maxDescriptionBytes)
	}
	for _, bucket := range r.Buckets {
		if err := codec.ValidateBucketName(bucket); err != nil {
			return fmt.Errorf("bucket %q: %w", bucket, err)
		}
	}
	return nil
}
