package recordname

import "strings"

// The names of the records that describe the cluster itself. The layout names their sets.
const (
	Layout     = string(KindLayout)
	KeyTable   = string(KindKeyTable)
	MoveCursor = string(KindMoveCursor)
)

// ScopeRecordPrefix precedes a scope in the name of its record.
const ScopeRecordPrefix = string(KindScope)

// FormatScope returns the name of the record of scope.
func FormatScope(scope string) string { return ScopeRecordPrefix + scope }

// FindScope returns the scope of name, or "" if it has none.
func FindScope(name string) string {
	if !GetKind(name).GetProperties().IsScoped {
		return ""
	}
	scope, _, _ := strings.Cut(name[1:], "\x00")
	return scope
}

// FindSlotKey returns the bucket and the object key that select the slot of name.
// Unlike Parse, it accepts a prefix of a name that includes the whole key.
func FindSlotKey(name string) (bucket, key string, hasSlot bool) {
	properties := GetKind(name).GetProperties()
	if !properties.HasSlot {
		return "", "", false
	}
	bucket, key, hasKey := strings.Cut(name[1:], "\x00")
	switch properties.Fields {
	case BucketField:
		return bucket, key, !hasKey
	case ObjectFields:
		return bucket, key, hasKey
	default:
		key, _, hasSlot = strings.Cut(key, KeyTerminator)
		return bucket, strings.ReplaceAll(key, EscapedNUL, "\x00"), hasSlot
	}
}
