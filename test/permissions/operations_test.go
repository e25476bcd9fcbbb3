package permissions

import (
	"fmt"
	"net/http"
	"strings"
)

// Each bucket has these objects, and an open upload of the first with one part.
var objectKeys = []string{"public/a", "private/a", "public/deleted", "private/deleted", "public"}

func get(path string) request    { return request{method: http.MethodGet, path: "/$NAME" + path} }
func head(path string) request   { return request{method: http.MethodHead, path: "/$NAME" + path} }
func remove(path string) request { return request{method: http.MethodDelete, path: "/$NAME" + path} }

func put(path string) request {
	return request{method: http.MethodPut, path: "/$NAME" + path, body: "content"}
}

func post(path string) request  { return request{method: http.MethodPost, path: "/$NAME" + path} }
func list(query string) request { return get("?list-type=2" + query) }

func (r request) withHeader(name, value string) request {
	headers := map[string]string{name: value}
	for other, otherValue := range r.headers {
		headers[other] = otherValue
	}
	r.headers = headers
	return r
}

func (r request) withBody(body string) request {
	r.body = body
	return r
}

func (r request) presign() request {
	r.isPresigned = true
	return r
}

func copyObject(source, destination string) request {
	return put(destination).withBody("").withHeader("X-Amz-Copy-Source", "$NAME"+source)
}

// deleteObjects counts as refused if the result of any key is AccessDenied.
func deleteObjects(key, versionID string) request {
	if versionID != "" {
		versionID = "<VersionId>" + versionID + "</VersionId>"
	}
	return post("?delete").withBody("<Delete><Object><Key>" + key + "</Key>" + versionID + "</Object></Delete>")
}

func putBlock(blocksPolicy, restrictsBucket bool) request {
	return put("?publicAccessBlock").withBody(fmt.Sprintf("<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls>"+
		"<IgnorePublicAcls>true</IgnorePublicAcls><BlockPublicPolicy>%t</BlockPublicPolicy><RestrictPublicBuckets>%t</RestrictPublicBuckets>"+
		"</PublicAccessBlockConfiguration>", blocksPolicy, restrictsBucket))
}

const tagSet = "<Tagging><TagSet><Tag><Key>state</Key><Value>new</Value></Tag></TagSet></Tagging>"

var (
	listBuckets    = request{method: http.MethodGet, path: "/"}
	createUpload   = post("/public/new?uploads")
	uploadPart     = put("/public/a?partNumber=2&uploadId=$UPLOAD")
	listParts      = get("/public/a?uploadId=$UPLOAD")
	abortUpload    = remove("/public/a?uploadId=$UPLOAD")
	completeUpload = post("/public/a?uploadId=$UPLOAD").withBody(
		`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"9a0364b9e99bb480dd25e1f0284c8555"</ETag></Part></CompleteMultipartUpload>`)
	putVersioning = put("?versioning").withBody("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	putPolicy     = put("?policy").withBody(`{"Version":"2012-10-17","Statement":[` + string(deny("s3:GetObject", "$BUCKET/unused", forEveryone)) + `]}`)
)

func (r response) isDenied() bool {
	return r.status == http.StatusForbidden && (r.body == "" || r.findElement("Code") == "AccessDenied") ||
		r.status == http.StatusOK && strings.Contains(r.body, "<Error>") && r.findElement("Code") == "AccessDenied"
}

// isAllowed accepts 412, because the condition of a write is evaluated only after its permission.
func (r response) isAllowed() bool {
	return r.status < http.StatusMultipleChoices && !strings.Contains(r.body, "<Error>") || r.status == http.StatusPreconditionFailed
}
