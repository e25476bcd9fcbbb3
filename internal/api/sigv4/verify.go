package sigv4

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	maxClockSkew       = 15 * time.Minute
	maxPresignLifetime = 7 * 24 * time.Hour
	maxRegionLength    = 64
)

// Errors of Verify and of the OpenPayload reader. Their messages contain no secrets.
var (
	ErrAnonymous         = errors.New("the request is not signed")
	ErrUnsupportedScheme = errors.New("the authorization mechanism is not supported; use " + algorithm)
	ErrMalformedHeader   = errors.New("malformed Authorization header")
	ErrMalformedQuery    = errors.New("malformed query parameters")
	ErrMissingDate       = errors.New("authentication requires a valid Date or x-amz-date header")
	ErrClockSkew         = errors.New("the request time differs from the server time by more than 15 minutes")
	ErrExpired           = errors.New("the presigned request has expired or is not yet valid")
	ErrUnsignedHeader    = errors.New("the request has a header that is not signed")
	ErrSignatureMismatch = errors.New("the signature does not match; check the secret key and the signing method")
	ErrInvalidHash       = errors.New("x-amz-content-sha256 must be a SHA-256 hash, " + UnsignedPayload + " or a supported STREAMING value")
	ErrHashMismatch      = errors.New("the body does not match x-amz-content-sha256")
	ErrMalformedChunk    = errors.New("malformed aws-chunked body")
)

// Verifier authenticates incoming requests. The zero value is ready and safe for concurrent use.
type Verifier struct{ keys keyCache }

// Authorization is the result of verifying a request's headers or URL. The
// body is authenticated only when it is read through OpenPayload.
type Authorization struct {
	// SignedAt is the time of a signature in the header. It is zero for a presigned URL.
	SignedAt time.Time
	// ExpiresAt ends the validity of a presigned URL. It is zero for a signature in the header.
	ExpiresAt time.Time
	// IsVersion2 marks a signature that covers neither the body nor most query parameters; see IsSignedInVersion2.
	IsVersion2 bool

	signedHeaders string
	payloadHash   string
	timestamp     string
	key           *signingKey
	seed          signature // starts the chain of chunk signatures
}

// IsHeaderSigned reports whether a Version 4 signature covers the header name.
func (a *Authorization) IsHeaderSigned(name string) bool { return isListed(a.signedHeaders, name) }

// claim holds the unverified authentication fields of a request.
type claim struct {
	accessKey, scope, signedHeaders, signature, timestamp, payloadHash string
	signedAt, expiresAt                                                time.Time
	scopeSuffix                                                        string // names the expected service
}

// Verify checks the signature of r, made for any region. hostBucket is the
// bucket named by a virtual-host Host header, otherwise "". An error of
// getSecret is returned unchanged. The x-amz-* query parameters
// are copied into r.Header, because S3 treats them as headers.
func (v *Verifier) Verify(r *http.Request, hostBucket string, getSecret func(accessKey string) (string, error)) (Authorization, error) {
	return v.verifyClaim(r, hostBucket, claim{scopeSuffix: s3ScopeSuffix}, getSecret)
}

// VerifyForm is Verify for a request to STS, whose whole body is form. Only a signature in the header covers that.
func (v *Verifier) VerifyForm(r *http.Request, form []byte, getSecret func(accessKey string) (string, error)) (Authorization, error) {
	if r.Header.Get("Authorization") == "" {
		return Authorization{}, ErrAnonymous
	}
	return v.verifyClaim(r, "", claim{scopeSuffix: stsScopeSuffix, payloadHash: HashPayload(form)}, getSecret)
}

// verifyClaim fills in the fields that claimed lacks.
func (v *Verifier) verifyClaim(r *http.Request, hostBucket string, claimed claim, getSecret func(string) (string, error)) (Authorization, error) {
	var (
		query url.Values
		err   error
	)
	if r.URL.RawQuery != "" {
		if query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
			return Authorization{}, fmt.Errorf("%w: %w", ErrMalformedQuery, err)
		}
	}
	header := r.Header.Get("Authorization")
	switch {
	case header != "" && hasSignatureParameter(query):
		err = fmt.Errorf("%w: the request has both an Authorization header and signature parameters", ErrMalformedQuery)
	case header != "":
		err = claimed.parseHeader(header, r.Header)
	case query.Has("X-Amz-Algorithm"):
		err = claimed.parseQuery(query)
		query.Del("X-Amz-Signature")
	case query.Has("AWSAccessKeyId"):
		return verifyVersion2(r, query, hostBucket, getSecret)
	default:
		err = ErrAnonymous
	}
	if err != nil {
		return Authorization{}, err
	}
	if err := checkSignedHeaders(r.Header, claimed.signedHeaders); err != nil {
		return Authorization{}, err
	}
	secret, err := getSecret(claimed.accessKey)
	if err != nil {
		return Authorization{}, err
	}
	key := v.keys.getKey(keyID{secret, claimed.scope})
	canonical := canonicalRequest{request: r, query: query, signedHeaders: claimed.signedHeaders, payloadHash: claimed.payloadHash}
	// Clients such as curl sign the path as they send it, which need not be its canonical encoding.
	// Clients also differ in the blanks that they collapse.
	for form := range 2 * (unicodeSpaces + 1) {
		canonical.useRawPath, canonical.blanks = form%2 == 1, form/2
		digest := canonical.computeDigest()
		if expected := key.signDigest(algorithm, claimed.timestamp, digest[:]); expected.matches(claimed.signature) {
			if err := copyParametersToHeader(query, r.Header); err != nil {
				return Authorization{}, err
			}
			if header == "" {
				claimed.payloadHash = cmp.Or(r.Header.Get(payloadHashHeader), UnsignedPayload)
			}
			return Authorization{
				SignedAt: claimed.signedAt, ExpiresAt: claimed.expiresAt,
				signedHeaders: claimed.signedHeaders, payloadHash: claimed.payloadHash, timestamp: claimed.timestamp, key: key, seed: expected,
			}, nil
		}
	}
	return Authorization{}, ErrSignatureMismatch
}

func (c *claim) parseHeader(authorization string, header http.Header) error {
	fields, found := strings.CutPrefix(authorization, algorithm+" ")
	if !found {
		return ErrUnsupportedScheme
	}
	var credential string
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			c.signedHeaders = value
		case "Signature":
			c.signature = value
		}
	}
	c.timestamp = cmp.Or(header.Get(dateHeader), header.Get("Date"))
	signedAt, err := time.Parse(timestampFormat, c.timestamp)
	if err != nil {
		if signedAt, err = time.Parse(time.RFC1123Z, strings.Replace(c.timestamp, "GMT", "+0000", 1)); err != nil {
			return ErrMissingDate
		}
		c.timestamp = signedAt.UTC().Format(timestampFormat)
	}
	if time.Since(signedAt).Abs() > maxClockSkew {
		return ErrClockSkew
	}
	c.signedAt = signedAt
	c.payloadHash = cmp.Or(c.payloadHash, header.Get(payloadHashHeader), EmptyPayloadHash)
	return c.parseCredential(credential, ErrMalformedHeader)
}

func (c *claim) parseQuery(query url.Values) error {
	if query.Get("X-Amz-Algorithm") != algorithm {
		return ErrUnsupportedScheme
	}
	c.signedHeaders = query.Get("X-Amz-SignedHeaders")
	c.signature = query.Get("X-Amz-Signature")
	c.timestamp = query.Get(dateHeader)
	c.payloadHash = cmp.Or(query.Get(payloadHashHeader), UnsignedPayload)
	signedAt, err := time.Parse(timestampFormat, c.timestamp)
	if err != nil {
		return fmt.Errorf("%w: X-Amz-Date must have the format YYYYMMDDTHHMMSSZ", ErrMalformedQuery)
	}
	seconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
	lifetime := time.Duration(seconds) * time.Second
	if err != nil || lifetime > maxPresignLifetime {
		return fmt.Errorf("%w: X-Amz-Expires must be between 0 and 604800 seconds", ErrMalformedQuery)
	}
	if age := time.Since(signedAt); age > lifetime || age < -maxClockSkew {
		return ErrExpired
	}
	c.expiresAt = signedAt.Add(lifetime)
	return c.parseCredential(query.Get("X-Amz-Credential"), ErrMalformedQuery)
}

// parseCredential completes the claim. Its errors wrap category.
func (c *claim) parseCredential(credential string, category error) error {
	c.accessKey, c.scope, _ = strings.Cut(credential, "/")
	dateAndRegion, hasSuffix := strings.CutSuffix(c.scope, c.scopeSuffix)
	date, region, hasRegion := strings.Cut(dateAndRegion, "/")
	switch {
	case c.signedHeaders == "" || c.signature == "":
		return fmt.Errorf("%w: SignedHeaders and Signature are required", category)
	case !hasSuffix || !hasRegion || len(region) > maxRegionLength || strings.Contains(region, "/"):
		return fmt.Errorf("%w: Credential must have the format ACCESS_KEY/DATE/REGION%s", category, c.scopeSuffix)
	case date != c.timestamp[:dateLength]:
		return fmt.Errorf("%w: the Credential date differs from the request date %s", category, c.timestamp)
	}
	return nil
}

// checkSignedHeaders requires the signature to cover the host and the x-amz-*
// headers. Otherwise x-amz-copy-source could turn a presigned upload into a copy.
func checkSignedHeaders(header http.Header, signedHeaders string) error {
	if !isListed(signedHeaders, "host") {
		return fmt.Errorf("%w: host", ErrUnsignedHeader)
	}
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-") && name != payloadHashHeader && !isListed(signedHeaders, name) {
			return fmt.Errorf("%w: %s", ErrUnsignedHeader, strings.ToLower(name))
		}
	}
	return nil
}

func isListed(signedHeaders, name string) bool {
	for signed := range strings.SplitSeq(signedHeaders, ";") {
		if strings.EqualFold(signed, name) {
			return true
		}
	}
	return false
}

// IsSignatureParameter reports whether a query parameter is part of the signature of a presigned URL.
func IsSignatureParameter(name string) bool {
	switch name {
	case "X-Amz-Algorithm", "X-Amz-Credential", dateHeader, "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature",
		"AWSAccessKeyId", "Expires", "Signature":
		return true
	}
	return false
}

func hasSignatureParameter(query url.Values) bool {
	for name := range query {
		if IsSignatureParameter(name) {
			return true
		}
	}
	return false
}

func copyParametersToHeader(query url.Values, header http.Header) error {
	for parameter, values := range query {
		name := http.CanonicalHeaderKey(parameter)
		hasPrefix := strings.HasPrefix(strings.ToLower(parameter), "x-amz-")
		switch {
		case !hasPrefix || IsSignatureParameter(parameter):
		case !httpguts.ValidHeaderFieldName(name):
			return fmt.Errorf("%w: %q is not a valid header name", ErrMalformedQuery, parameter)
		case header[name] != nil && !slices.Equal(header[name], values):
			return fmt.Errorf("%w: %s differs from the header of the same name", ErrMalformedQuery, parameter)
		default:
			header[name] = values
		}
	}
	return nil
}

// FindClaimedKey returns the access key that r names, even if Verify refuses r before it looks the key up.
func FindClaimedKey(r *http.Request) (accessKey string, isPresigned bool) {
	header := r.Header.Get("Authorization")
	_, credential, _ := strings.Cut(header, "Credential=")
	if header == "" {
		query := r.URL.Query()
		credential = cmp.Or(query.Get("X-Amz-Credential"), query.Get("AWSAccessKeyId"))
	}
	accessKey, _, _ = strings.Cut(credential, "/")
	return accessKey, header == "" && accessKey != ""
}

// FindSessionToken returns the token of a temporary credential, or "". The signature covers it in the header and in the query.
func FindSessionToken(header http.Header, query url.Values) string {
	// boto3 writes the name in lower case in a Version 2 URL.
	return cmp.Or(header.Get(TokenHeader), query.Get(TokenHeader), query.Get("x-amz-security-token"))
}
