package events

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/worker"
	"skerry/internal/format"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/policy"
	"skerry/internal/object/event"
	"skerry/internal/object/restore"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

var smallCluster = testnode.Options{ServerCount: 4}

func TestRulesSelectByTypePrefixAndSuffix(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		t, other := f.t, f.addTarget("other")
		f.requireSuccess(t, http.MethodPut, "/plain?notification", formatRules(
			formatRule("runs", targetName, "runs/", ".bam", "s3:ObjectCreated:*"), formatRule("removals", "other", "", "", "s3:ObjectRemoved:Delete")))
		const unusualKey = "runs/a b+c%ä.bam"
		for _, key := range []string{"runs/1.bam", "runs/1.bai", "other/1.bam", unusualKey} {
			f.requireSuccess(t, http.MethodPut, "/plain/"+url.PathEscape(key), "content")
		}
		f.requireSuccess(t, http.MethodPut, "/plain/runs/1.bam?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
		assert.Equal(t, http.StatusPreconditionFailed, f.sendRequest(request{method: http.MethodPut, target: "/plain/runs/1.bam", header: map[string]string{"If-None-Match": "*"}}).status)
		selfCopy := map[string]string{"X-Amz-Copy-Source": "/plain/runs/1.bam", "X-Amz-Metadata-Directive": "REPLACE"}
		assert.Equal(t, http.StatusOK, f.sendRequest(request{method: http.MethodPut, target: "/plain/runs/1.bam", header: selfCopy}).status)
		f.requireSuccess(t, http.MethodDelete, "/plain/runs/1.bai", "")
		assert.Equal(t, []string{copyEvent + " runs/1.bam", putEvent + " runs/1.bam", putEvent + " " + unusualKey}, f.takeEvents())
		assert.Equal(t, []string{deleteEvent + " runs/1.bai"}, other.takeSummaries())

		f.requireSuccess(t, http.MethodPut, "/plain?notification", formatRules())
		f.requireSuccess(t, http.MethodPut, "/plain/runs/2.bam", "content")
		f.waitForDelivery()
		assert.Empty(t, f.takeEvents())
	})
}

func TestRulesShareTheirRecordWithTheLargestPolicy(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		const statement = `{"Version":"2012-10-17","Statement":{"Effect":"Deny","Principal":"*","Action":"s3:GetObject","Resource":["%s"]}}`
		resource := "arn:aws:s3:::plain/" + strings.Repeat("x", 500)
		document := fmt.Sprintf(statement, strings.Repeat(resource+`","`, policy.MaxBucketPolicyBytes/len(resource)-2)+resource)
		var rules []string
		for index := range 8 {
			rules = append(rules, formatRule(fmt.Sprint(index), targetName, strings.Repeat("p", 950), "", "s3:ObjectCreated:Put"))
		}
		f.requireSuccess(f.t, http.MethodPut, "/plain?notification", formatRules(rules...))
		f.requireSuccess(f.t, http.MethodPut, "/plain?policy", document)
		assert.Equal(f.t, 8, bytes.Count(f.requireSuccess(f.t, http.MethodGet, "/plain?notification", "").body, []byte("<Queue>")))
		f.requireSuccess(f.t, http.MethodPut, "/plain?notification", formatRules())
		assert.Equal(f.t, document, string(f.requireSuccess(f.t, http.MethodGet, "/plain?policy", "").body))
	})
}

func TestOnlyPermittedKeysChangeRules(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		writeOnly, err := policy.Parse([]byte(`{"Version":"2012-10-17","Statement":{"Effect":"Allow","Action":"s3:*Object","Resource":"*"}}`))
		require.NoError(f.t, err)
		rules := []byte(formatRules(formatRule("id", targetName, "", "", "s3:ObjectCreated:*")))
		for _, test := range []struct {
			key      access.CreateRequest
			expected int
		}{
			{access.CreateRequest{Role: access.ReadWrite}, http.StatusOK},
			{access.CreateRequest{Role: access.ReadOnly}, http.StatusForbidden},
			{access.CreateRequest{Role: access.ReadWrite, Policy: writeOnly}, http.StatusForbidden},
		} {
			key, err := f.Nodes[0].Keys.CreateKey(f.t.Context(), test.key)
			require.NoError(f.t, err)
			user := client{signer: sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion), selectGateway: f.selectGateway}
			assert.Equal(f.t, test.expected, user.sendRequest(request{method: http.MethodPut, target: "/plain?notification", body: rules}).status)
			assert.Equal(f.t, http.StatusForbidden, user.sendRequest(request{method: http.MethodGet, target: admin.APIPrefix + "targets"}).status)
			assert.Equal(f.t, http.StatusForbidden, user.sendRequest(request{method: http.MethodPost, target: admin.APIPrefix + "targets/add"}).status)
		}
		answer := f.sendRequest(request{method: http.MethodPut, target: "/plain?notification", body: bytes.Replace(rules, []byte(targetName), []byte("absent"), 1)})
		assert.Equal(f.t, http.StatusBadRequest, answer.status)
		assert.Contains(f.t, string(answer.body), "skerry target add")
		keys, err := f.Nodes[0].Keys.ListKeys(f.t.Context())
		require.NoError(f.t, err)
		assert.Len(f.t, keys, 4, "the root key and three others, without the target")
	})
}

func TestClusterWithoutRulesTakesNoLockForEvents(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, smallCluster)
		attach := c.DetachSet(0)
		time.Sleep(3 * time.Second)
		attach()
		time.Sleep(3 * time.Second)
		assert.NotContains(t, fmt.Sprint(c.Nodes[0].Admin.ListLocks(t.Context(), admin.LockRequest{Limit: 100})), "outbox")
	})
}

func TestTargetsNeedAFinalizedUpgrade(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, FormatVersion: format.Version4})
		_, err := c.Nodes[0].Keys.AddTarget(t.Context(), targetName, event.Webhook{URL: "http://" + targetName, BatchSize: 1}, false)
		require.ErrorIs(t, err, format.ErrNotFinalized)
	})
}

func TestVersionsExpiryAndRestorationCauseEvents(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		t := f.t
		removedID := f.requireSuccess(t, http.MethodPut, "/versioned/key", "removed").header.Get("X-Amz-Version-Id")
		f.requireSuccess(t, http.MethodPut, "/versioned/key", "kept")
		f.requireSuccess(t, http.MethodPut, "/plain/temporary", "expired")
		f.takeEvents()
		f.requireSuccess(t, http.MethodDelete, "/versioned/key?versionId="+removedID, "")
		time.Sleep(time.Second)
		assert.Equal(t, removedID, f.receiver.listDeliveries()[0].S3.Object.VersionID)
		assert.Equal(t, []string{deleteEvent + " key"}, f.takeEvents())

		restoredTime := time.Now()
		time.Sleep(time.Second)
		f.requireSuccess(t, http.MethodDelete, "/versioned/key", "")
		_, err := f.Nodes[0].Admin.RestoreBucket(t.Context(), restore.Request{Bucket: versionedBucket, Time: restoredTime})
		require.NoError(t, err)
		assert.Equal(t, []string{copyEvent + " key", markerEvent + " key"}, f.takeEvents())

		for _, bucket := range []string{plainBucket, versionedBucket} {
			f.requireSuccess(t, http.MethodPut, "/"+bucket+"?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>"+
				"<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>")
		}
		time.Sleep(time.Minute)
		assert.Equal(t, []string{"LifecycleExpiration:Delete temporary", "LifecycleExpiration:DeleteMarkerCreated key"}, f.takeEvents())
	})
}

func TestRemovalsNameTheNullVersionAndOmitLockedOnes(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		t := f.t
		f.requireSuccess(t, http.MethodPut, "/plain/key", "null")
		f.requireSuccess(t, http.MethodPut, "/plain?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.requireSuccess(t, http.MethodPut, "/plain?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
		lockedID := f.requireSuccess(t, http.MethodPut, "/plain/key", "locked").header.Get("X-Amz-Version-Id")
		f.takeEvents()
		f.requireSuccess(t, http.MethodPut, "/plain/key?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		assert.Equal(t, http.StatusForbidden, f.sendRequest(request{method: http.MethodDelete, target: "/plain/key?versionId=" + lockedID}).status)
		removal := request{method: http.MethodDelete, target: "/plain/key?versionId=null", header: map[string]string{"If-Match": computeETag([]byte("null"))}}
		assert.Equal(t, http.StatusNoContent, f.sendRequest(removal).status)
		f.waitForDelivery()
		deliveries := f.receiver.listDeliveries()
		require.Len(t, deliveries, 1)
		assert.Equal(t, "null", deliveries[0].S3.Object.VersionID)
	})
}

// The removals of one key are one write, which applies although it keeps the locked version.
func TestPartlyRefusedRemovalHasNoEventForTheLockedVersion(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		t := f.t
		f.requireSuccess(t, http.MethodPut, "/versioned?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
		removedID := f.requireSuccess(t, http.MethodPut, "/versioned/key", "removed").header.Get("X-Amz-Version-Id")
		lockedID := f.requireSuccess(t, http.MethodPut, "/versioned/key", "locked").header.Get("X-Amz-Version-Id")
		f.requireSuccess(t, http.MethodPut, "/versioned/key?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
		f.takeEvents()
		const entry = "<Object><Key>key</Key><VersionId>%s</VersionId></Object>"
		answer := f.requireSuccess(t, http.MethodPost, "/versioned?delete", fmt.Sprintf("<Delete>"+entry+entry+"</Delete>", lockedID, removedID))
		require.Contains(t, string(answer.body), "AccessDenied")
		f.waitForDelivery()
		deliveries := f.receiver.listDeliveries()
		require.Len(t, deliveries, 1)
		assert.Equal(t, removedID, deliveries[0].S3.Object.VersionID)
	})
}

// The reply to the removal of an unversioned object has no outcomes.
func TestRemovalOfAnUnversionedObjectByItsIDHasItsEventAtOnce(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		for _, removal := range []request{
			{method: http.MethodDelete, target: "/plain/key?versionId=null"},
			{method: http.MethodPost, target: "/plain?delete", body: []byte("<Delete><Object><Key>key</Key><VersionId>null</VersionId></Object></Delete>")},
		} {
			f.requireSuccess(f.t, http.MethodPut, "/plain/key", "first")
			answer := f.requireSuccess(f.t, removal.method, removal.target, string(removal.body))
			f.requireSuccess(f.t, http.MethodPut, "/plain/key", "second")
			time.Sleep(time.Second)
			deliveries := f.receiver.listDeliveries()
			slices.SortFunc(deliveries, func(a, b delivery) int { return strings.Compare(a.S3.Object.Sequencer, b.S3.Object.Sequencer) })
			require.Equal(f.t, []string{putEvent + " key", putEvent + " key", deleteEvent + " key"}, f.takeEvents())
			assert.Equal(f.t, answer.header.Get("X-Amz-Request-Id"), deliveries[1].Response.RequestID)
		}
	})
}

func TestRepeatedCompletionRepeatsItsEvent(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(f.t, xml.Unmarshal(f.requireSuccess(f.t, http.MethodPost, "/versioned/key?uploads", "").body, &upload))
		target := "/versioned/key?uploadId=" + upload.ID
		f.requireSuccess(f.t, http.MethodPut, target+"&partNumber=1", "part")
		assert.Empty(f.t, f.takeEvents())
		for range 2 {
			f.requireSuccess(f.t, http.MethodPost, target,
				fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte("part"))))
			time.Sleep(time.Second)
		}
		deliveries := f.receiver.listDeliveries()
		require.Len(f.t, deliveries, 2)
		assert.Equal(f.t, len("part"), deliveries[0].S3.Object.Size)
		assert.Equal(f.t, deliveries[0].S3, deliveries[1].S3)
	})
}

func TestMovesAndRebuildsCauseNoEvents(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		for index := range 8 {
			f.requireSuccess(f.t, http.MethodPut, fmt.Sprintf("/%s/%d", []string{plainBucket, versionedBucket}[index%2], index/4), strings.Repeat("x", index*object.MaxInlineBytes/4))
		}
		require.Len(f.t, f.takeEvents(), 8)
		f.ReplaceDisk(1, 0)
		f.WaitUntilHealthy()
		f.AddServers(4, 1)
		f.WaitUntilSettled()
		require.NoError(f.t, f.RemoveServers(0, 1, 2, 3))
		f.WaitUntilSettled()
		f.waitForDelivery()
		assert.Empty(f.t, f.takeEvents())
	})
}

// deleteLongKeys causes about 1 MiB of events with each of requestCount concurrent requests.
func (f *fixture) deleteLongKeys(requestCount int) (eventCount int) {
	const keyCount = 1000
	worker.RunConcurrently(make([]struct{}, requestCount), requestCount, func(requestIndex int, _ struct{}) {
		body := []byte("<Delete>")
		for index := range keyCount {
			body = fmt.Appendf(body, "<Object><Key>%d/%0900d</Key></Object>", requestIndex, index)
		}
		answer := f.sendRequest(request{method: http.MethodPost, target: "/plain?delete", body: append(body, "</Delete>"...), gateway: requestIndex})
		assert.Equal(f.t, keyCount, bytes.Count(answer.body, []byte("<Deleted>")), "%.500s", answer.body)
	})
	return requestCount * keyCount
}

func (f *fixture) getBacklog() health.EventBacklog {
	backlogs := f.GetStatus().ListEventBacklogs()
	require.Len(f.t, backlogs, 1)
	return backlogs[0]
}

func TestBacklogLargerThanARecordOutlastsTheReplacementOfItsTarget(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		other := f.addTarget("other")
		other.maxBytes.Store(20 << 10)
		f.receiver.status.Store(http.StatusUnauthorized)
		eventCount := f.deleteLongKeys(3)
		time.Sleep(2 * time.Minute)
		status := f.GetStatus()
		require.Equal(f.t, 1, status.CountProblems()[health.ProblemEventsDelayed])
		backlog := status.ListEventBacklogs()[0]
		assert.Equal(f.t, uint64(eventCount), backlog.EventCount)
		assert.InDelta(f.t, 2*time.Minute, backlog.Age, float64(5*time.Second))
		assert.Contains(f.t, backlog.Failure, "status 401")

		_, err := f.Nodes[0].Admin.AddTarget(f.t.Context(), admin.TargetRequest{TargetName: admin.TargetName{Name: targetName}, Webhook: event.Webhook{URL: "http://other"}, Replace: true})
		require.NoError(f.t, err)
		f.waitForDelivery()
		keys := map[string]bool{}
		for _, d := range other.listDeliveries() {
			keys[d.S3.Object.Key] = true
		}
		assert.Equal(f.t, eventCount, len(keys))
		assert.Zero(f.t, f.countSegments())
	})
}

func TestRemovedTargetLosesOnlyItsOwnBacklog(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		f.addTarget("other").status.Store(http.StatusInternalServerError)
		f.requireSuccess(f.t, http.MethodPut, "/plain?notification",
			formatRules(formatRule("first", "other", "", "", "s3:ObjectRemoved:*"), formatRule("second", targetName, "", "7", "s3:ObjectRemoved:*")))
		eventCount := f.deleteLongKeys(1)
		assert.Len(f.t, f.takeEvents(), eventCount/10, "a dead target delays no other")
		assert.Equal(f.t, "other", f.getBacklog().Target)
		_, err := f.Nodes[0].Admin.RemoveTarget(f.t.Context(), admin.TargetName{Name: "other"})
		require.NoError(f.t, err)
		f.requireSuccess(f.t, http.MethodDelete, "/plain/7", "")
		f.waitForDelivery()
		assert.Equal(f.t, []string{deleteEvent + " 7"}, f.takeEvents())
		assert.Zero(f.t, f.countSegments())
	})
}

// No segment can be written, so the events fill more than one lane.
func TestFullDisksAcceptDeletionsWhileTheWebhookIsDown(t *testing.T) {
	runWithFixture(t, smallCluster, func(f *fixture) {
		f.receiver.status.Store(http.StatusServiceUnavailable)
		f.areDisksFull.Store(true)
		time.Sleep(5 * time.Second)
		require.Equal(f.t, http.StatusInsufficientStorage, f.sendRequest(request{method: http.MethodPut, target: "/plain/refused", body: []byte("data")}).status)
		eventCount := f.deleteLongKeys(2)
		assert.Zero(f.t, f.countSegments())
		f.receiver.status.Store(0)
		f.waitForDelivery()
		assert.Equal(f.t, eventCount, len(slices.Compact(f.takeEvents())))
	})
}

// The lane that gateways prefer and the bucket's rules are each in one of the two sets.
func TestWriteNeedsOnlyItsOwnSet(t *testing.T) {
	runWithFixture(t, testnode.Options{ServerCount: 4, DisksPerServer: 2}, func(f *fixture) {
		for detachedSet := range 2 {
			key := "0"
			for f.Topology.LocateSet(plainBucket, key) == detachedSet {
				key += "0"
			}
			attach := f.DetachSet(detachedSet)
			time.Sleep(5 * time.Second)
			f.requireSuccess(f.t, http.MethodPut, "/plain/"+key, fmt.Sprint(detachedSet))
			attach()
			f.waitForDelivery()
			assert.Contains(f.t, f.takeEvents(), putEvent+" "+key)
		}
	})
}
