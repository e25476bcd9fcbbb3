package replica

import (
	"strings"
	"sync"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/disk"
)

// A key whose first byte is a lowercase letter belongs to the scope named by its
// following bytes, up to a NUL. A disk accepts live versions of such a key only
// while the scope's own record is open. This is how a bucket's deletion excludes
// writes without a bucket lookup per write.
const (
	// ScopeKeyPrefix precedes a scope's name in the key of its record.
	ScopeKeyPrefix = "S"
	// OpenScopeBit is set in the first header byte of an open scope's record.
	OpenScopeBit = 0x80
)

type scopeState struct {
	version disk.Version
	isOpen  bool
}

// scopeTable holds the newest version of each scope record on the disk.
type scopeTable struct {
	mutex  sync.RWMutex
	scopes map[string]scopeState
}

func (r *replica) loadScopes() error {
	r.scopes.scopes = map[string]scopeState{}
	return r.store.Scan(ScopeKeyPrefix, ComputePrefixEnd(ScopeKeyPrefix), func(key string, records []disk.Record) (string, bool) {
		r.scopes.update(key, records[len(records)-1])
		return "", true
	})
}

func (t *scopeTable) update(key string, record disk.Record) {
	name, isScope := strings.CutPrefix(key, ScopeKeyPrefix)
	if !isScope {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if record.Version.Compare(t.scopes[name].version) > 0 {
		t.scopes[strings.Clone(name)] = scopeState{record.Version, len(record.Header) > 0 && record.Header[0]&OpenScopeBit != 0}
	}
}

// checkScope refuses a key whose scope is closed. A disk that is catching up may
// not have the scope's record yet, and then accepts the key, unless m such disks and
// the m that may have missed the closing would form a write quorum.
func (r *replica) checkScope(key string) error {
	if key == "" || key[0] < 'a' || key[0] > 'z' {
		return nil
	}
	if 2*r.set.ParityCount >= r.set.WriteQuorum() && !r.isVoting.Load() {
		return errcode.NotVoting
	}
	name, _, _ := strings.Cut(key[1:], "\x00")
	r.scopes.mutex.RLock()
	scope, found := r.scopes.scopes[name]
	r.scopes.mutex.RUnlock()
	if scope.isOpen || !found && !r.isVoting.Load() {
		return nil
	}
	return errcode.ScopeClosed
}

// IsScopeClosed reports whether this server's disk of set would refuse a live version of key.
func (s *Service) IsScopeClosed(set int, key string) bool {
	r := s.findReplica(set)
	return r != nil && r.isVoting.Load() && r.checkScope(key) != nil
}
