package sts_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/apierror"
	"skerry/internal/api/sts"
)

const validForm = "Action=AssumeRole&Version=2011-06-15&RoleArn=arn:aws:iam::000000000000:role/job&RoleSessionName=run-1"

func TestInvalidParametersAreRefusedByName(t *testing.T) {
	replace := func(old, new string) string { return strings.Replace(validForm, old, new, 1) }
	for form, expected := range map[string]string{
		"":                                                 "InvalidAction: Action",
		"Action=GetSessionToken":                           `InvalidAction: Action is "GetSessionToken"`,
		validForm + "&%":                                   "MalformedQueryString: ",
		validForm + "&RoleSessionName=two":                 "ValidationError: parameter RoleSessionName has 2 values",
		validForm + "&DurationSeconds=899":                 "ValidationError: DurationSeconds",
		validForm + "&DurationSeconds=43201":               "ValidationError: DurationSeconds",
		validForm + "&DurationSeconds=1h":                  "ValidationError: DurationSeconds",
		validForm + "&Policy=":                             "ValidationError: Policy is empty",
		validForm + "&WebIdentityToken=a":                  `ValidationError: parameter "WebIdentityToken"`,
		validForm + "&PolicyArns.member.1.arn=a":           `ValidationError: parameter "PolicyArns.member.1.arn"`,
		replace("2011", "2010"):                            "ValidationError: Version",
		replace("000:", "001:"):                            "ValidationError: RoleArn",
		replace("run-1", "a/b"):                            "ValidationError: RoleSessionName",
		replace("&RoleSessionName=run-1", ""):              "ValidationError: RoleSessionName",
		replace("AssumeRole", "AssumeRoleWithWebIdentity"): "ValidationError: WebIdentityToken is missing",
	} {
		_, err := sts.ParseRequest("", form)
		require.Error(t, err, form)
		failure := apierror.ClassifyError(err)
		require.True(t, strings.HasPrefix(failure.Code+": "+failure.Message, expected), "form=%q: %+v, expected %s", form, failure, expected)
	}
}

func FuzzParseRequest(f *testing.F) {
	f.Add("", validForm+"&DurationSeconds=900&Policy={}")
	f.Add(validForm, "")
	f.Add("Action=GetCallerIdentity", "")
	f.Fuzz(func(t *testing.T, query, body string) {
		request, err := sts.ParseRequest(query, body)
		// These fields reach the audit log also after an error.
		require.Regexp(t, `^[\w+=,.@-]{0,64}/[\w+=,.@-]{0,64}$`, request.RoleName+"/"+request.SessionName)
		if err != nil {
			require.Equal(t, http.StatusBadRequest, apierror.ClassifyError(err).Status)
			require.Less(t, len(err.Error()), 2000)
			return
		}
		form, err := url.ParseQuery(body + "&" + query)
		require.NoError(t, err)
		require.Equal(t, []string{request.Action}, form["Action"])
		require.Equal(t, form.Get("RoleSessionName"), request.SessionName)
	})
}
