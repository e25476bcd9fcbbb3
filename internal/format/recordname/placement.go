package recordname

import "strings"

// The records that describe the cluster itself. The layout names their sets.
const (
	Layout   = "T"
	KeyTable = "K"
)

// A scoped key can be written, other than deleted, only while the record of its scope in the same
// set is open. This is how a bucket's deletion excludes writes without a bucket lookup per write.
const (
	// ScopedKeyPrefix starts the name of a scoped key. The scope and a NUL byte follow.
	ScopedKeyPrefix = string(KindObject)
	// ScopeRecordPrefix precedes a scope in the name of its record.
	ScopeRecordPrefix = string(KindScope)
)

// FormatScope returns the name of the record of scope.
func FormatScope(scope string) string { return ScopeRecordPrefix + scope }

// FindScope returns the scope of name, or "" if it has none.
func FindScope(name string) string {
	rest, isScoped := strings.CutPrefix(name, ScopedKeyPrefix)
	if !isScoped {
		return ""
	}
	scope, _, _ := strings.Cut(rest, "\x00")
	return scope
}

// FindSlotKey returns the bucket and the object key that select the slot of name.
// Unlike Parse, it accepts a prefix of a name that includes the whole key.
func FindSlotKey(name string) (bucket, key string, hasSlot bool) {
	if name == "" {
		return "", "", false
	}
	bucket, key, hasKey := strings.Cut(name[1:], "\x00")
	switch Kind(name[0]) {
	case KindObject:
		hasSlot = hasKey
	case KindUpload, KindPart:
		key, _, hasSlot = strings.Cut(key, KeyTerminator)
		key = strings.ReplaceAll(key, EscapedNUL, "\x00")
	case KindBucket, KindCORS, KindLifecycle, KindQuota:
		hasSlot = !hasKey
	}
	return bucket, key, hasSlot
}
