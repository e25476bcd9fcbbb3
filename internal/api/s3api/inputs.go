package s3api

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/s3error"
)

const storageClassHeader = "X-Amz-Storage-Class"

// inputs names the parts of a request that an operation honours. Apart from the headers of ignored.go, a request with any
// other is refused: to ignore a condition, a range or a checksum would change data against the client's intent.
type inputs struct {
	headers map[string]bool // by the result of getHeaderFamily
	// refusedHeaders must not be ignored here, although other operations ignore them.
	refusedHeaders map[string]bool
	parameters     map[string]bool
	hasBody        bool
}

// commonHeaders describe the signature, the payload or the client, and apply to every operation.
var commonHeaders = newNameSet("X-Amz-Date", "X-Amz-Content-Sha256", sigv4.TokenHeader, "Content-Md5", decodedLengthHeader,
	"X-Amz-User-Agent",          // JavaScript SDK
	"X-Amz-Api-Version",         // C++ SDK
	"X-Amz-Te",                  // Java SDK: offers a response encoding, which the server may decline
	s3header.SDKAlgorithmHeader, // the AWS Common Runtime repeats it in the requests of an upload that have no data
	"X-Amz-Request-Payer",       // consents to charges, of which there are none
)

func newNameSet(names ...string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func acceptHeaders(names ...string) inputs { return inputs{headers: newNameSet(names...)} }

func refuseHeaders(names ...string) inputs { return inputs{refusedHeaders: newNameSet(names...)} }

func acceptParameters(names ...string) inputs { return inputs{parameters: newNameSet(names...)} }

func mergeInputs(groups ...inputs) inputs {
	merged := inputs{headers: newNameSet(), refusedHeaders: newNameSet(), parameters: newNameSet()}
	for _, group := range groups {
		maps.Copy(merged.headers, group.headers)
		maps.Copy(merged.refusedHeaders, group.refusedHeaders)
		maps.Copy(merged.parameters, group.parameters)
		merged.hasBody = merged.hasBody || group.hasBody
	}
	return merged
}

// checkInputs refuses the headers and query parameters that op would ignore. It must follow
// authentication, which turns x-amz-* parameters into headers, and removeIgnoredHeaders.
func (op *operation) checkInputs(header http.Header, query url.Values, isVersion2 bool) error {
	if isVersion2 && !op.acceptsVersion2() {
		return fmt.Errorf(`%w: Signature Version 2 does not sign the parameters of %s; in boto3, set Config(signature_version="s3v4")`,
			sigv4.ErrUnsupportedScheme, op.name)
	}
	for name, values := range header {
		if !isS3Header(name) {
			continue
		}
		if err := op.checkHeader(name, values); err != nil {
			return err
		}
	}
	for name, values := range query {
		if err := op.checkParameter(name, values, header); err != nil {
			return err
		}
	}
	return nil
}

// acceptsVersion2 is false if the holder of a Version 2 URL could select other data by changing or
// removing a parameter of op, such as the prefix of a listing, or could turn an upload into another change by adding one.
func (op *operation) acceptsVersion2() bool {
	if op.subresource != "" && !op.isRead() && !sigv4.IsSignedInVersion2(op.subresource) {
		return false
	}
	for name := range op.parameters {
		selectsPageOfSignedUpload := name == "max-parts" || name == "part-number-marker"
		if !sigv4.IsSignedInVersion2(name) && !selectsPageOfSignedUpload {
			return false
		}
	}
	return true
}

// formatVary returns the Vary header of an operation's responses. HTTP caches already know
// the effect of Range and of the conditions. Any bucket may get CORS rules while a response is cached.
func (i inputs) formatVary() string {
	names := slices.Sorted(maps.Keys(i.headers))
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "X-Amz-") })
	return strings.Join(slices.Insert(names, 0, "Origin"), ", ")
}

// isS3Header reports whether a header asks for a behaviour of the operation. The others describe
// the message or its route, and proxies add them freely.
func isS3Header(name string) bool {
	switch name {
	case "Range", "Content-Range", "Content-Md5", "Content-Digest", "Repr-Digest", "Digest":
		return true
	}
	return strings.HasPrefix(name, "X-Amz-") || strings.HasPrefix(name, "If-")
}

func (op *operation) checkHeader(name string, values []string) error {
	if strings.HasPrefix(name, s3header.UserMetadataPrefix) {
		return nil
	}
	if !commonHeaders[name] && !op.headers[name] {
		return apierror.NewUnsupported("header %s in %s", strings.ToLower(name), op.name)
	}
	isList := strings.HasSuffix(name, "-Match") || name == objectAttributesHeader
	if !isList && hasDifferentValues(values) {
		return fmt.Errorf("%w: header %s has several values", s3error.ErrInvalidArgument, strings.ToLower(name))
	}
	for _, value := range values {
		if err := checkHeaderValue(name, value); err != nil {
			return err
		}
	}
	return nil
}

func hasDifferentValues(values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool { return value != values[0] })
}

// checkHeaderValue refuses empty values, and validates the headers that no operation parses.
func checkHeaderValue(name, value string) error {
	if value == "" {
		switch name {
		case cannedACLHeader, storageClassHeader, sigv4.TokenHeader, s3header.TaggingHeader, "Range":
			return nil // clients send these for an unset option, and the default is what they mean
		case "Content-Md5":
			return apierror.New(http.StatusBadRequest, "InvalidDigest", "Content-MD5 is empty")
		}
		return fmt.Errorf("%w: header %s is empty", s3error.ErrInvalidArgument, strings.ToLower(name))
	}
	isSupported := true
	switch name {
	case cannedACLHeader:
		return checkCannedACL(value)
	case copySourceHeader + "-If-Modified-Since", copySourceHeader + "-If-Unmodified-Since":
		if _, err := http.ParseTime(value); err != nil {
			return fmt.Errorf("%w: %s %q is not an HTTP date", s3error.ErrInvalidArgument, strings.ToLower(name), value)
		}
	case storageClassHeader:
		isSupported = value == standardStorageClass
	case s3header.ChecksumModeHeader:
		isSupported = strings.EqualFold(value, "ENABLED")
	}
	if !isSupported {
		return apierror.NewUnsupported("%s %q", strings.ToLower(name), value)
	}
	return nil
}

func (op *operation) checkParameter(name string, values []string, header http.Header) error {
	switch {
	case hasDifferentValues(values):
		return fmt.Errorf("%w: parameter %s has several values", s3error.ErrInvalidArgument, name)
	case isHeaderParameter(name) && header.Get(name) != values[0]:
		return fmt.Errorf("%w: parameter %s requires a header with the same value", s3error.ErrInvalidArgument, name)
	case name == op.subresource && name != "", isCommonParameter(name):
		return nil
	case !op.parameters[name]:
		return fmt.Errorf("%w: %s has no parameter %q", s3error.ErrInvalidArgument, op.name, name)
	case name == versionIDParameter:
		return s3header.CheckVersionID(values[0])
	default:
		return nil
	}
}

// isCommonParameter reports whether a query parameter applies to every operation. An x-amz-*
// parameter is checked as a header. S3 reserves the other x-* names for labels in access logs.
func isCommonParameter(name string) bool {
	return strings.HasPrefix(name, "x-") || strings.HasPrefix(name, "X-") || sigv4.IsSignatureParameter(name) || isHeaderParameter(name)
}

// isHeaderParameter reports whether boto3 repeats the signed header of this name in a Version 2 URL.
func isHeaderParameter(name string) bool { return name == "content-type" || name == "content-md5" }
