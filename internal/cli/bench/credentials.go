package bench

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"

	"skerry/internal/api/sigv4"
	"skerry/internal/object/access/policy"
)

const (
	benchRoleName = "skerry-bench"
	// One in credentialCheckInterval credentials is used, so that the rate is mostly that of STS.
	credentialCheckInterval = 100
)

type assumeRoleResponse struct {
	XMLName     xml.Name `xml:"AssumeRoleResponse"`
	Credentials struct {
		AccessKeyID                   string `xml:"AccessKeyId"`
		SecretAccessKey, SessionToken string
	} `xml:"AssumeRoleResult>Credentials"`
}

// assumeRole asks for a credential that may read only a prefix of its own.
func assumeRole(c *client) error {
	sessionName := fmt.Sprintf("%016x", c.random.Uint64())
	prefix := c.options.Prefix + "/" + sessionName + "/"
	form := url.Values{
		"Action": {"AssumeRole"}, "Version": {"2011-06-15"}, "RoleArn": {policy.FormatRoleARN(benchRoleName)}, "RoleSessionName": {sessionName},
		"Policy": {fmt.Sprintf(`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":["s3:GetObject"],"Resource":[%q]}]}`,
			"arn:aws:s3:::"+c.options.Bucket+"/"+prefix+"*")},
	}
	response, err := fetchDocumentWithRetries[assumeRoleResponse](c, &request{
		method: http.MethodPost, isForm: true, signer: c.formSigner, body: [][]byte{[]byte(form.Encode())},
		headerName: "Content-Type", headerValue: "application/x-www-form-urlencoded",
	})
	issued := response.Credentials
	switch {
	case err != nil:
		return err
	case issued.AccessKeyID == "" || issued.SecretAccessKey == "" || issued.SessionToken == "":
		return newWrongAnswer("the credentials of session %s are incomplete", sessionName)
	case c.random.IntN(credentialCheckInterval) != 0:
		return nil
	}
	signer := sigv4.NewSigner(issued.AccessKeyID, issued.SecretAccessKey, c.options.Region).WithSessionToken(issued.SessionToken)
	if err := expectHeadStatus(c, signer, prefix+"absent", http.StatusNotFound); err != nil {
		return err
	}
	return expectHeadStatus(c, signer, c.options.Prefix+"/absent", http.StatusForbidden)
}

func expectHeadStatus(c *client, signer *sigv4.Signer, key string, expected int) error {
	return c.sendWithRetries(&request{method: http.MethodHead, key: key, signer: signer}, func(response *http.Response, _ []byte) error {
		if response.StatusCode != expected && response.StatusCode < http.StatusInternalServerError {
			return newWrongAnswer("a temporary credential got status %d, expected %d", response.StatusCode, expected)
		}
		return checkStatus(response, expected)
	})
}
