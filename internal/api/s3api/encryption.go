package s3api

import (
	"cmp"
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

// checkEncryptionAlgorithm accepts SSE-S3 only if no disk can store an object in plaintext.
func (r *request) checkEncryptionAlgorithm(algorithm string) error {
	switch {
	case algorithm != encryptionAlgorithm:
		return apierror.NewUnsupported("server-side encryption with %q", algorithm)
	case !r.options.IsEncrypted:
		return apierror.NewUnsupported("server-side encryption in a cluster without require_encryption")
	default:
		return nil
	}
}

// confirmEncryption checks the requested encryption of an object, and reports the actual one.
func (r *request) confirmEncryption() error {
	if r.options.IsEncrypted && r.key != "" {
		r.setHeader(encryptionHeader, encryptionAlgorithm)
	}
	if requested := r.header.Get(encryptionHeader); requested != "" {
		return r.checkEncryptionAlgorithm(requested)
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
	if !r.options.IsEncrypted {
		return cmp.Or(r.checkResourceExists(),
			apierror.New(http.StatusNotFound, "ServerSideEncryptionConfigurationNotFoundError", "the bucket has no encryption configuration"))
	}
	return writeFixedXML(r, "ServerSideEncryptionConfiguration", encryptionDocument{Rules: []encryptionRule{{Algorithm: encryptionAlgorithm}}})
}
