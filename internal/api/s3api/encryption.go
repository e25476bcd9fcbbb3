package s3api

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3xml"
	"skerry/internal/base/strictxml"
)

const (
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"

	maxEncryptionDocumentBytes = 16 << 10
)

// EncryptionState tells whether every disk of the cluster is encrypted.
type EncryptionState interface {
	// IsEncrypted does no I/O, and returns false while that is unknown.
	IsEncrypted() bool
	// CheckEncryption may query other servers, and fails while that is unknown.
	CheckEncryption(ctx context.Context) (isEncrypted bool, err error)
}

type encryptionDocument struct {
	XMLName xml.Name         `xml:"ServerSideEncryptionConfiguration"`
	Rules   []encryptionRule `xml:"Rule"`
}

type encryptionRule struct {
	Algorithm string `xml:"ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
	// Terraform sends these options of SSE-KMS with their zero values.
	KMSKeyID         *string `xml:"ApplyServerSideEncryptionByDefault>KMSMasterKeyID"`
	BucketKeyEnabled bool
}

func (r *request) checkClusterEncryption() (isEncrypted bool, err error) {
	if r.options.Encryption == nil {
		return false, nil
	}
	if isEncrypted, err = r.options.Encryption.CheckEncryption(r.ctx); err != nil {
		return false, apierror.New(http.StatusServiceUnavailable, "ServiceUnavailable", "not every server has confirmed require_encryption yet")
	}
	return isEncrypted, nil
}

// checkEncryptionAlgorithm accepts SSE-S3 only if no disk can store an object in plaintext.
func (r *request) checkEncryptionAlgorithm(algorithm string) error {
	if algorithm != encryptionAlgorithm {
		return apierror.NewUnsupported("server-side encryption with %q", algorithm)
	}
	if isEncrypted, err := r.checkClusterEncryption(); isEncrypted || err != nil {
		return err
	}
	return apierror.NewUnsupported("server-side encryption while a server lacks require_encryption or holds plaintext")
}

// confirmEncryption checks the requested encryption of an object, and reports the actual one.
func (r *request) confirmEncryption() error {
	requested := r.header.Get(encryptionHeader)
	if requested != "" {
		if err := r.checkEncryptionAlgorithm(requested); err != nil {
			return err
		}
	}
	if r.key != "" && (requested != "" || r.options.Encryption != nil && r.options.Encryption.IsEncrypted()) {
		r.setHeader(encryptionHeader, encryptionAlgorithm)
	}
	return nil
}

// putBucketEncryption stores nothing, because it accepts only what getBucketEncryption returns.
func (r *request) putBucketEncryption() error {
	if err := r.checkEncryptionAlgorithm(encryptionAlgorithm); err != nil {
		return err // No document is acceptable.
	}
	data, err := r.readBoundedXML(maxEncryptionDocumentBytes)
	if err != nil {
		return err
	}
	var document encryptionDocument
	err = strictxml.Unmarshal(data, &document)
	switch {
	case err != nil:
		return err
	case len(document.Rules) != 1:
		return fmt.Errorf("%w: %d rules, expected 1", s3xml.ErrMalformed, len(document.Rules))
	}
	rule := document.Rules[0]
	if rule.BucketKeyEnabled || rule.KMSKeyID != nil && *rule.KMSKeyID != "" {
		return apierror.NewUnsupported("a KMS key or bucket key")
	}
	return r.writeEmpty(http.StatusOK, cmp.Or(r.checkResourceExists(), r.checkEncryptionAlgorithm(rule.Algorithm)))
}

// deleteBucketEncryption restores the default, as in S3. That is the only configuration.
func (r *request) deleteBucketEncryption() error {
	return r.writeEmpty(http.StatusNoContent, r.checkResourceExists())
}

func (r *request) getBucketEncryption() error {
	if isEncrypted, err := r.checkClusterEncryption(); !isEncrypted {
		return cmp.Or(r.checkResourceExists(), err,
			apierror.New(http.StatusNotFound, "ServerSideEncryptionConfigurationNotFoundError", "the bucket has no encryption configuration"))
	}
	return writeFixedXML(r, "ServerSideEncryptionConfiguration", encryptionDocument{Rules: []encryptionRule{{Algorithm: encryptionAlgorithm}}})
}
