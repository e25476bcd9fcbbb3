package s3api

import (
	"fmt"
	"maps"
	"net/http"
	"strings"

	"skerry/internal/api/apierror"
	"skerry/internal/object/access"
	"skerry/internal/object/s3error"
)

type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// route selects an operation.
type route struct {
	method      string
	kind        resourceKind
	subresource string // the query parameter that names the operation
	isCopy      bool
}

type operation struct {
	name        string
	subresource string
	role        access.Role
	vary        string // the Vary header; empty if responses are not cacheable
	serve       func(*request) error
	inputs
}

// router is the table of operations. It is read-only after buildRouter.
type router struct {
	operations map[route]*operation
	// parameters has the query parameters of all operations. Any other name selects an operation.
	parameters map[string]bool
}

func newRouter() *router {
	return &router{operations: make(map[route]*operation), parameters: newNameSet()}
}

func (r *router) addOperation(selector route, name string, serve func(*request) error, accepted ...inputs) {
	op := &operation{name: name, subresource: selector.subresource, role: access.ReadWrite, serve: serve, inputs: mergeInputs(accepted...)}
	if selector.method == http.MethodGet || selector.method == http.MethodHead {
		op.role = access.ReadOnly
		op.vary = op.formatVary()
	}
	r.operations[selector] = op
	maps.Copy(r.parameters, op.parameters)
}

// findOperation refuses unknown query parameters: ignoring one could turn
// PUT ?retention into an overwrite, or DELETE ?policy into DeleteBucket.
func (r *request) findOperation() (*operation, error) {
	selected := route{method: r.http.Method, isCopy: r.header[copySourceHeader] != nil}
	switch {
	case r.bucket == "" && r.key != "":
		return nil, fmt.Errorf("%w: the name is empty", s3error.ErrInvalidBucketName)
	case r.key != "":
		selected.kind = objectResource
	case r.bucket != "":
		selected.kind = bucketResource
	}
	for name := range r.query {
		switch {
		case strings.EqualFold(name, copySourceHeader):
			selected.isCopy = true
		case r.routes.parameters[name], isCommonParameter(name):
		case selected.subresource == "":
			selected.subresource = name
		default:
			return nil, apierror.NewUnsupported("a request with both ?%s and ?%s", selected.subresource, name)
		}
	}
	op, found := r.routes.operations[selected]
	switch {
	case found:
		return op, nil
	case selected.subresource != "":
		return nil, apierror.NewUnsupported("%s ?%s", selected.method, selected.subresource)
	case selected.method == http.MethodPost && selected.kind == bucketResource:
		return nil, apierror.NewUnsupported("an HTML form upload")
	default:
		return nil, apierror.New(http.StatusMethodNotAllowed, "MethodNotAllowed", "method %s is not allowed on this resource", selected.method)
	}
}
