package recordio

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"skerry/internal/kv/record"
)

// Writer is a kv.Store, or a client.ClientWrite for a change that a client has asked for.
type Writer interface {
	Write(ctx context.Context, key record.Key, write record.Write) (modTime time.Time, err error)
}

// Swap replaces a bucket, scope or upload record if its ETag is still revision;
// the empty one requires absence. Unlike a record.Value.Revision, that random ETag outlasts a recovery or rewrite.
func Swap(ctx context.Context, records Writer, key record.Key, revision string, meta, data []byte) (nextRevision string, err error) {
	write := record.Write{ETag: NewRevision(), Meta: meta, Data: data}
	return write.ETag, WriteIfRevision(ctx, records, key, revision, write)
}

// NewRevision returns a random revision.
func NewRevision() string { return strconv.FormatUint(rand.Uint64(), 36) }

// WriteIfRevision applies write if the record at key has revision, and returns ErrConflict otherwise.
func WriteIfRevision(ctx context.Context, records Writer, key record.Key, revision string, write record.Write) error {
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
