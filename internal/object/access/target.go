package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"skerry/internal/format"
	"skerry/internal/object/access/accesspb"
	"skerry/internal/object/event"
)

const (
	targetIDPrefix = "TG"
	// targetNamePrefix starts the entries by which a snapshot finds a target's name. They are not stored.
	targetNamePrefix = "target/"
	maxTargetCount   = 100
)

// Errors of the methods for targets.
var (
	ErrUnknownTarget = errors.New("target does not exist")
	ErrInvalidTarget = errors.New("invalid target parameters")
)

// Target is a destination of events. It is in the key table because it has a secret, and is shared and read-only.
type Target struct {
	Name    string
	Webhook event.Webhook
	Created time.Time

	id string
}

// AddTarget stores a target. With mayReplace it takes the place of one with the same name, within MaxRevocationDelay on every server.
func (s *KeyStore) AddTarget(ctx context.Context, name string, webhook event.Webhook, mayReplace bool) (*Target, error) {
	if err := s.store.keyring.gate.Require(format.Version5, "a target"); err != nil {
		return nil, err
	}
	if err := cmp.Or(event.ValidateTargetName(name), webhook.Validate()); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrInvalidTarget, err)
	}
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return nil, err
	}
	// One update has both changes, so no read finds the name without a target.
	update := keys.revokeTargets(name)
	switch {
	case len(update) > 0 && !mayReplace:
		return nil, fmt.Errorf("%w: another target has the name %q; --replace changes it and keeps its backlog", ErrInvalidTarget, name)
	case len(update) == 0 && len(keys.listTargets()) >= maxTargetCount:
		return nil, fmt.Errorf("%w: the cluster has the maximum of %d targets", ErrInvalidTarget, maxTargetCount)
	}
	target := &Target{Name: name, Webhook: webhook, Created: time.Now().Truncate(time.Second), id: s.store.keyring.generateID(targetIDPrefix)}
	update[target.id] = &Key{ID: target.id, target: target}
	keys.merge(update)
	if err := s.makeRoom(ctx, keys); err != nil {
		return nil, err
	}
	if err := s.store.writeTable(ctx, update); err != nil {
		return nil, err
	}
	s.logger.Info("target added", "name", name)
	s.requestRefresh()
	return target, nil
}

// RemoveTarget takes effect within MaxRevocationDelay on every server. It must be repeated after an error.
func (s *KeyStore) RemoveTarget(ctx context.Context, name string) error {
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return err
	}
	// The removal of a failed attempt may have reached only a minority of the copies, and writeTable spreads it.
	revoked := keys.revokeTargets(name)
	if err := s.store.writeTable(ctx, revoked); err != nil {
		return err
	}
	if len(revoked) == 0 {
		return fmt.Errorf("%w: name=%.80q", ErrUnknownTarget, name)
	}
	s.logger.Info("target removed", "name", name)
	s.requestRefresh()
	return nil
}

// ListTargets returns all targets in the order of their names.
func (s *KeyStore) ListTargets(ctx context.Context) ([]*Target, error) {
	keys, err := s.store.readTable(ctx)
	return keys.listTargets(), err
}

// LookupTarget is LookupKey for the name of a target. It returns ErrUnknownTarget only after a read that began during the call.
func (s *KeyStore) LookupTarget(ctx context.Context, name string) (*Target, error) {
	entry, err := s.lookUpEntry(ctx, targetNamePrefix+name)
	if errors.Is(err, ErrUnknownKey) {
		return nil, fmt.Errorf("%w: name=%.80q", ErrUnknownTarget, name)
	}
	if err != nil {
		return nil, err
	}
	return entry.target, nil
}

// listTargets returns one target for each name. Of concurrent additions, every server chooses the same.
func (t table) listTargets() (targets []*Target) {
	for _, entry := range t {
		if entry != nil && entry.target != nil {
			targets = append(targets, entry.target)
		}
	}
	slices.SortFunc(targets, func(a, b *Target) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), b.Created.Compare(a.Created), cmp.Compare(a.id, b.id))
	})
	return slices.CompactFunc(targets, func(a, b *Target) bool { return a.Name == b.Name })
}

// revokeTargets returns the update that removes name.
func (t table) revokeTargets(name string) table {
	revoked := table{}
	for id, entry := range t {
		if entry != nil && entry.target != nil && entry.target.Name == name {
			revoked[id] = nil
		}
	}
	return revoked
}

// addTargetNames changes a table that will not be stored.
func (t table) addTargetNames() {
	for _, target := range t.listTargets() {
		t[targetNamePrefix+target.Name] = t[target.id]
	}
}

func encodeTarget(entry *Key) *accesspb.Target {
	target, webhook := entry.target, &entry.target.Webhook
	stored := &accesspb.Target{
		Id: target.id, Name: target.Name, CreatedUnixSeconds: target.Created.Unix(),
		Url: []byte(webhook.URL), Token: []byte(webhook.Token), CaCertificate: []byte(webhook.CACertificate), BatchSize: uint32(webhook.BatchSize),
	}
	stored.ProtoReflect().SetUnknown(entry.unknownFields)
	return stored
}

func decodeTarget(stored *accesspb.Target) *Key {
	return &Key{ID: stored.Id, unknownFields: stored.ProtoReflect().GetUnknown(), target: &Target{
		id: stored.Id, Name: stored.Name, Created: time.Unix(stored.CreatedUnixSeconds, 0),
		Webhook: event.Webhook{URL: string(stored.Url), Token: string(stored.Token), CACertificate: string(stored.CaCertificate), BatchSize: int(stored.BatchSize)},
	}}
}
