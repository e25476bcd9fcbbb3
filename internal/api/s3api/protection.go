package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/kv/protocol"
	"skerry/internal/object"
	"skerry/internal/object/access/policy"
)

// This file has the retention and the legal hold of a version. protectionaccess.go authorizes them.

type retentionDocument struct {
	XMLName xml.Name `xml:"Retention"`
	// Both are empty in a request that removes the retention.
	Mode, RetainUntilDate string
}

type legalHoldDocument struct {
	XMLName xml.Name `xml:"LegalHold"`
	Status  string
}

func formatRetention(retention protocol.Retention) retentionDocument {
	if retention.Mode == protocol.NoRetention {
		return retentionDocument{}
	}
	return retentionDocument{Mode: s3header.FormatRetentionMode(retention.Mode), RetainUntilDate: retention.GetEndTime().Format(s3xml.TimeFormat)}
}

func newProtectionAbsence(name string) error {
	return apierror.New(http.StatusNotFound, "NoSuchObjectLockConfiguration", "the version has no %s", name)
}

// loadProtection fails in a bucket without object lock.
func (r *request) loadProtection() (protocol.Protection, error) {
	info, err := r.statVersion()
	if err == nil && info.Protection == (protocol.Protection{}) {
		err = r.buckets.RequireObjectLock(r.ctx, r.bucket, r.key)
	}
	return info.Protection, err
}

func (r *request) getRetention() error {
	protection, err := r.loadProtection()
	if err != nil {
		return err
	}
	if protection.Mode == protocol.NoRetention {
		return newProtectionAbsence("retention")
	}
	return writeXML(r, "Retention", formatRetention(protection.Retention))
}

func (r *request) getLegalHold() error {
	protection, err := r.loadProtection()
	if err != nil {
		return err
	}
	if protection.LegalHold == protocol.NoLegalHold {
		return newProtectionAbsence("legal hold")
	}
	return writeXML(r, "LegalHold", legalHoldDocument{Status: s3header.FormatLegalHold(protection.LegalHold)})
}

func (r *request) putRetention() error {
	var document retentionDocument
	if err := readLockDocument(r, &document); err != nil {
		return err
	}
	retention, err := s3header.ParseRetention(document.Mode, document.RetainUntilDate)
	if err != nil {
		return fmt.Errorf("%w: %v", s3xml.ErrMalformed, err)
	}
	protection := protocol.Protection{Retention: retention}
	conditions, err := r.authorizeProtectionChange(policy.PutObjectRetention, protection)
	if err := cmp.Or(err, r.checkRetainUntilDate(retention)); err != nil {
		return err
	}
	bypass, err := r.authorizeBypass(r.key, conditions)
	if err != nil {
		return err
	}
	return bypass.explainRefusal(r.changeProtection(object.ProtectionRequest{Protection: protection, BypassesGovernance: bypass.isGranted}))
}

func (r *request) putLegalHold() error {
	var document legalHoldDocument
	if err := readLockDocument(r, &document); err != nil {
		return err
	}
	hold, err := s3header.ParseLegalHold(document.Status)
	if err != nil {
		return fmt.Errorf("%w: %v", s3xml.ErrMalformed, err)
	}
	protection := protocol.Protection{LegalHold: hold}
	if _, err := r.authorizeProtectionChange(policy.PutObjectLegalHold, protection); err != nil {
		return err
	}
	return r.changeProtection(object.ProtectionRequest{Protection: protection})
}

func (r *request) changeProtection(change object.ProtectionRequest) error {
	change.Bucket, change.Key, change.VersionID = r.bucket, r.key, r.versionID
	info, err := r.objects.ChangeProtection(r.ctx, change)
	r.reportVersion(&info)
	return r.writeEmpty(http.StatusOK, err)
}

// setProtectionHeaders omits what the caller could not read with GetObjectRetention or GetObjectLegalHold.
func (r *request) setProtectionHeaders(protection protocol.Protection) {
	if protection.Mode != protocol.NoRetention && r.authorizeAction(policy.GetObjectRetention, r.bucket, r.key) == nil {
		retention := formatRetention(protection.Retention)
		r.setHeader(s3header.RetentionModeHeader, retention.Mode)
		r.setHeader(s3header.RetainUntilHeader, retention.RetainUntilDate)
	}
	if protection.LegalHold != protocol.NoLegalHold && r.authorizeAction(policy.GetObjectLegalHold, r.bucket, r.key) == nil {
		r.setHeader(s3header.LegalHoldHeader, s3header.FormatLegalHold(protection.LegalHold))
	}
}
