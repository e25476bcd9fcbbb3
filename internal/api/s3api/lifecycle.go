package s3api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"skerry/internal/object/access"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/object/codec"
	"skerry/internal/object/lifecycle"
	"skerry/internal/object/s3error"
)

// The minimum size concerns transitions, which no rule has. Terraform waits until it reads back what it has sent.
const (
	minimumSizeHeader  = "X-Amz-Transition-Default-Minimum-Object-Size"
	defaultMinimumSize = "all_storage_classes_128K"
	varyingMinimumSize = "varies_by_storage_class"
	// varyingMinimumSizeMarker ends a stored document that has that setting. XML parsers skip it.
	varyingMinimumSizeMarker = "<?minimum-size " + varyingMinimumSize + "?>"
)

// authorLookupTimeout bounds how long an unreadable key table delays an advisory header.
const authorLookupTimeout = 100 * time.Millisecond

func (r *request) getLifecycleRules() error {
	data, err := r.buckets.GetBucketConfiguration(r.ctx, r.bucket, lifecycleConfiguration.kind)
	if err != nil {
		return err
	}
	if bytes.HasSuffix(data, []byte(varyingMinimumSizeMarker)) {
		r.setHeader(minimumSizeHeader, varyingMinimumSize)
	} else {
		r.setHeader(minimumSizeHeader, defaultMinimumSize)
	}
	return lifecycleConfiguration.writeDocument(r, data)
}

func (r *request) putLifecycleRules() error {
	data, rules, err := lifecycleConfiguration.readRequest(r)
	if err != nil {
		return err
	}
	if err := r.authorizeLifecycleRules(rules); err != nil {
		return err
	}
	if err := r.buckets.RequireVersionSupport(); err != nil && rules.HasVersionElements() {
		return err
	}
	if authorID := r.options.Keys.GetAuthorID(r.caller); authorID != "" {
		data = lifecycle.AppendAuthor(data, authorID)
	}
	switch minimumSize := r.header.Get(minimumSizeHeader); minimumSize {
	case "", defaultMinimumSize:
	case varyingMinimumSize:
		data = append(data, varyingMinimumSizeMarker...)
	default:
		return fmt.Errorf("%w: %s is %q, expected %s or %s", s3error.ErrInvalidArgument, minimumSizeHeader, minimumSize, defaultMinimumSize, varyingMinimumSize)
	}
	return r.writeEmpty(http.StatusOK, lifecycleConfiguration.storeDocument(r, data))
}

func (r *request) deleteLifecycleRules() error {
	return r.writeEmpty(http.StatusNoContent, lifecycleConfiguration.storeDocument(r, nil))
}

// setExpirationHeader announces the deletion of the request's object.
func (r *request) setExpirationHeader(info *codec.Info) {
	configuration := r.options.Configurations.GetAdvisoryConfiguration(r.ctx, r.bucket)
	if configuration.Lifecycle == nil {
		return
	}
	if expiry := configuration.Lifecycle.FindObjectExpiry(lifecycle.NewObject(r.key, info)); expiry.IsScheduled() && !r.areRulesStopped(configuration) {
		r.setHeader("X-Amz-Expiration", `expiry-date="`+formatHTTPTime(expiry.Time)+`", rule-id="`+url.PathEscape(expiry.RuleID)+`"`)
	}
}

// setAbortHeaders announces the abort of the request's multipart upload.
func (r *request) setAbortHeaders(initiated time.Time) {
	configuration := r.options.Configurations.GetAdvisoryConfiguration(r.ctx, r.bucket)
	if configuration.Lifecycle == nil {
		return
	}
	if expiry := configuration.Lifecycle.FindUploadExpiry(r.key, initiated); expiry.IsScheduled() && !r.areRulesStopped(configuration) {
		r.setHeader("X-Amz-Abort-Date", formatHTTPTime(expiry.Time))
		r.setHeader("X-Amz-Abort-Rule-Id", url.PathEscape(expiry.RuleID))
	}
}

// areRulesStopped reports whether the author of the lifecycle rules has lost its key or its permissions.
func (r *request) areRulesStopped(configuration bucketconfig.Configuration) bool {
	if configuration.LifecycleAuthor == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(r.ctx, authorLookupTimeout)
	defer cancel()
	author, err := r.options.Keys.FindAuthor(ctx, configuration.LifecycleAuthor)
	if err != nil {
		return errors.Is(err, access.ErrUnknownKey)
	}
	current, _, err := r.options.Configurations.GetAccess(ctx, r.bucket)
	return err == nil && author.AuthorizeStoredRules(r.bucket, configuration.Lifecycle, current) != nil
}
