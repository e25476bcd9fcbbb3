package s3api

import (
	"io"
	"net/http"

	"skerry/internal/api/sts"
)

// webIdentityOwner has the share of the queues for all tokens that are not verified yet.
const webIdentityOwner = "web identities"

// queryOperations describe the requests of STS by their action, which is in a form instead of the URL. It is never modified.
var queryOperations = map[string]*operation{
	"":                            {name: "QueryAPI", isQuery: true},
	sts.AssumeRole:                {name: sts.AssumeRole, isQuery: true},
	sts.AssumeRoleWithWebIdentity: {name: sts.AssumeRoleWithWebIdentity, isQuery: true},
	sts.GetCallerIdentity:         {name: sts.GetCallerIdentity, isQuery: true},
}

// serveSTS answers POST /.
func (r *request) serveSTS() error {
	r.operation = queryOperations[""]
	form, err := r.readForm()
	if err != nil {
		return err
	}
	call, err := sts.ParseRequest(r.http.URL.RawQuery, string(form))
	r.operation = queryOperations[call.Action]
	if call.RoleName != "" {
		r.audit.assumption = &assumptionDetails{roleName: call.RoleName, sessionName: call.SessionName}
	}
	if err != nil {
		return err
	}
	service := sts.Service{Keys: r.options.Keys, Issuers: r.options.Issuers}
	sender, err := r.authenticateSender(service, &call, form)
	if err != nil {
		return err
	}
	result, err := service.Execute(r.ctx, &call, sender)
	if err != nil {
		return err
	}
	encoded, err := result.Encode(call.Action, r.id)
	if err != nil {
		return err
	}
	if result.Credentials != nil {
		r.audit.assumption.createdKey = result.Credentials.AccessKeyID
	}
	r.setHeader("Cache-Control", "no-store")
	return r.writeEncodedXML(http.StatusOK, encoded)
}

// readForm precedes the authentication, because the signature covers the hash of the form and no header declares it.
func (r *request) readForm() ([]byte, error) {
	if r.http.ContentLength > sts.MaxFormBytes {
		return nil, &http.MaxBytesError{Limit: sts.MaxFormBytes}
	}
	if r.connection != nil {
		defer r.connection.BeginClientWait()()
	}
	return io.ReadAll(http.MaxBytesReader(r.writer, io.NopCloser(&r.body), sts.MaxFormBytes))
}

// authenticateSender also admits the request.
func (r *request) authenticateSender(service sts.Service, call *sts.Request, form []byte) (sender sts.Sender, err error) {
	owner := webIdentityOwner
	if call.IsSigned() {
		r.authorization, err = r.verifier.VerifyForm(r.http, form, r.lookUpSecret)
		if err := r.finishAuthentication(err); err != nil {
			return sender, err
		}
		owner = r.caller.GetOwnerID()
	}
	r.ctx = r.options.Admission.WithAccessKey(r.ctx, owner)
	if err := r.activateConnection(r.ctx); err != nil {
		return sender, err
	}
	if r.ctx, err = r.ticket.AdmitRequest(r.ctx); err != nil {
		return sender, err
	}
	r.readConditions()
	sender = sts.Sender{Caller: r.caller, Context: r.conditions}
	if !call.IsSigned() {
		sender.WebIdentity, err = service.VerifyIdentity(r.ctx, call)
		r.audit.assumption.identity, r.audit.isAuthenticated = sender.WebIdentity, err == nil
	}
	return sender, err
}
