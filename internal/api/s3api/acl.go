package s3api

import (
	"encoding/xml"
	"fmt"
	"net/http"

	"skerry/internal/api/apierror"
	"skerry/internal/object/s3error"
)

// One owner has full control of everything. Access keys, not ACLs, decide who may do what.
const (
	ownerName       = "skerry"
	fullControl     = "FULL_CONTROL"
	cannedACLHeader = "X-Amz-Acl"
)

type owner struct{ ID, DisplayName string }

func newOwner() *owner { return &owner{ownerName, ownerName} }

type grantee struct {
	Namespace string `xml:"xmlns:xsi,attr"`
	Type      string `xml:"xsi:type,attr"`
	owner
}

type grant struct {
	Grantee    grantee
	Permission string
}

type aclDocument struct {
	XMLName xml.Name `xml:"AccessControlPolicy"`
	Owner   *owner
	Grants  []grant `xml:"AccessControlList>Grant"`
}

func (r *request) getACL() error {
	ownerGrant := grant{grantee{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", *newOwner()}, fullControl}
	return writeFixedXML(r, "AccessControlPolicy", aclDocument{Owner: newOwner(), Grants: []grant{ownerGrant}})
}

// putACL accepts a canned ACL, or the policy that getACL returns. Neither changes anything.
func (r *request) putACL() error {
	if r.header.Get(cannedACLHeader) == "" {
		var document aclDocument
		if err := readXML(r, &document); err != nil {
			return err
		}
		if grants := document.Grants; len(grants) != 1 || grants[0].Grantee.ID != ownerName || grants[0].Permission != fullControl {
			return apierror.NewUnsupported("an ACL other than the owner's %s", fullControl)
		}
	} else if err := r.checkEmptyBody(); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK, r.checkResourceExists())
}

func checkCannedACL(name string) error {
	switch name {
	case "", "private", "public-read", "public-read-write", "authenticated-read", "aws-exec-read",
		"bucket-owner-read", "bucket-owner-full-control", "log-delivery-write":
		return nil
	}
	return fmt.Errorf("%w: x-amz-acl %q is not a canned ACL", s3error.ErrInvalidArgument, name)
}
