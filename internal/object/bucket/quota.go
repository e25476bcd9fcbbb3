package bucket

import (
	"context"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// SetQuota limits the bytes of an existing bucket, or removes the limit if maxBytes is nil. A quota
// belongs to the bucket's name, so that a client cannot remove it by creating the bucket again.
func (c *Catalog) SetQuota(ctx context.Context, bucket string, maxBytes *int64) error {
	key := c.locateConfiguration(bucket, recordname.KindQuota)
	clientWrite := c.records.BeginWrite(ctx, client.WriteRules{Key: key})
	if _, err := c.readBucket(ctx, bucket); err != nil {
		return err
	}
	write := record.Write{Delete: true}
	if maxBytes != nil {
		write = record.Write{Meta: codec.EncodeQuotaMeta(*maxBytes)}
	}
	_, err := clientWrite.Write(ctx, key, write)
	return err
}

// ListQuotas returns the limit of each bucket that has one, in bytes.
func (c *Catalog) ListQuotas(ctx context.Context) (map[string]int64, error) {
	limits := map[string]int64{}
	for entry, err := range recordio.Scan(ctx, c.records, record.ScanRequest{Prefix: string(recordname.KindQuota), Limit: codec.MaxPageEntries}) {
		if err != nil {
			return nil, err
		}
		name, _ := recordname.Parse(entry.Key.Name)
		limits[name.Bucket], err = codec.DecodeQuotaMeta(entry.Value.Meta)
		if err != nil {
			return nil, err
		}
	}
	return limits, nil
}
