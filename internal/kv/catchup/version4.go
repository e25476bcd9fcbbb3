package catchup

import (
	"context"
	"slices"

	"skerry/internal/format"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
)

// Until a cluster is at format version 5, a peer may lack rpc.CompareRanges and the records of a ScanLogReply.

func (c *Copier) mayLackDigests() bool { return c.set.Transport.GetFormatVersion() < format.Version5 }

// compareListings repairs the local disk for one page of keys, which every source lists in full.
func (c *Copier) compareListings(ctx context.Context, startAt string, keyLimit int) (nextKey string, keyCount int, err error) {
	keys, found, nextKey, err := c.scanPage(ctx, startAt, keyLimit)
	if err != nil {
		return "", 0, err
	}
	keyCount = len(keys)
	keys = slices.DeleteFunc(keys, func(k *message.ScannedKey) bool {
		return len(k.Candidates) == 1 && k.Candidates[0].ShardDisks.Has(c.set.Position)
	})
	return nextKey, keyCount, c.repairScanned(ctx, keys, found, copyMissing)
}

// listAbsentKeys returns the keys that are neither on this disk nor in seen, and adds all to seen.
func (f *Follower) listAbsentKeys(keys [][]byte, seen map[string]bool) (absent []string) {
	for _, encoded := range keys {
		key := string(encoded)
		if seen[key] {
			continue
		}
		seen[key] = true
		if records, err := f.store.Get(key); err != nil || len(records) == 0 {
			absent = append(absent, key)
		}
	}
	return absent
}

// scanKeys answers a request without ScanBytes.
func (s *Source) scanKeys(ctx context.Context, request *catchuppb.ScanLogRequest) (*catchuppb.ScanLogReply, error) {
	keys, nextPosition, isLast, err := s.store.ScanLog(ctx, request.Position, comparePageSize, disk.Heal)
	reply := &catchuppb.ScanLogReply{NextPosition: nextPosition, IsLast: isLast}
	for _, key := range keys {
		reply.Keys = append(reply.Keys, []byte(key))
	}
	return reply, err
}
