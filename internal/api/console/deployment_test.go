package console_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/api/console"
	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func (b browser) logIn(endpoint, accessKey, secretKey string) {
	b.runActions(chromedp.Navigate(endpoint + console.Path))
	b.submitLogin(accessKey, secretKey)
	b.waitForText("#source", "reported by")
}

func TestConsoleBehindTLSProxy(t *testing.T) {
	b := startBrowser(t)
	backend := httptest.NewServer(newEndpoint(testnode.Start(t, testnode.Options{ServerCount: 4}), 0))
	defer backend.Close()
	proxy := httptest.NewTLSServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: backend.Listener.Addr().String()})
		r.SetXForwarded()
	}})
	defer proxy.Close()
	b.logIn(proxy.URL, testnode.AccessKey, testnode.SecretKey)
	b.waitForText("#state", "healthy")
	result, err := chromedp.Call(b.ctx, network.GetCookies, network.GetCookiesParams{})
	require.NoError(t, err)
	require.Len(t, result.Cookies, 1)
	assert.True(t, result.Cookies[0].Secure)
}

func TestConsoleOverHTTPSWhileItsServerPauses(t *testing.T) {
	b := startBrowser(t)
	c := cluster.New(t, cluster.Options{HTTPS: true})
	ctx, stopClient := context.WithCancel(t.Context())
	var client sync.WaitGroup
	defer client.Wait()
	defer stopClient()
	client.Go(func() {
		for sdk := c.NewS3Client(1, c.AccessKey, c.SecretKey); clock.Sleep(ctx, 50*time.Millisecond); {
			_, err := sdk.ListBuckets(t.Context(), &s3.ListBucketsInput{})
			assert.NoError(t, err)
		}
	})
	b.logIn(c.Endpoints[0], c.AccessKey, c.SecretKey)
	b.evaluateStrings(`window.states = [];
		new MutationObserver(() => states.push(state.textContent)).observe(document.getElementById("state"), { childList: true }); []`)

	c.Pause(0)
	b.waitForText("#state", "unknown")
	b.waitForCount("[data-source=status]:not(.stale)", 0)
	assert.Contains(t, b.evaluateStrings(`[...document.querySelectorAll("#error a")].map(link => link.href)`), c.Endpoints[1]+console.Path)
	// By then the peers have closed their connections.
	b.waitForText("#error", "timed out")
	c.Resume(0)
	b.waitForText("#state", "healthy")
	b.waitForCount(".stale, #error:not([hidden])", 0)
	assert.Subset(t, []string{"unknown", "healing", "healthy"}, b.evaluateStrings("states"))

	t.Log("the keyboard reaches the rates during the pause")
	b.runActions(chromedp.Focus(chromedp.CSS("#rate svg")))
	for _, key := range []string{kb.End, kb.ArrowLeft} {
		b.runActions(chromedp.KeyEvent(key))
		assert.Regexp(t, `^\d\d:\d\d:\d\d, .*listings [1-9]`, b.evaluateStrings(`[document.activeElement.ariaValueText]`)[0])
	}
}

// summarizeLargeCluster returns 48 servers x 12 disks with one problem of several kinds.
func summarizeLargeCluster(t *testing.T, now time.Time) *health.ClusterStatus {
	layout, err := topology.New(48, 12, 0, [16]byte{})
	require.NoError(t, err)
	servers := make([]health.ServerStatus, len(layout.Servers))
	for index := range servers {
		server := &servers[index]
		*server = health.ServerStatus{Name: fmt.Sprint("server", index), State: health.ServerOnline, Time: now}
		for diskIndex := range len(layout.Servers[0].Disks) {
			set, position := layout.LocateDisk(topology.DiskRef{Server: index, Disk: diskIndex})
			server.Disks = append(server.Disks, health.DiskStatus{
				Server: server.Name, Path: fmt.Sprint("/mnt/disk", diskIndex), Set: set, Position: position,
				State: health.DiskOnline, Voting: true, Capacity: health.Capacity{CapacityBytes: 20e12, UsedBytes: 7e12, FreeBytes: 13e12},
			})
		}
	}
	servers[3].Disks[7].State = health.DiskHealing
	servers[3].Disks[7].Heal.Phase = heal.PhaseJoining
	servers[20].Disks[1].Full = true
	servers[20].Disks[1].FreeBytes = 0
	servers[40].Time = now.Add(10 * time.Minute)
	require.NoError(t, layout.StartMove(0, 1, []topology.Slot{0}))
	servers[0].Moves = []health.MoveProgress{{Number: layout.Epoch, CopiedObjects: 1200, Cause: "<b>waiting</b>"}}
	status := health.Summarize(layout, servers, now)
	status.ReportedBy = "server0"
	return status
}

func TestConsoleOfLargeClusterWithClockSkew(t *testing.T) {
	b := startBrowser(t)
	routes := http.NewServeMux()
	routes.Handle("/", newEndpoint(testnode.Start(t, testnode.Options{ServerCount: 4}), 0))
	status := summarizeLargeCluster(t, time.Now().Add(-26*time.Hour))
	routes.HandleFunc(console.Path+"api/status", func(w http.ResponseWriter, _ *http.Request) { admin.WriteResult(w, status, nil) })
	server := httptest.NewServer(routes)
	defer server.Close()
	b.logIn(server.URL, testnode.AccessKey, testnode.SecretKey)

	b.waitForText("#state", "degraded")
	b.waitForCount(".stale", 0)
	b.waitForCount(".disk[data-tone=online]", 574)
	b.waitForText("#problems", "server40its clock is 10m0s ahead")
	b.waitForText("#summary", "35% full")
	b.waitForText("#summary", "48 without a rack label")
	b.waitForText("#resizing:not([hidden]) .item", "1,200 objects, 0 B copied<b>waiting</b>")
	b.waitForText("#healing .item:has(progress:indeterminate)", "ETA unknown")
	b.runActions(chromedp.Click(chromedp.CSS(".disk[data-tone=full]")))
	b.waitForText("#disk-details", "100% full")
	b.waitForCount(".disk:not(.dimmed)", 16)
	for _, width := range []int64{1366, 390} {
		b.runActions(chromedp.EmulateViewport(width, 700))
		b.requireNoOverflow()
		assert.Empty(t, b.evaluateStrings(`[...document.querySelectorAll(".problem")]
			.filter(e => e.getBoundingClientRect().bottom + scrollY > innerHeight).map(e => e.textContent)`), "problems are outside the first screen")
	}

	t.Log("a value stays selected after a touch")
	b.waitForCount("#rate .legend span", 4)
	point, err := chromedp.Run(b.ctx, chromedp.Evaluate[input.TouchPoint](`const plot = document.querySelector("#rate svg");
		plot.scrollIntoView(); ({ x: 200, y: plot.getBoundingClientRect().top + 50 })`))
	require.NoError(t, err)
	for _, event := range []input.DispatchTouchEventParams{
		{Type: "touchStart", TouchPoints: []*input.TouchPoint{&point}}, {Type: "touchEnd", TouchPoints: []*input.TouchPoint{}},
	} {
		_, err = chromedp.Call(b.ctx, input.DispatchTouchEvent, event)
		require.NoError(t, err)
	}
	b.waitForCount("#rate .legend time", 1)
}
