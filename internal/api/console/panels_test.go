package console_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"skerry/internal/api/admin"
	"skerry/internal/api/admission"
	"skerry/internal/api/console"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
)

func TestConsoleDuringARetirementUnderLoad(t *testing.T) {
	b := startBrowser(t)
	status := *summarizeLargeCluster(t, time.Now())
	status.Layout.RetiringServers = []string{"server0", "server1"}
	status.Layout.Progress = new(0.4)
	status.Layout.Cause = "set 3 lacks space"
	status.Layout.Moves[0].SkippedCount = 3
	status.Layout.Moves[0].Skipped = []heal.UnrepairableObject{{Bucket: "raw", Key: "<i>\u202ea.bam", Reason: "too few shards"}}
	var published atomic.Pointer[health.ClusterStatus]
	published.Store(new(status))
	load := console.NewLoadReply(admin.LoadReport{Resources: []admin.ResourceLoad{
		{Server: "server2", Resource: admission.ResourceProcessors, Owners: []admin.OwnerLoad{{ID: 1, Name: "IDLE", Share: 1}}},
		{Server: "server2", Resource: admission.ResourceDisk, Name: "/mnt/disk5", IsSaturated: true, Owners: []admin.OwnerLoad{
			{ID: 2, Name: "PIPELINE", IsAccessKey: true, Share: 0.75, MeanWait: 80 * time.Millisecond}, {ID: 3, Name: "rebuild", Share: 0.25},
		}},
	}})
	routes := http.NewServeMux()
	routes.Handle("/", newEndpoint(testnode.Start(t, testnode.Options{ServerCount: 4}), 0))
	routes.HandleFunc(console.Path+"api/status", func(w http.ResponseWriter, _ *http.Request) { admin.WriteResult(w, published.Load(), nil) })
	routes.HandleFunc(console.Path+"api/load", func(w http.ResponseWriter, _ *http.Request) { admin.WriteResult(w, load, nil) })
	server := httptest.NewServer(routes)
	defer server.Close()
	b.logIn(server.URL, testnode.AccessKey, testnode.SecretKey)

	b.waitForText("#load", "disk1 of 1 in use: server2 /mnt/disk5")
	b.waitForText("#load tr", "key PIPELINE75%80 ms0\ntask rebuild25%")
	b.waitForCount("#load table", 1)
	b.waitForText("#resizing-summary", "40% copied")
	b.waitForText("#resizing-servers .statement", "set 3 lacks space\nretiring: keep runningserver0, server1")
	b.waitForText("#moves .statement", `raw/<i>\u{202e}a.bam: too few shards`+"\nskipped2 more objects")
	b.runActions(chromedp.Click(chromedp.CSS(".disk[data-tone=full]")))
	b.runActions(chromedp.EmulateViewport(390, 700))
	b.requireNoOverflow()

	t.Log("the servers are still needed after the last copy")
	status.Layout.Moves = []health.MoveStatus{}
	status.Layout.RemainingSlots = 0
	status.Layout.Cause = ""
	published.Store(new(status))
	b.waitForText("#resizing-summary", "deleting it from its previous sets")
	b.waitForText("#resizing-servers", "keep running")

	t.Log("the selected disk stays selected when servers leave the grid")
	status.Layout.Settled = true
	status.Layout.RetiredServers = status.Layout.RetiringServers
	status.Layout.RetiringServers = []string{}
	status.Servers = status.Servers[2:]
	published.Store(new(status))
	b.waitForText("#resizing:not([hidden])", "safe to switch offserver0, server1")
	b.waitForText("#disk-details", "server20 /mnt/disk1 ")
}
