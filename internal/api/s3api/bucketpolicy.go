package s3api

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3xml"
	"skerry/internal/format/recordname"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/bucket"
)

const (
	// maxPolicyBodyBytes leaves room for the white space that policy.MaxBucketPolicyBytes excludes.
	maxPolicyBodyBytes = 6 * policy.MaxBucketPolicyBytes
	// selfAccessHeader asks S3 to accept a policy that locks out its author. Skerry always does: the root key can replace it.
	selfAccessHeader = "X-Amz-Confirm-Remove-Self-Bucket-Access"
)

var errNoBucketPolicy = apierror.New(http.StatusNotFound, "NoSuchBucketPolicy", "the bucket has no policy")

type publicAccessBlockDocument struct {
	XMLName xml.Name `xml:"PublicAccessBlockConfiguration"`
	policy.PublicAccessBlock
	Unsupported *s3xml.TextElement `xml:",any"`
}

// readBucketAccess bypasses the cache, so that a client reads back what it has written.
func (r *request) readBucketAccess() (*policy.BucketAccess, error) {
	encoded, err := r.buckets.GetBucketConfiguration(r.ctx, r.bucket, recordname.KindAccess)
	if err != nil {
		return nil, err
	}
	return policy.DecodeBucketAccess(encoded)
}

// updateBucketAccess changes the policy and the block in one record, so that concurrent requests cannot evade the block.
func (r *request) updateBucketAccess(status int, update func(*policy.BucketAccess) error) error {
	err := r.buckets.UpdateAccess(r.ctx, r.bucket, func(encoded []byte) ([]byte, error) {
		current, err := policy.DecodeBucketAccess(encoded)
		if err != nil {
			return nil, err
		}
		next := current.Clone()
		if err := update(next); err != nil {
			return nil, err
		}
		return next.Encode(), nil
	}, func() { r.options.Configurations.AnnounceChange(r.ctx, r.bucket) })
	if errors.Is(err, bucket.ErrPartlyCopied) {
		err = apierror.New(http.StatusServiceUnavailable, "ServiceUnavailable", "%v", err)
	}
	return r.writeEmpty(status, err)
}

func (r *request) getBucketPolicy() error {
	current, err := r.readBucketAccess()
	if err != nil {
		return err
	}
	document := current.GetPolicy().Document()
	if document == nil {
		return errNoBucketPolicy
	}
	r.setHeader("Content-Type", "application/json")
	r.setHeader("Content-Length", strconv.Itoa(len(document)))
	r.bodyStatus = http.StatusOK
	_, err = r.Write(document)
	return err
}

func (r *request) getBucketPolicyStatus() error {
	current, err := r.readBucketAccess()
	if err != nil {
		return err
	}
	if current.GetPolicy() == nil {
		return errNoBucketPolicy
	}
	return writeXML(r, "PolicyStatus", struct{ IsPublic bool }{current.Policy.IsPublic()})
}

func (r *request) putBucketPolicy() error {
	document, err := r.readBoundedBody(maxPolicyBodyBytes)
	if err != nil {
		return err
	}
	parsed, err := policy.ParseBucketPolicy(r.bucket, document)
	if err != nil {
		return apierror.New(http.StatusBadRequest, "MalformedPolicy", "%v", err)
	}
	if err := r.checkPrincipalsExist(parsed); err != nil {
		return err
	}
	return r.updateBucketAccess(http.StatusNoContent, func(next *policy.BucketAccess) error {
		if block, _ := next.GetBlock(); block.BlockPublicPolicy && parsed.IsPublic() {
			return newDenial("the policy is public, and the bucket's public access block has BlockPublicPolicy; "+
				"to publish the bucket, first run: aws s3api delete-public-access-block --bucket %s", r.bucket)
		}
		next.Policy = parsed
		return nil
	})
}

// checkPrincipalsExist refuses a mistyped name, with which a Deny would protect nothing.
func (r *request) checkPrincipalsExist(parsed *policy.Policy) error {
	for _, principal := range parsed.ListPrincipals() {
		if principal.KeyID == "" {
			continue
		}
		if _, err := r.options.Keys.LookupKey(r.ctx, principal.KeyID); errors.Is(err, access.ErrUnknownKey) {
			return apierror.New(http.StatusBadRequest, "MalformedPolicy", "invalid principal in policy: %s does not exist", principal.FormatARN())
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *request) deleteBucketPolicy() error {
	return r.updateBucketAccess(http.StatusNoContent, func(next *policy.BucketAccess) error {
		next.Policy = nil
		return nil
	})
}

func (r *request) getPublicAccessBlock() error {
	current, err := r.readBucketAccess()
	if err != nil {
		return err
	}
	block, exists := current.GetBlock()
	if !exists {
		return apierror.New(http.StatusNotFound, "NoSuchPublicAccessBlockConfiguration", "the bucket has no public access block")
	}
	return writeXML(r, "PublicAccessBlockConfiguration", block)
}

func (r *request) putPublicAccessBlock() error {
	var document publicAccessBlockDocument
	if err := readXML(r, &document); err != nil {
		return err
	}
	// A mistyped flag would be false.
	if err := refuseElement(document.Unsupported); err != nil {
		return err
	}
	return r.updateBucketAccess(http.StatusOK, func(next *policy.BucketAccess) error {
		next.Block = &document.PublicAccessBlock
		return nil
	})
}

func (r *request) deletePublicAccessBlock() error {
	return r.updateBucketAccess(http.StatusNoContent, func(next *policy.BucketAccess) error {
		next.Block = nil
		return nil
	})
}
