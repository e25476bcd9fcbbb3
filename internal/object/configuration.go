package object

import (
	"context"
	"errors"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
)

// configurationRecord holds one configuration document of a bucket, of recordname.KindCORS or recordname.KindLifecycle.
// It outlives the deletion of its bucket, and applies only to the generation that it names.
type configurationRecord struct {
	generation uint64
	document   []byte // the record's Data
	revision   string // empty if the record is absent
}

func (s *Service) locateConfiguration(bucket string, kind recordname.Kind) record.Key {
	return record.Key{Set: s.locateBucket(bucket).Set, Name: string(kind) + bucket}
}

// readConfiguration returns the stored record, and the bucket's generation at a later time. In this
// order the record cannot belong to a newer generation than the one returned.
func (s *Service) readConfiguration(ctx context.Context, bucket string, kind recordname.Kind) (stored configurationRecord, bucketGeneration uint64, err error) {
	if !hasBucketSyntax(bucket) {
		return stored, 0, ErrNoSuchBucket
	}
	value, err := s.records.Get(ctx, s.locateConfiguration(bucket, kind), true)
	if err == nil {
		d := newDecoder(value.Meta)
		stored = configurationRecord{generation: d.Uvarint(), document: value.Data, revision: value.ETag}
		readTaggedFields(d, nil)
		err = checkDecoded(d, kind)
	}
	if err != nil && !errors.Is(err, record.ErrNotFound) {
		return stored, 0, err
	}
	current, err := s.readBucket(ctx, bucket)
	return stored, current.generation, err
}

// GetBucketConfiguration returns a bucket's read-only document of kind, or nil if it has none.
func (s *Service) GetBucketConfiguration(ctx context.Context, bucket string, kind recordname.Kind) ([]byte, error) {
	stored, generation, err := s.readConfiguration(ctx, bucket, kind)
	if err != nil || stored.generation != generation {
		return nil, err
	}
	return stored.document, nil
}

// SetBucketConfiguration replaces a bucket's document of kind, which the caller has validated. nil deletes it.
func (s *Service) SetBucketConfiguration(ctx context.Context, bucket string, kind recordname.Kind, document []byte) error {
	if document != nil {
		if err := s.gate.Require(format.Version2, "a CORS or lifecycle configuration"); err != nil {
			return err
		}
	}
	key := s.locateConfiguration(bucket, kind)
	ctx = s.records.BeginClientWrite(ctx, client.ClientWrite{Key: key})
	return retryOnConflict(ctx, func() error {
		stored, generation, err := s.readConfiguration(ctx, bucket, kind)
		switch {
		case err != nil:
			return err
		case document != nil:
			meta := wire.AppendUvarint([]byte{formatVersion}, generation)
			_, err = s.swapRecord(ctx, key, stored.revision, meta, document)
			return err
		case stored.revision != "", s.gate.Version() >= format.Version2:
			// An absent document gets a tombstone too, which supersedes any unanswered write.
			return s.writeIfRevision(ctx, key, stored.revision, record.Write{Delete: true})
		default:
			return nil
		}
	})
}

// ListConfigurations returns, by bucket, a revision that changes with the bucket's document of kind.
// The result may include deleted buckets.
func (s *Service) ListConfigurations(ctx context.Context, kind recordname.Kind) (map[string]string, error) {
	revisions := map[string]string{}
	for entry, err := range s.scanRecords(ctx, record.ScanRequest{Prefix: string(kind), Limit: MaxPageEntries}) {
		if err != nil {
			return nil, err
		}
		name, _ := recordname.Parse(entry.Key.Name)
		revisions[name.Bucket] = entry.Value.ETag
	}
	return revisions, nil
}
