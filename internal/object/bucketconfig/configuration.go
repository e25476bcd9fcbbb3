package bucketconfig

import (
	"context"
	"fmt"

	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/bucket"
	"skerry/internal/object/cors"
	"skerry/internal/object/lifecycle"
)

// parsedPolicyFactor estimates the memory of a policy, with its expanded actions, from the size of its document.
const parsedPolicyFactor = 8

// Configuration has the rules of a bucket that its requests consult. Absent ones are nil.
type Configuration struct {
	CORS      *cors.Configuration
	Lifecycle *lifecycle.Configuration
	// LifecycleAuthor is the result of lifecycle.FindAuthor.
	LifecycleAuthor string
}

// content is what one read of a section has found.
type content struct {
	configuration Configuration        // of the rules section
	access        *policy.BucketAccess // of the access section
	revisions     revisions
	// isConfirmable means that the content stays current for as long as revisions do.
	isConfirmable bool
	byteCount     int
}

func newReadError(bucketName string, err error) error {
	return fmt.Errorf("%w: read the configuration of bucket %q: %w", record.ErrUnavailable, bucketName, err)
}

func (c *Cache) readRules(ctx context.Context, bucketName string) (found content, err error) {
	isFinalized := c.transport.GetFormatVersion() >= format.Version5
	documents, err := c.buckets.ReadDocuments(ctx, bucketName, c.rules.kinds...)
	if err != nil {
		return content{}, newReadError(bucketName, err)
	}
	for index, stored := range documents {
		found.revisions[index] = stored.Revision
		found.byteCount += len(stored.Document)
		kind := bucket.DocumentKinds[index]
		switch {
		case stored.Document == nil:
		case kind == recordname.KindCORS:
			found.configuration.CORS, err = cors.Parse(stored.Document)
		case kind == recordname.KindLifecycle:
			found.configuration.Lifecycle, err = lifecycle.ParseStored(stored.Document)
			found.configuration.LifecycleAuthor = lifecycle.FindAuthor(stored.Document)
		default:
			panic(fmt.Sprintf("Configuration has no field for record kind=%q", byte(kind)))
		}
		if err != nil {
			// The cause is not wrapped, because it is no error of the client.
			return content{}, fmt.Errorf("parse the stored %s: %s", kind.GetProperties().Description, err.Error())
		}
	}
	// At version 4, a server may create a bucket again without a change of its predecessor's documents.
	found.isConfirmable = isFinalized || found.byteCount == 0
	return found, nil
}

func (c *Cache) readAccess(ctx context.Context, bucketName string) (found content, err error) {
	stored, err := c.buckets.ReadAccess(ctx, bucketName)
	if err != nil {
		return content{}, newReadError(bucketName, err)
	}
	found = content{isConfirmable: !stored.IsCopy, byteCount: parsedPolicyFactor * len(stored.Document)}
	found.revisions[bucket.FindDocumentIndex(recordname.KindAccess)] = stored.Revision
	found.access, err = policy.DecodeBucketAccess(stored.Document)
	return found, err
}
