package events

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/testutil/memnet"
)

// crashAfterCommit sends r, and crashes its gateway, or all servers, before the reply of the key's holder has reached the gateway.
func (f *fixture) crashAfterCommit(bucket, key string, r request, isPowerLoss bool) {
	recordKey := f.Nodes[0].Objects.LocateObject(bucket, key)
	holder := f.Nodes[0].Records.FindHolder(recordKey)
	r.gateway, r.target = (holder+1)%len(f.Nodes), "/"+bucket+"/"+key
	for index := range f.Nodes {
		f.Network.SetLink(f.Address(index), f.Address(r.gateway), memnet.Link{Delay: 20 * time.Millisecond})
	}
	readETag := func() string {
		value, _, err := f.Nodes[holder].Records.GetLatest(f.t.Context(), recordKey)
		require.NoError(f.t, err)
		return value.ETag
	}
	previousETag, answers := readETag(), make(chan response, 1)
	go func() { answers <- f.sendRequest(r) }()
	for readETag() == previousETag {
		require.Empty(f.t, answers, "the request has ended without a write")
		time.Sleep(time.Millisecond)
	}
	crashed := []int{r.gateway}
	if isPowerLoss {
		crashed = []int{0, 1, 2, 3}
	}
	for _, index := range crashed {
		f.Network.Pause(f.Address(index))
	}
	for _, index := range crashed {
		f.Crash(index)
	}
	require.NotEqual(f.t, 2, (<-answers).status/100)
	f.Network.ClearFaults()
	for _, index := range crashed {
		f.Restart(index)
	}
	f.WaitUntilHealthy()
	f.updateGateways()
}

func TestUnansweredWriteHasAnEvent(t *testing.T) {
	small, large, ifAbsent := []byte("small"), make([]byte, object.MaxInlineBytes+1), map[string]string{"If-None-Match": "*"}
	for name, test := range map[string]struct {
		bucket, key, expected string
		request               request
		isPowerLoss           bool
	}{
		"small object":                  {plainBucket, "key", putEvent, request{method: http.MethodPut, body: small}, false},
		"deletion":                      {plainBucket, "key", deleteEvent, request{method: http.MethodDelete}, false},
		"delete marker":                 {versionedBucket, "key", markerEvent, request{method: http.MethodDelete}, false},
		"large version in a power loss": {versionedBucket, "key", putEvent, request{method: http.MethodPut, body: large}, true},
		"condition in a power loss":     {plainBucket, "absent", putEvent, request{method: http.MethodPut, body: small, header: ifAbsent}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, smallCluster, func(f *fixture) {
				f.requireSuccess(f.t, http.MethodPut, "/"+test.bucket+"/key", "earlier")
				f.waitForDelivery()
				f.takeEvents()
				f.crashAfterCommit(test.bucket, test.key, test.request, test.isPowerLoss)
				f.waitForDelivery()
				assert.Contains(f.t, f.takeEvents(), test.expected+" "+test.key)
			})
		})
	}
}
