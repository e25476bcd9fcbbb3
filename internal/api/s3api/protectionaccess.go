package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"skerry/internal/api/s3header"
	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/s3error"
)

func newLockConditions(protection protocol.Protection, requestTime time.Time) *policy.ObjectLock {
	return &policy.ObjectLock{
		Mode: s3header.FormatRetentionMode(protection.Mode), RetainUntil: protection.GetEndTime(), RequestTime: requestTime,
		LegalHold: s3header.FormatLegalHold(protection.LegalHold),
	}
}

// describeProtection returns the parameters of an audit entry.
func describeProtection(protection protocol.Protection) string {
	var fields []string
	if retention := formatRetention(protection.Retention); retention.Mode != "" {
		fields = append(fields, "mode="+retention.Mode, "retain-until="+retention.RetainUntilDate)
	}
	if protection.LegalHold != protocol.NoLegalHold {
		fields = append(fields, "legal-hold="+s3header.FormatLegalHold(protection.LegalHold))
	}
	return cmp.Or(strings.Join(fields, " "), "mode=NONE")
}

// readProtectionHeaders precedes the authorization, whose conditions may depend on them.
func (r *request) readProtectionHeaders() (err error) {
	r.conditions.InheritsObjectLock = r.operation.subresource == "uploadId" && r.operation.actions[0] == policy.PutObject
	if !r.operation.headers[s3header.RetentionModeHeader] {
		return nil
	}
	if r.protection, err = s3header.ParseProtection(r.header); err == nil && r.protection != (protocol.Protection{}) {
		r.conditions.ObjectLock, r.audit.parameters = newLockConditions(r.protection, r.options.Keys.GetTime()), describeProtection(r.protection)
	}
	return err
}

// authorizeProtectionHeaders follows readProtectionHeaders. A completion only repeats the headers of its upload.
func (r *request) authorizeProtectionHeaders() (err error) {
	if r.conditions.InheritsObjectLock {
		return nil
	}
	if r.protection.Mode != protocol.NoRetention {
		err = r.authorizeAction(policy.PutObjectRetention, r.bucket, r.key)
	}
	if err == nil && r.protection.LegalHold != protocol.NoLegalHold {
		err = r.authorizeAction(policy.PutObjectLegalHold, r.bucket, r.key)
	}
	return cmp.Or(err, r.checkRetainUntilDate(r.protection.Retention))
}

func (r *request) checkRetainUntilDate(retention protocol.Retention) error {
	if retention.Mode != protocol.NoRetention && r.options.Keys.HasExpired(retention.GetEndTime()) {
		return fmt.Errorf("%w: the retain-until date is not in the future", s3error.ErrInvalidArgument)
	}
	return nil
}

// deriveConditions returns a copy, because a revocation may read r.conditions at any time.
func (r *request) deriveConditions(protection protocol.Protection, requestTime time.Time) *policy.Context {
	conditions := r.conditions
	conditions.ObjectLock, conditions.InheritsObjectLock = newLockConditions(protection, requestTime), false
	return &conditions
}

// authorizeCompletion checks the conditions on object lock against what the upload's creation has asked for at initiated.
func (r *request) authorizeCompletion(stored protocol.Protection, initiated time.Time) error {
	if r.protection != (protocol.Protection{}) && r.protection != stored {
		return fmt.Errorf("%w: the object lock headers of the upload's creation and of its completion differ", s3error.ErrInvalidRequest)
	}
	return r.authorize(access.Permission{Request: policy.Request{Action: policy.PutObject, Bucket: r.bucket, Key: r.key, Context: r.deriveConditions(stored, initiated)}})
}

// authorizeProtectionChange follows the parsing of the body, and returns the conditions that protection has set.
func (r *request) authorizeProtectionChange(action policy.Action, protection protocol.Protection) (*policy.Context, error) {
	r.audit.parameters = describeProtection(protection)
	conditions := r.deriveConditions(protection, r.options.Keys.GetTime())
	return conditions, r.authorize(access.Permission{
		Request: policy.Request{Action: action, Bucket: r.bucket, Key: r.key, Context: conditions}, OverridesObjectLock: protection.LegalHold == protocol.LegalHoldOff,
	})
}

// governanceBypass is the decision about x-amz-bypass-governance-retention for one key. Programs that
// empty a bucket send that header with every request, so a denial matters only if a version is locked.
type governanceBypass struct {
	isGranted bool
	denial    error
}

func (r *request) authorizeBypass(key string, conditions *policy.Context) (governanceBypass, error) {
	if isRequested, err := s3header.ParseBoolean(r.header, s3header.BypassHeader); !isRequested {
		return governanceBypass{}, err
	}
	err := r.authorize(access.Permission{
		Request: policy.Request{Action: policy.BypassGovernanceRetention, Bucket: r.bucket, Key: key, Context: conditions}, OverridesObjectLock: true,
	})
	if errors.Is(err, access.ErrDenied) {
		return governanceBypass{denial: err}, nil
	}
	r.audit.bypassesGovernance = r.audit.bypassesGovernance || err == nil
	return governanceBypass{isGranted: err == nil}, err
}

// authorizeRemovalBypass sets entry.BypassesGovernance.
func (r *request) authorizeRemovalBypass(entry *object.DeleteEntry) (bypass governanceBypass, err error) {
	if entry.VersionID != "" {
		bypass, err = r.authorizeBypass(entry.Key, &r.conditions)
	}
	entry.BypassesGovernance = bypass.isGranted
	return bypass, err
}

// explainRefusal adds the denial of b to the error of a locked version.
func (b governanceBypass) explainRefusal(err error) error {
	if b.denial != nil && errors.Is(err, s3error.ErrObjectLocked) {
		return fmt.Errorf("%w, and %v", err, b.denial)
	}
	return err
}
