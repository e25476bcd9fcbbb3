package sigv4

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Signer signs outgoing requests with one access key. It is safe for concurrent use.
type Signer struct {
	accessKey, secretKey, region string
	sessionToken, scopeSuffix    string
	keys                         keyCache
}

// NewSigner returns a Signer for the S3 service in region.
func NewSigner(accessKey, secretKey, region string) *Signer {
	return &Signer{accessKey: accessKey, secretKey: secretKey, region: region, scopeSuffix: s3ScopeSuffix}
}

// WithSessionToken returns a Signer for the temporary credential that has the keys of s and token.
func (s *Signer) WithSessionToken(token string) *Signer {
	return &Signer{accessKey: s.accessKey, secretKey: s.secretKey, region: s.region, sessionToken: token, scopeSuffix: s.scopeSuffix}
}

// ForSTS returns a Signer with the credential of s for the Security Token Service.
func (s *Signer) ForSTS() *Signer {
	signer := s.WithSessionToken(s.sessionToken)
	signer.scopeSuffix = stsScopeSuffix
	return signer
}

// Sign sets the Authorization header of r. The signature covers the method,
// URL, host and x-amz-* headers, so those must be final. payloadHash is
// HashPayload(body), EmptyPayloadHash or UnsignedPayload.
func (s *Signer) Sign(r *http.Request, payloadHash string) { s.SignAt(r, payloadHash, time.Now()) }

// SignAt is Sign for a client whose clock shows now.
func (s *Signer) SignAt(r *http.Request, payloadHash string, now time.Time) {
	timestamp, key := s.getKeyAt(now)
	r.Header[dateHeader] = []string{timestamp}
	r.Header[payloadHashHeader] = []string{payloadHash}
	if s.sessionToken != "" {
		r.Header[TokenHeader] = []string{s.sessionToken}
	}
	canonical := newCanonicalRequest(r, payloadHash)
	digest := canonical.computeDigest()
	result := key.signDigest(algorithm, timestamp, digest[:])
	r.Header["Authorization"] = []string{algorithm + " Credential=" + s.accessKey + "/" + key.scope +
		", SignedHeaders=" + canonical.signedHeaders + ", Signature=" + string(result[:])}
}

// Presign adds a signature that is valid for lifetime to the query of r.URL.
func (s *Signer) Presign(r *http.Request, lifetime time.Duration) {
	timestamp, key := s.getKeyAt(time.Now())
	canonical := newCanonicalRequest(r, UnsignedPayload)
	query := canonical.query
	query.Set("X-Amz-Algorithm", algorithm)
	query.Set("X-Amz-Credential", s.accessKey+"/"+key.scope)
	query.Set(dateHeader, timestamp)
	query.Set("X-Amz-Expires", strconv.Itoa(int(lifetime/time.Second)))
	if s.sessionToken != "" {
		query.Set(TokenHeader, s.sessionToken)
	}
	query.Set("X-Amz-SignedHeaders", canonical.signedHeaders)
	digest := canonical.computeDigest()
	result := key.signDigest(algorithm, timestamp, digest[:])
	query.Set("X-Amz-Signature", string(result[:]))
	r.URL.RawQuery = string(appendCanonicalQuery(nil, query))
}

func (s *Signer) getKeyAt(now time.Time) (timestamp string, key *signingKey) {
	timestamp = now.UTC().Format(timestampFormat)
	return timestamp, s.keys.getKey(keyID{s.secretKey, timestamp[:dateLength] + "/" + s.region + s.scopeSuffix})
}

func newCanonicalRequest(r *http.Request, payloadHash string) canonicalRequest {
	names := append([]string{"host"}, listAmzHeaders(r.Header)...)
	return canonicalRequest{request: r, query: r.URL.Query(), signedHeaders: strings.Join(names, ";"), payloadHash: payloadHash}
}
