package voter

import (
	"strings"
	"sync"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

type revisionedScope struct {
	protocol.Scope
	revision revisioned.Revision
}

// scopeTable holds the newest revision of each scope record on the disk.
type scopeTable struct {
	mutex  sync.RWMutex
	scopes map[string]revisionedScope
}

func (v *Voter) loadScopes() error {
	v.scopes.scopes = map[string]revisionedScope{}
	return v.store.Scan(recordname.ScopeRecordPrefix, message.ComputePrefixEnd(recordname.ScopeRecordPrefix), func(key string, records []revisioned.Record) (string, bool) {
		v.scopes.update(key, records[len(records)-1])
		return "", true
	})
}

func (t *scopeTable) update(key string, stored revisioned.Record) {
	name, isScope := strings.CutPrefix(key, recordname.ScopeRecordPrefix)
	if !isScope {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stored.Revision.Compare(t.scopes[name].revision) > 0 {
		scope := record.ParseScope(stored)
		scope.Versioning = scope.Versioning.SelectNewer(t.scopes[name].Versioning)
		t.scopes[strings.Clone(name)] = revisionedScope{Scope: scope, revision: stored.Revision}
	}
}

func (t *scopeTable) get(name string) protocol.Scope {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.scopes[name].Scope
}

// checkScope returns the reason, if any, for which the disk refuses a live revision with token in scope.
func (v *Voter) checkScope(scope string, token uint64) error {
	if scope == "" {
		return nil
	}
	return protocol.CheckScope(v.set.Geometry, v.scopes.get(scope), v.isVoting.Load(), token)
}

// IsScopeClosed reports whether this server's disk has caught up and finds the scope of key closed.
func (v *Voter) IsScopeClosed(key record.Key) bool {
	scope := key.Scope()
	return scope != "" && v.isVoting.Load() && !v.scopes.get(scope).IsOpen
}
