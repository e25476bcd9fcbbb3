package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
)

const (
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
)

type encryptionDocument struct {
	XMLName xml.Name         `xml:"ServerSideEncryptionConfiguration"`
	Rules   []encryptionRule `xml:"Rule"`
}

type encryptionRule struct {
	Algorithm string `xml:"ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
}

// confirmEncryption accepts and reports SSE-S3 only if no disk can store an object in plaintext.
func (r *request) confirmEncryption() error {
	requested := r.header.Get(encryptionHeader)
	switch {
	case requested != "" && requested != encryptionAlgorithm:
		return newUnsupportedError("server-side encryption with %q", requested)
	case requested != "" && !r.options.IsEncrypted:
		return newUnsupportedError("server-side encryption in a cluster without require_encryption")
	case r.options.IsEncrypted && r.key != "":
		r.setHeader(encryptionHeader, encryptionAlgorithm)
	}
	return nil
}

func (r *request) getBucketEncryption() error {
	if !r.options.IsEncrypted {
		return cmp.Or(r.checkResourceExists(),
			newError(http.StatusNotFound, "ServerSideEncryptionConfigurationNotFoundError", "the bucket has no encryption configuration"))
	}
	return writeFixedXML(r, "ServerSideEncryptionConfiguration", encryptionDocument{Rules: []encryptionRule{{Algorithm: encryptionAlgorithm}}})
}
