package sts

import (
	"encoding/xml"
	"errors"
	"net/http"
	"time"

	"skerry/internal/api/apierror"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/access/webidentity"
)

// Namespace is that of the XML responses. minio-go requires it.
const Namespace = "https://sts.amazonaws.com/doc/" + apiVersion + "/"

// Result has the elements of the results of all actions.
type Result struct {
	XMLName xml.Name

	Credentials                 *credentials `xml:",omitempty"`
	AssumedRoleUser             *roleUser    `xml:",omitempty"`
	SubjectFromWebIdentityToken string       `xml:",omitempty"`
	Audience                    string       `xml:",omitempty"`
	Provider                    string       `xml:",omitempty"`

	ARN     string `xml:"Arn,omitempty"`
	UserID  string `xml:"UserId,omitempty"`
	Account string `xml:",omitempty"`
}

type credentials struct {
	AccessKeyID     string `xml:"AccessKeyId"`
	SecretAccessKey string
	SessionToken    string
	Expiration      time.Time
}

type roleUser struct {
	ARN string `xml:"Arn"`
	ID  string `xml:"AssumedRoleId"`
}

func describeCaller(caller access.Caller) *Result {
	result := &Result{ARN: caller.GetPrincipal().FormatARN(), UserID: caller.GetOwnerID(), Account: policy.AccountID}
	if caller.Session != nil {
		result.UserID += ":" + caller.Session.Name
	}
	return result
}

func describeCredentials(issued *access.Credentials) *Result {
	user := describeCaller(access.Caller{Session: issued.Session})
	return &Result{
		Credentials: &credentials{
			AccessKeyID: issued.AccessKeyID, SecretAccessKey: string(issued.Secret), SessionToken: issued.Token, Expiration: issued.Expires.UTC(),
		},
		AssumedRoleUser: &roleUser{ARN: user.ARN, ID: user.UserID},
	}
}

// Encode returns the response to action.
func (r *Result) Encode(action, requestID string) ([]byte, error) {
	r.XMLName.Local = action + "Result"
	return xml.Marshal(struct {
		XMLName   xml.Name
		Result    *Result
		RequestID string `xml:"ResponseMetadata>RequestId"`
	}{XMLName: xml.Name{Space: Namespace, Local: action + "Response"}, Result: r, RequestID: requestID})
}

// errorCodes has the errors whose code in STS differs from that in S3. It is never modified.
var errorCodes = [...]struct {
	cause  error
	status int
	code   string
}{
	{sigv4.ErrAnonymous, http.StatusForbidden, "MissingAuthenticationToken"},
	{sigv4.ErrMalformedHeader, http.StatusBadRequest, "IncompleteSignature"},
	{access.ErrUnknownKey, http.StatusForbidden, "InvalidClientTokenId"},
	{access.ErrInvalidToken, http.StatusForbidden, "InvalidClientTokenId"},
	{access.ErrExpiredToken, http.StatusForbidden, "ExpiredToken"},
	{access.ErrInvalidRole, http.StatusForbidden, "AccessDenied"},
	{webidentity.ErrInvalidToken, http.StatusBadRequest, "InvalidIdentityToken"},
	{webidentity.ErrExpiredToken, http.StatusBadRequest, "ExpiredTokenException"},
	{webidentity.ErrIssuerUnavailable, http.StatusBadRequest, "IDPCommunicationError"}, // The SDKs retry it.
}

// TranslateError gives err the code that the clients of STS expect.
func TranslateError(err error) error {
	for _, entry := range &errorCodes {
		if errors.Is(err, entry.cause) {
			return apierror.New(entry.status, entry.code, "%v", err)
		}
	}
	return err
}
