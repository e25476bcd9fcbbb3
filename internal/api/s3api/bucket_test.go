package s3api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

func TestBucketLifecycle(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.sendRequest("PUT /bucket/", "").expectStatus("200")
		f.sendRequest("PUT /second", "<CreateBucketConfiguration><LocationConstraint>eu-west-2</LocationConstraint></CreateBucketConfiguration>").expectStatus("200")
		for _, name := range []string{"ab", "UPPER", "a%00b", "/key", strings.Repeat("a", 64)} {
			f.sendRequest("PUT /"+name, "").expectStatus("400 InvalidBucketName")
		}
		token := f.sendRequest("GET /?max-buckets=1", "").expectTexts("Bucket/Name", "bucket").findText("ContinuationToken")
		f.sendRequest("GET /?continuation-token="+token, "").expectTexts("Bucket/Name", "second").expectTexts("ContinuationToken")
		f.sendRequest("GET /?prefix=s", "").expectTexts("Bucket/Name", "second")
		f.sendRequest("HEAD /second", "").expectStatus("200").expectHeaders("x-amz-bucket-region: us-east-1")
		f.sendRequest("DELETE /second", "").expectStatus("204")
		f.sendRequest("HEAD /second", "").expectStatus("404")
		for _, query := range []string{"", "?location", "?acl", "?versioning", "?object-lock", "?tagging", "?uploads", "?max-keys=0"} {
			f.sendRequest("GET /second"+query, "").expectStatus("404 NoSuchBucket")
		}
		f.putObject("key", "")
		f.sendRequest("DELETE /bucket", "").expectStatus("409 BucketNotEmpty")
	})
}

func TestCreateBucketStoresTags(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const document = "<CreateBucketConfiguration><Tags><Tag><Key>project</Key><Value>p1</Value></Tag></Tags></CreateBucketConfiguration>"
		f := newFixture(t, s3api.Options{})
		f.withPolicy(`{"Effect": "Allow", "Action": "s3:CreateBucket", "Resource": "*"}`).sendRequest("PUT /tagged", document).expectStatus("403 AccessDenied")
		f.sendRequest("PUT /tagged", strings.Replace(document, "project", "", 1)).expectStatus("400 InvalidTag")
		f.sendRequest("PUT /tagged", strings.ReplaceAll(document, "Tag>", "tag>")).expectStatus("400 MalformedXML")
		f.sendRequest("HEAD /tagged", "").expectStatus("404")

		f.sendRequest("PUT /tagged", document).expectStatus("200")
		f.sendRequest("PUT /tagged", document).expectStatus("200")
		f.sendRequest("PUT /tagged", "").expectStatus("200")
		f.sendRequest("PUT /tagged", strings.Replace(document, "p1", "p2", 1)).expectStatus("409 BucketAlreadyOwnedByYou")
		f.sendRequest("GET /tagged?tagging", "").expectTexts("Tag/Key", "project").expectTexts("Tag/Value", "p1")
	})
}

func TestListBucketsWithoutALimitReturnsEveryBucket(t *testing.T) {
	const bucketCount = 10_001
	testobject.RunWithOptions(t, testnode.Options{ServerCount: 4}, func(f *testobject.Fixture) {
		node := f.Writer
		var writers errgroup.Group
		writers.SetLimit(64)
		for index := range bucketCount - 1 {
			writers.Go(func() error {
				bucket := codec.BucketRecord{State: codec.BucketActive, Epoch: 1}
				key := record.Key{Name: fmt.Sprint(recordname.KindBucket.FormatPrefix(), "run-", index)}
				_, err := node.Records.Write(f.Ctx, key, record.Write{ETag: "revision", Meta: bucket.EncodeMeta()})
				return err
			})
		}
		require.NoError(f, writers.Wait())
		client := &fixture{t: f, address: "storage.test", signer: sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion)}
		listBuckets := func(query string) *response {
			recorder := httptest.NewRecorder()
			s3api.NewHandler(s3api.Options{Buckets: node.Buckets, Keys: node.Keys}).ServeHTTP(recorder, client.buildRequest("GET /"+query, ""))
			return client.readResponse(recorder.Result(), nil)
		}
		assert.Equal(f, bucketCount, len(listBuckets("").expectTexts("ContinuationToken").findTexts("Bucket/Name")))
		listBuckets("?max-buckets=10001").expectStatus("400 InvalidArgument")
	})
}

func TestFixedAnswers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "", "x-amz-acl: public-read", "x-amz-storage-class: STANDARD")
		f.withSigner(nil).sendRequest("GET /bucket/key", "").expectStatus("403 AccessDenied")
		owner := f.sendRequest("GET /bucket", "").findText("Owner/ID")
		for _, path := range []string{"/bucket?acl", "/bucket/key?acl"} {
			policy := f.sendRequest("GET "+path, "").expectTexts("ID", owner, owner).expectTexts("Permission", "FULL_CONTROL").body
			f.sendRequest("PUT "+path, policy).expectStatus("200")
			f.sendRequest("PUT "+path, "", "x-amz-acl: private").expectStatus("200")
			f.sendRequest("PUT "+path, strings.Replace(policy, "FULL_CONTROL", "READ", 1)).expectStatus("501 NotImplemented")
		}
		f.sendRequest("GET /bucket/absent?acl", "").expectStatus("404 NoSuchKey")
		f.sendRequest("GET /bucket?location", "").expectTexts("LocationConstraint", "")
		f.sendRequest("GET /bucket?versioning", "").expectTexts("VersioningConfiguration", "")
		f.sendRequest("GET /bucket?object-lock", "").expectStatus("404 ObjectLockConfigurationNotFoundError")
		f.sendRequest("OPTIONS /bucket/key", "").expectStatus("400 BadRequest")
		f.sendRequest("PATCH /bucket/key", "").expectStatus("405 MethodNotAllowed")
	})
}

func TestUnsupportedFeaturesChangeNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for _, requestLine := range []string{
			"PUT /bucket?logging", "DELETE /bucket?website", "PUT /bucket?replication", "POST /bucket", "POST /bucket/key?restore",
			"PUT /bucket/key?renameObject", "POST /bucket/key?select&select-type=2", "PUT /bucket/key?acl&tagging",
		} {
			f.sendRequest(requestLine, "").expectStatus("501 NotImplemented")
		}
		for _, header := range []string{
			"x-amz-server-side-encryption: AES256", "x-amz-server-side-encryption-customer-key: key",
			"x-amz-grant-read: id=other", "x-amz-storage-class: GLACIER", "x-amz-write-offset-bytes: 0", "x-amz-checksum-sha512: AAAA",
			"If-Unmodified-Since: " + pastDate,
		} {
			f.sendRequest("PUT /bucket/key", "", header).expectStatus("501 NotImplemented")
		}
		f.sendRequest("GET /", "").expectTexts("Bucket/Name", "bucket")
		f.sendRequest("GET /bucket", "").expectStatus("200").expectTexts("Key")
	})
}

func TestTagging(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		f.putObject("key", "data")
		formatTags := func(count int) string {
			var tags strings.Builder
			for i := range count {
				fmt.Fprintf(&tags, "<Tag><Key>k%d</Key><Value>v%d</Value></Tag>", i, i)
			}
			return `<Tagging xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><TagSet>` + tags.String() + "</TagSet></Tagging>"
		}
		for path, maxCount := range map[string]int{"/bucket?tagging": 50, "/bucket/key?tagging": 10} {
			f.sendRequest("PUT "+path, formatTags(2)).expectBody("")
			f.sendRequest("PUT "+path, formatTags(maxCount+1)).expectStatus("400 InvalidTag")
			f.sendRequest("PUT "+path, "<Other/>").expectStatus("400 MalformedXML")
			f.sendRequest("GET "+path, "").expectTexts("Tag/Key", "k0", "k1").expectTexts("Tag/Value", "v0", "v1")
			f.sendRequest("DELETE "+path, "").expectStatus("204")
		}
		f.sendRequest("GET /bucket?tagging", "").expectStatus("404 NoSuchTagSet")
		f.sendRequest("GET /bucket/key?tagging", "").expectTexts("TagSet", "")
		f.sendRequest("GET /bucket/key", "").expectBody("data")
	})
}

func TestListings(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, s3api.Options{})
		for _, key := range []string{"a", "b%20c/1", "b%20c/2", "d"} {
			f.putObject(key, "data")
		}
		listBucket := func(query string) *response { return f.sendRequest("GET /bucket/?"+query, "") }
		listBucket("delimiter=/&max-keys=2").expectTexts("Key", "a").expectTexts("CommonPrefixes/Prefix", "b c/").expectTexts("NextMarker", "b c/")
		listBucket("delimiter=/&marker=b+c/").expectTexts("Key", "d").expectTexts("CommonPrefixes").expectTexts("IsTruncated", "false")
		listBucket("delimiter=&prefix=b+&encoding-type=url").expectTexts("Key", "b%20c/1", "b%20c/2").expectTexts("Prefix", "b%20")

		token := listBucket("list-type=2&delimiter=/&max-keys=2&continuation-token=").
			expectTexts("KeyCount", "2").expectTexts("Owner").findText("NextContinuationToken")
		listBucket("list-type=2&delimiter=/&start-after=a&fetch-owner=true&continuation-token="+token).
			expectTexts("Key", "d").expectTexts("KeyCount", "1").expectTexts("Owner/ID", "skerry").expectTexts("NextContinuationToken")
		listBucket("list-type=2&start-after=b+c/1&max-keys=5000").expectTexts("Key", "b c/2", "d").expectTexts("MaxKeys", "1000")
		listBucket("list-type=2&max-keys=0").expectTexts("Key").expectTexts("IsTruncated", "false")

		listBucket("versions&max-keys=1&key-marker=a&version-id-marker=null").
			expectTexts("Version/Key", "b c/1").expectTexts("VersionId", "null").expectTexts("IsLatest", "true").expectTexts("NextKeyMarker", "b c/1")
		for _, query := range []string{"max-keys=-1", "encoding-type=hex", "list-type=3", "list-type=2&continuation-token=%21"} {
			listBucket(query).expectStatus("400 InvalidArgument")
		}
	})
}

func TestVirtualHostAddressing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		internal := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusAccepted) })
		f := newFixture(t, s3api.Options{Domains: []string{"example.test", "s3.example.test"}, Internal: internal})
		f.sendRequest("PUT /-/key", "data", "Host: bucket.s3.example.test:9000").expectStatus("200")
		f.sendRequest("GET /", "", "Host: bucket.example.test").expectTexts("Key", "-/key")
		f.sendRequest("GET /bucket/-/key", "", "Host: s3.example.test").expectBody("data")
		f.sendRequest("GET /-/key", "").expectStatus("202")
	})
}

func TestVirtualHostRequestIsNotInternalWhateverItsKey(t *testing.T) {
	handler := s3api.NewHandler(s3api.Options{Domains: []string{"storage.test"}, Internal: http.NotFoundHandler()})
	for host, expected := range map[string]bool{"storage.test": true, "bucket.storage.test": false} {
		assert.Equal(t, expected, handler.IsInternal(httptest.NewRequest(http.MethodGet, "http://"+host+"/-/key", nil)), host)
	}
}
