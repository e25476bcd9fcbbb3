package object

import (
	"context"
	"math/big"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

// FindNewestVersion returns the newest version or delete marker of key whose ID is below
// limit, or nil if it has none. A zero limit selects the current one. The result has its metadata.
func (s *Store) FindNewestVersion(ctx context.Context, bucket, key string, limit record.VersionID) (*VersionSummary, error) {
	request := VersionListRequest{Bucket: bucket, Prefix: key, Limit: 1, IncludesMetadata: true}
	if !limit.IsZero() {
		request.KeyMarker, request.VersionMarker = key, recordname.FormatVersionID(limit)
	}
	listing, err := s.ListVersions(ctx, request)
	if err != nil || len(listing.Versions) == 0 || listing.Versions[0].Key != key {
		return nil, err
	}
	return &listing.Versions[0], nil
}

// FindVersionAt returns the newest version or delete marker of key that was created at or before moment, or nil if it has none.
// laterID names one that was created after moment. The times of a key's versions ascend with their IDs, so a
// binary search of at most 128 steps finds it, however many versions there are.
func (s *Store) FindVersionAt(ctx context.Context, bucket, key string, moment time.Time, laterID record.VersionID) (found *VersionSummary, err error) {
	// found is the newest version below lower. No version from upper on is old enough.
	lower, upper := record.VersionID{Token: 1}, laterID
	for lower.Compare(upper) < 0 {
		middle := computeUpperMiddle(lower, upper)
		newest, err := s.FindNewestVersion(ctx, bucket, key, middle)
		switch {
		case err != nil:
			return nil, err
		case newest != nil && newest.ModTime.After(moment):
			upper = newest.Version.ID
		default:
			found, lower = newest, middle
		}
	}
	return found, nil
}

// computeUpperMiddle returns the mean of two IDs, rounded up.
func computeUpperMiddle(lower, upper record.VersionID) record.VersionID {
	const fieldBits = 64
	sum := big.NewInt(1)
	for _, id := range [...]record.VersionID{lower, upper} {
		sum.Add(sum, new(big.Int).Lsh(new(big.Int).SetUint64(id.Token), fieldBits))
		sum.Add(sum, new(big.Int).SetUint64(id.Sequence))
	}
	token, sequence := new(big.Int).DivMod(sum.Rsh(sum, 1), new(big.Int).Lsh(big.NewInt(1), fieldBits), new(big.Int))
	return record.VersionID{Token: token.Uint64(), Sequence: sequence.Uint64()}
}

// SplitByKey returns the versions of each key of l. If l is truncated, the last key may have further ones.
func (l *VersionListing) SplitByKey() (groups [][]VersionSummary) {
	start := 0
	for index := range l.Versions {
		if index+1 == len(l.Versions) || l.Versions[index+1].Key != l.Versions[index].Key {
			groups = append(groups, l.Versions[start:index+1])
			start = index + 1
		}
	}
	return groups
}
