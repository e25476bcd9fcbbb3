package s3api

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"skerry/internal/api/apierror"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/event"
	"skerry/internal/object/s3error"
)

// The resources of a route.
const (
	serviceResource = "/"
	bucketResource  = "/bucket"
	objectResource  = "/bucket/key"
)

// route selects an operation.
type route struct {
	method      string
	resource    string
	subresource string // the query parameter that names the operation
	isCopy      bool
}

// admissionClass selects how an operation is admitted.
type admissionClass uint8

const (
	generalRequest admissionClass = iota
	objectDeletion
	objectUpload
	partUpload
)

// isUpload reports whether the body is the data of an object.
func (c admissionClass) isUpload() bool { return c == objectUpload || c == partUpload }

// operation is the only description of an S3 operation. operations.go lists them.
type operation struct {
	route
	inputs
	// name is that of the S3 API, for the metrics and the audit log.
	name string
	// actions are needed on the resource of the URL. serve authorizes any resource that the headers or the body name.
	actions []policy.Action
	// coverage is access.SomeKey if only the body names the objects, or has the values of the conditions.
	coverage access.Coverage
	// isUploadStep is the value of policy.Context.IsUploadStep.
	isUploadStep bool
	class        admissionClass
	vary         string // the Vary header; empty if responses are not cacheable
	serve        func(*request) error
	// eventType is zero unless the operation creates or deletes objects.
	eventType event.Type
	// isQuery marks an action of AWS's query protocol, which has no route and another form of errors.
	isQuery bool
	// refusal, if set, is the answer to every request, and replaces serve.
	refusal error
}

// Requests without a route have these descriptions.
var (
	unknownOperation   = &operation{name: "Unknown", vary: "Origin"}
	preflightOperation = &operation{name: "Preflight", vary: "Origin, Access-Control-Request-Headers, Access-Control-Request-Method"}
)

// newOperation takes a pattern such as "GET /bucket/key?acl". The method COPY stands for PUT with x-amz-copy-source.
// Accept a header or parameter only together with the code that reads it.
func newOperation(pattern, name string, action policy.Action, serve func(*request) error, accepted ...inputs) *operation {
	op := &operation{name: name, actions: []policy.Action{action}, serve: serve, inputs: mergeInputs(accepted...)}
	method, target, _ := strings.Cut(pattern, " ")
	op.resource, op.subresource, _ = strings.Cut(target, "?")
	if op.method = method; method == "COPY" {
		op.method, op.isCopy = http.MethodPut, true
	}
	if op.isRead() {
		op.vary = op.formatVary()
	}
	return op
}

func newUnsupportedOperation(pattern, name, description string, accepted ...inputs) *operation {
	op := newOperation(pattern, name, "", nil, accepted...)
	op.refusal = apierror.NewUnsupported("%s", description)
	return op
}

func (op *operation) withAction(action policy.Action) *operation {
	op.actions = append(op.actions, action)
	return op
}

func (op *operation) withClass(class admissionClass) *operation {
	op.class = class
	return op
}

func (op *operation) asUploadStep() *operation {
	op.isUploadStep = true
	return op
}

func (op *operation) withKeysInBody() *operation {
	op.coverage = access.SomeKey
	return op
}

// withConditionsInBody leaves the decision to serve, unless no statement could allow the operation.
func (op *operation) withConditionsInBody() *operation { return op.withKeysInBody() }

func (op *operation) isRead() bool {
	return op.method == http.MethodGet || op.method == http.MethodHead
}

// router is the table of operations. It is read-only after buildRouter.
type router struct {
	operations map[route]*operation
	// parameters has the query parameters of all operations. Any other name selects an operation.
	parameters map[string]bool
}

func buildRouter() *router {
	routes := &router{operations: make(map[route]*operation), parameters: newNameSet()}
	for _, op := range slices.Concat(listBucketOperations(), listConfigurationOperations(), listFixedOperations(), listObjectOperations(), listUnsupportedOperations()) {
		if other := routes.operations[op.route]; other != nil {
			panic(fmt.Sprintf("operations %s and %s have the same route", op.name, other.name))
		}
		routes.operations[op.route] = op
		maps.Copy(routes.parameters, op.parameters)
	}
	return routes
}

// findOperation returns unknownOperation with any error. It refuses unknown query parameters: ignoring
// one could turn PUT ?retention into an overwrite, or DELETE ?policy into DeleteBucket.
func (routes *router) findOperation(httpRequest *http.Request, bucket, key string, query url.Values) (*operation, error) {
	selected := route{method: httpRequest.Method, resource: serviceResource, isCopy: httpRequest.Header[copySourceHeader] != nil}
	switch {
	case bucket == "" && key != "":
		return unknownOperation, fmt.Errorf("%w: the name is empty", s3error.ErrInvalidBucketName)
	case key != "":
		selected.resource = objectResource
	case bucket != "":
		selected.resource = bucketResource
	}
	for name := range query {
		switch {
		case strings.EqualFold(name, copySourceHeader):
			selected.isCopy = true
		case routes.parameters[name], isCommonParameter(name):
		case selected.subresource == "":
			selected.subresource = name
		default:
			return unknownOperation, apierror.NewUnsupported("a request with both ?%s and ?%s", selected.subresource, name)
		}
	}
	// Other methods ignore the source. A PUT must not, or a copy to the empty key would succeed as CreateBucket.
	selected.isCopy = selected.isCopy && selected.method == http.MethodPut
	switch op := routes.operations[selected]; {
	case op != nil:
		return op, nil
	case selected.subresource != "":
		return unknownOperation, apierror.NewUnsupported("%s ?%s", selected.method, selected.subresource)
	default:
		return unknownOperation, apierror.New(http.StatusMethodNotAllowed, "MethodNotAllowed", "method %s is not allowed on this resource", selected.method)
	}
}
