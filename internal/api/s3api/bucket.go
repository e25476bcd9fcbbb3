package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3xml"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/bucket"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

const maxBucketsPerPage = 10000

type bucketEntry struct {
	Name, CreationDate, BucketRegion string
}

type listBucketsResult struct {
	Owner             *owner
	Buckets           struct{ Bucket []bucketEntry }
	ContinuationToken string `xml:",omitempty"`
	Prefix            string `xml:",omitempty"`
}

type createBucketDocument struct {
	XMLName            xml.Name `xml:"CreateBucketConfiguration"`
	LocationConstraint string   // every region names this cluster
	Tags               tagSet
	Unsupported        []s3xml.TextElement `xml:",any"`
}

func (r *request) listBuckets() error {
	const noLimit = math.MaxInt - 1 // A client that sends no limit may not know continuation tokens.
	limit, limitErr := parseCount("max-buckets", r.query.Get("max-buckets"), noLimit)
	after, tokenErr := decodeContinuationToken(r.query.Get("continuation-token"))
	if err := cmp.Or(limitErr, tokenErr); err != nil {
		return err
	}
	if r.query.Get("max-buckets") != "" && (limit < 1 || limit > maxBucketsPerPage) {
		return fmt.Errorf("%w: max-buckets=%d, expected 1 to %d", s3error.ErrInvalidArgument, limit, maxBucketsPerPage)
	}
	result := listBucketsResult{Owner: newOwner(), Prefix: r.query.Get("prefix")}
	if cmp.Or(r.query.Get("bucket-region"), r.options.Region) == r.options.Region {
		entries, err := r.listReadableBuckets(result.Prefix, after, limit+1)
		if err != nil {
			return err
		}
		if len(entries) > limit {
			entries = entries[:limit]
			result.ContinuationToken = encodeContinuationToken(entries[limit-1].Name)
		}
		result.Buckets.Bucket = entries
	}
	return writeXML(r, "ListAllMyBucketsResult", result)
}

// listReadableBuckets returns fewer than minCount buckets only at the end of the listing.
func (r *request) listReadableBuckets(prefix, after string, minCount int) (entries []bucketEntry, err error) {
	for truncated := true; truncated && len(entries) < minCount; {
		var buckets []bucket.Info
		if buckets, truncated, err = r.buckets.ListBuckets(r.ctx, prefix, after, codec.MaxPageEntries); err != nil {
			return nil, err
		}
		for _, bucket := range buckets {
			after = bucket.Name
			if r.authorize(access.Permission{Request: policy.Request{Action: policy.ListAllMyBuckets, Bucket: bucket.Name}, Coverage: access.SomeKey}) == nil {
				entries = append(entries, bucketEntry{bucket.Name, s3xml.FormatTime(bucket.Created), r.options.Region})
			}
		}
	}
	return entries, nil
}

func (r *request) createBucket() error {
	var document createBucketDocument
	if err := readXML(r, &document); err != nil && !errors.Is(err, errEmptyDocument) {
		return err
	}
	if len(document.Unsupported) > 0 {
		return apierror.NewUnsupported("the bucket configuration element %s", document.Unsupported[0].XMLName.Local)
	}
	tags, err := document.Tags.convertToPairs()
	if err == nil && len(tags) > 0 {
		err = r.authorizeAction(policy.PutBucketTagging, r.bucket, "")
	}
	if err != nil {
		return err
	}
	hasLock, err := r.authorizeLockOfNewBucket()
	if err != nil {
		return err
	}
	r.setHeader("Location", "/"+r.bucket)
	if hasLock {
		return r.writeEmpty(http.StatusOK, r.buckets.CreateBucketWithLock(r.ctx, r.bucket, tags...))
	}
	return r.writeEmpty(http.StatusOK, r.buckets.CreateBucket(r.ctx, r.bucket, tags...))
}

func (r *request) headBucket() error {
	r.setHeader("X-Amz-Bucket-Region", r.options.Region)
	return r.writeEmpty(http.StatusOK, r.checkResourceExists())
}

func (r *request) deleteBucket() error {
	if err := r.buckets.DeleteBucket(r.ctx, r.bucket); err != nil {
		return err
	}
	r.options.Configurations.AnnounceChange(r.ctx, r.bucket)
	r.uploads.CleanUpBucket(r.ctx, r.bucket)
	return r.writeEmpty(http.StatusNoContent, nil)
}

func (r *request) getBucketLocation() error {
	location := r.options.Region
	if location == sigv4.DefaultRegion {
		location = ""
	}
	return writeFixedXML(r, "LocationConstraint", location)
}

// writeFixedXML answers with a document that is the same for every existing resource.
func writeFixedXML[Document any](r *request, rootName string, document Document) error {
	if err := r.checkResourceExists(); err != nil {
		return err
	}
	return writeXML(r, rootName, document)
}

// checkResourceExists looks up the object or bucket that the request names.
func (r *request) checkResourceExists() (err error) {
	if r.key != "" {
		_, err = r.statVersion()
	} else {
		_, err = r.buckets.GetBucket(r.ctx, r.bucket)
	}
	return err
}
