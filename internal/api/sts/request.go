package sts

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"skerry/internal/api/apierror"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
)

// The actions.
const (
	AssumeRole                = "AssumeRole"
	AssumeRoleWithWebIdentity = "AssumeRoleWithWebIdentity"
	GetCallerIdentity         = "GetCallerIdentity"
)

// MaxFormBytes holds a web identity token and a percent-encoded session policy of their maximum sizes.
const MaxFormBytes = 64 << 10

// The limits of Amazon STS.
const (
	apiVersion          = "2011-06-15"
	minDuration         = 15 * time.Minute
	maxPolicyBytes      = 2048
	maxExternalIDLength = 1224
)

var (
	sessionNamePattern = regexp.MustCompile(`^[\w+=,.@-]{2,64}$`)

	// actionParameters omits Action and Version. Any other parameter is refused, because it may be a restriction.
	actionParameters = map[string][]string{
		AssumeRole:                {"RoleArn", "RoleSessionName", "DurationSeconds", "Policy", "ExternalId"},
		AssumeRoleWithWebIdentity: {"RoleArn", "RoleSessionName", "DurationSeconds", "Policy", "WebIdentityToken"},
		GetCallerIdentity:         {},
	}
)

// Request has the validated parameters of one call.
type Request struct {
	// Action is empty if ParseRequest does not know it.
	Action                string
	RoleName, SessionName string

	duration         time.Duration // 0 for the default
	policyDocument   string
	externalID       string
	webIdentityToken string
}

// IsSigned reports whether the action needs an access key.
func (r *Request) IsSigned() bool { return r.Action != AssumeRoleWithWebIdentity }

func newValidationError(format string, arguments ...any) error {
	return apierror.New(http.StatusBadRequest, "ValidationError", format, arguments...)
}

// ParseRequest takes the parameters from the query string and the body, because clients differ in which they use.
func ParseRequest(query, body string) (Request, error) {
	form, err := url.ParseQuery(query + "&" + body)
	if err != nil {
		return Request{}, apierror.New(http.StatusBadRequest, "MalformedQueryString", "the parameters are no URL-encoded form")
	}
	accepted, isKnown := actionParameters[form.Get("Action")]
	if !isKnown {
		return Request{}, apierror.New(http.StatusBadRequest, "InvalidAction", "Action is %.64q, expected %s, %s or %s of STS",
			form.Get("Action"), AssumeRole, AssumeRoleWithWebIdentity, GetCallerIdentity)
	}
	r := Request{Action: form.Get("Action")}
	for name, values := range form {
		switch {
		case name != "Action" && name != "Version" && !slices.Contains(accepted, name):
			return r, newValidationError("parameter %.64q of %s is not supported", name, r.Action)
		case len(values) > 1:
			return r, newValidationError("parameter %s has %d values, expected 1", name, len(values))
		case name == "Version" && values[0] != apiVersion:
			return r, newValidationError("Version is %.64q, expected %s", values[0], apiVersion)
		}
	}
	if r.Action == GetCallerIdentity {
		return r, nil
	}
	err = r.parseRoleParameters(form)
	return r, err
}

func (r *Request) parseRoleParameters(form url.Values) error {
	roleName, isValid := policy.ParseRoleARN(form.Get("RoleArn"))
	if !isValid || len(roleName) > access.MaxRoleNameLength {
		return newValidationError("RoleArn is %.128q, expected %s", form.Get("RoleArn"), policy.FormatRoleARN("NAME"))
	}
	sessionName := form.Get("RoleSessionName")
	if !sessionNamePattern.MatchString(sessionName) {
		return newValidationError("RoleSessionName is %.128q, expected 2 to 64 letters, digits or characters of _+=,.@-", sessionName)
	}
	r.RoleName, r.SessionName = roleName, sessionName
	if form.Has("DurationSeconds") {
		seconds, err := strconv.ParseInt(form.Get("DurationSeconds"), 10, 32)
		if r.duration = time.Duration(seconds) * time.Second; err != nil || r.duration < minDuration || r.duration > access.MaxSessionDuration {
			return newValidationError("DurationSeconds is %.64q, expected %.0f to %.0f",
				form.Get("DurationSeconds"), minDuration.Seconds(), access.MaxSessionDuration.Seconds())
		}
	}
	// A token file may end with a line break.
	r.policyDocument, r.externalID, r.webIdentityToken = form.Get("Policy"), form.Get("ExternalId"), strings.TrimSpace(form.Get("WebIdentityToken"))
	switch {
	case form.Has("Policy") && r.policyDocument == "":
		return newValidationError("Policy is empty; omit it for all permissions of the role")
	case len(r.externalID) > maxExternalIDLength:
		return newValidationError("ExternalId has %d characters, maximum %d", len(r.externalID), maxExternalIDLength)
	case !r.IsSigned() && r.webIdentityToken == "":
		return newValidationError("WebIdentityToken is missing")
	}
	return nil
}

// parsePolicy returns nil if the request has no session policy.
func (r *Request) parsePolicy() (*policy.Policy, error) {
	if r.policyDocument == "" {
		return nil, nil
	}
	parsed, err := policy.Parse([]byte(r.policyDocument))
	if err != nil {
		return nil, apierror.New(http.StatusBadRequest, "MalformedPolicyDocument", "%.512v", err)
	}
	if size := len(parsed.Document()); size > maxPolicyBytes {
		return nil, apierror.New(http.StatusBadRequest, "PackedPolicyTooLarge", "the session policy has %d bytes without white space, maximum %d", size, maxPolicyBytes)
	}
	return parsed, nil
}
