package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/base/strictxml"
	"skerry/internal/kv/protocol"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
)

const (
	objectLockEnabledHeader = "X-Amz-Bucket-Object-Lock-Enabled"
	// lockTokenHeader was once needed for an existing bucket. Amazon S3 now ignores it.
	lockTokenHeader = "X-Amz-Bucket-Object-Lock-Token"

	maxLockDocumentBytes = 4 << 10
	maxRetentionYears    = protocol.MaxDefaultRetentionDays / 365
)

type objectLockDocument struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Rule              *objectLockRule
}

type objectLockRule struct {
	DefaultRetention struct {
		Mode        string
		Days, Years *int
	}
}

func (r *request) getObjectLockConfiguration() error {
	lock, err := r.buckets.GetObjectLock(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	if !lock.IsEnabled {
		return apierror.New(http.StatusNotFound, "ObjectLockConfigurationNotFoundError", "the bucket has no object lock configuration")
	}
	document := objectLockDocument{ObjectLockEnabled: statusEnabled}
	if lock.DefaultMode != protocol.NoRetention {
		document.Rule = &objectLockRule{}
		retention := &document.Rule.DefaultRetention
		if retention.Mode = s3header.FormatRetentionMode(lock.DefaultMode); lock.DefaultYears > 0 {
			retention.Years = &lock.DefaultYears
		} else {
			retention.Days = &lock.DefaultDays
		}
	}
	return writeXML(r, "ObjectLockConfiguration", document)
}

func (r *request) putObjectLockConfiguration() error {
	var document objectLockDocument
	if err := cmp.Or(r.authorizeLockConfiguration(), readLockDocument(r, &document)); err != nil {
		return err
	}
	if document.ObjectLockEnabled != statusEnabled {
		return fmt.Errorf("%w: ObjectLockEnabled is %.40q, expected %s; object lock cannot be disabled", s3xml.ErrMalformed, document.ObjectLockEnabled, statusEnabled)
	}
	lock, err := document.Rule.parse()
	if err != nil {
		return err
	}
	r.audit.parameters = describeObjectLock(lock)
	return r.writeEmpty(http.StatusOK, r.buckets.SetObjectLock(r.ctx, r.bucket, lock))
}

// authorizeLockConfiguration keeps a worker's key from ending a default retention, and from filling a bucket that nobody can empty.
func (r *request) authorizeLockConfiguration() error {
	return r.authorize(access.Permission{Request: policy.Request{Action: policy.PutBucketObjectLockConfiguration, Bucket: r.bucket}, OverridesObjectLock: true})
}

// authorizeLockOfNewBucket reports whether CreateBucket enables object lock.
func (r *request) authorizeLockOfNewBucket() (hasLock bool, err error) {
	if hasLock, err = s3header.ParseBoolean(r.header, objectLockEnabledHeader); !hasLock {
		return false, err
	}
	r.audit.parameters = describeObjectLock(protocol.ObjectLock{IsEnabled: true})
	return true, cmp.Or(r.authorizeLockConfiguration(), r.authorizeAction(policy.PutBucketVersioning, r.bucket, ""))
}

func readLockDocument[Document any](r *request, document *Document) error {
	data, err := r.readBoundedXML(maxLockDocumentBytes)
	if err != nil {
		return err
	}
	return strictxml.Unmarshal(data, document)
}

// parse accepts a nil receiver, which is a lock without a default retention.
func (rule *objectLockRule) parse() (lock protocol.ObjectLock, err error) {
	if lock.IsEnabled = true; rule == nil {
		return lock, nil
	}
	retention := rule.DefaultRetention
	if lock.DefaultMode, err = s3header.ParseRetentionMode(retention.Mode); err != nil {
		return lock, fmt.Errorf("%w: %v", s3xml.ErrMalformed, err)
	}
	switch days, years := retention.Days, retention.Years; {
	case (days == nil) == (years == nil):
		return lock, fmt.Errorf("%w: DefaultRetention needs either Days or Years", s3xml.ErrMalformed)
	case days != nil && *days >= 1 && *days <= protocol.MaxDefaultRetentionDays:
		lock.DefaultDays = *days
	case years != nil && *years >= 1 && *years <= maxRetentionYears:
		lock.DefaultYears = *years
	default:
		return lock, apierror.New(http.StatusBadRequest, "InvalidRetentionPeriod",
			"the default retention has a period of %d, expected 1 to %d Days or 1 to %d Years", *cmp.Or(days, years), protocol.MaxDefaultRetentionDays, maxRetentionYears)
	}
	return lock, nil
}

// describeObjectLock returns the parameters of an audit entry.
func describeObjectLock(lock protocol.ObjectLock) string {
	switch {
	case lock.DefaultMode == protocol.NoRetention:
		return "object-lock=Enabled"
	case lock.DefaultYears > 0:
		return fmt.Sprintf("object-lock=Enabled mode=%s years=%d", s3header.FormatRetentionMode(lock.DefaultMode), lock.DefaultYears)
	}
	return fmt.Sprintf("object-lock=Enabled mode=%s days=%d", s3header.FormatRetentionMode(lock.DefaultMode), lock.DefaultDays)
}
