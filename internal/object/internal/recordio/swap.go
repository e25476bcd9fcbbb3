package recordio

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"

	"skerry/internal/kv"
	"skerry/internal/kv/record"
)

// Swap replaces a bucket, scope or upload record if its revision is
// unchanged; the empty revision requires absence. A revision is a random ETag,
// which a recovery or rewrite preserves, unlike the record's revision.
func Swap(ctx context.Context, records *kv.Store, key record.Key, revision string, meta, data []byte) (nextRevision string, err error) {
	write := record.Write{ETag: NewRevision(), Meta: meta, Data: data}
	return write.ETag, WriteIfRevision(ctx, records, key, revision, write)
}

// NewRevision returns a random revision.
func NewRevision() string { return strconv.FormatUint(rand.Uint64(), 36) }

// WriteIfRevision applies write if the record at key has revision, and returns ErrConflict otherwise.
func WriteIfRevision(ctx context.Context, records *kv.Store, key record.Key, revision string, write record.Write) error {
	write.Condition.IfMatch = revision
	if revision == "" {
		write.Condition.IfNoneMatch = "*"
	}
	_, err := records.Write(ctx, key, write)
	return ConvertToConflict(err)
}

// ConvertToConflict turns the failure of an internal write condition into ErrConflict.
func ConvertToConflict(err error) error {
	if IsConditionFailure(err) {
		return ErrConflict
	}
	return err
}

// IsConditionFailure reports whether err means that a write's condition did not hold.
func IsConditionFailure(err error) bool {
	return errors.Is(err, record.ErrPreconditionFailed) || errors.Is(err, record.ErrNotFound)
}
