package console_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/console"
	"skerry/internal/base/clock"
	"skerry/internal/testutil/prerequisite"
	"skerry/internal/testutil/testclient"
	"skerry/internal/testutil/testnode"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	prerequisite.RequireClient(t, "chromium", err)
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1440, 1200),
		chromedp.WSURLReadTimeout(2*time.Minute), // The first start competes with the builds of all other packages.
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.IgnoreCertErrors, // The servers of the tests have self-signed certificates.
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelBrowser)
	// A killed browser leaves its socket directory in $TMPDIR, so request a clean exit first.
	t.Cleanup(func() { _ = chromedp.Cancel(ctx) })
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate("about:blank")))
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) evaluateStrings(expression string) []string {
	b.t.Helper()
	values, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](expression))
	require.NoError(b.t, err)
	return values
}

// waitForTexts waits until check accepts the text of the elements that match selector.
func (b browser) waitForTexts(selector string, check func(*assert.CollectT, []string)) {
	b.t.Helper()
	expression := fmt.Sprintf("[...document.querySelectorAll(%q)].map(element => element.textContent)", selector)
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		texts, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](expression))
		require.NoError(t, err)
		check(t, texts)
	}, time.Minute, 100*time.Millisecond, selector)
}

func (b browser) waitForCount(selector string, expectedCount int) {
	b.t.Helper()
	b.waitForTexts(selector, func(t *assert.CollectT, texts []string) { assert.Len(t, texts, expectedCount) })
}

func (b browser) waitForText(selector, expected string) {
	b.t.Helper()
	b.waitForTexts(selector, func(t *assert.CollectT, texts []string) { assert.Contains(t, strings.Join(texts, "\n"), expected) })
}

// waitForOnlineDisks expects the tone "online", or "slow" for exactly the disks that cluster reports
// as slow. A scheduling delay during a disk's last call raises its measured latency.
func (b browser) waitForOnlineDisks(cluster *testnode.Cluster, expectedCount int) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		var expected []string
		for disk := range cluster.GetStatus().AllDisks() {
			tone := "online"
			if disk.Slow {
				tone = "slow"
			}
			expected = append(expected, tone)
		}
		actual, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](`[...document.querySelectorAll(".disk")].map(cell => cell.dataset.tone)`))
		require.NoError(t, err)
		assert.Len(t, actual, expectedCount)
		assert.Equal(t, expected, actual)
	}, time.Minute, 100*time.Millisecond)
}

func (b browser) requireNoOverflow() {
	b.t.Helper()
	require.Empty(b.t, b.evaluateStrings(
		`[...document.querySelectorAll("html, .card")].filter(e => e.scrollWidth > e.clientWidth).map(e => e.textContent)`),
		"elements overflow horizontally")
}

func (b browser) submitLogin(accessKey, secret string) {
	b.runActions(chromedp.SendKeys(chromedp.CSS("[name=access_key]"), accessKey),
		chromedp.SendKeys(chromedp.CSS("[name=secret_key]"), secret), chromedp.Click(chromedp.CSS("button")))
}

func (e endpoint) putResource(t *testing.T, path string) {
	status, body, err := testclient.NewForHandler(e, testnode.AccessKey, testnode.SecretKey).SendRequest(t, http.MethodPut, path, nil)
	assert.NoError(t, err)
	assert.Equal(t, http.StatusOK, status, "%s", body)
}

func (e endpoint) createContention(t *testing.T, keys []string) {
	var writers sync.WaitGroup
	for _, key := range keys {
		for range 32 {
			writers.Go(func() { e.putResource(t, "/bucket/"+url.PathEscape(key)) })
		}
	}
	writers.Wait()
}

// startContention repeats createContention until stop is called, because the counts of waiting requests decay.
func (e endpoint) startContention(t *testing.T, keys []string) (stop func()) {
	e.createContention(t, keys)
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		for clock.Sleep(ctx, time.Second) {
			e.createContention(t, keys)
		}
	})
	stop = func() {
		cancel()
		task.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestConsoleInChromium(t *testing.T) {
	b := startBrowser(t)
	cluster := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 2})
	e := newEndpoint(cluster, 0)
	server := httptest.NewServer(e)
	defer server.Close()
	hostileKeys := []string{
		`<script>document.title="injected"</script>`,
		`"'></td></table><img src=x onerror="document.title='injected'">`,
		"{{.}}${1+1}&lt;%3C\\",
		"line\nbreak\x1b[31m\u202egpj.exe",
		strings.Repeat("W", 1024),
	}
	e.putResource(t, "/bucket")

	t.Log("login")
	b.runActions(chromedp.Navigate(server.URL + console.Path))
	b.waitForText("form", "monitor or admin key")
	b.submitLogin(testnode.AccessKey, "wrong")
	b.waitForText("[role=alert]", "secret key is wrong")
	stopContention := e.startContention(t, hostileKeys)
	b.submitLogin(testnode.AccessKey, testnode.SecretKey)
	b.waitForText("#state", "healthy")
	b.waitForOnlineDisks(cluster, 8)
	b.waitForCount(".set .segment.filled", 2)

	t.Log("hostile keys remain text")
	for _, key := range hostileKeys {
		b.waitForText("#contention td", fmt.Sprintf("%q", "bucket/"+key))
	}
	b.waitForCount("#contention td *", 0)
	b.requireNoOverflow()
	stopContention()

	t.Log("plots and disk selection")
	b.waitForCount(`#rate path[data-tone=writes][d^=M]`, 1)
	b.waitForCount(`#latency path[d^=M]`, 2)
	b.waitForCount("#load > div", 1)
	b.runActions(chromedp.Click(chromedp.CSS(".disk")))
	b.waitForText("#disk-details", "server0 "+testnode.DiskPath(0))
	b.waitForCount(".disk.dimmed", 4)

	t.Log("content security policy")
	_, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.body.innerHTML = "<b>markup</b>"`))
	require.ErrorContains(t, err, "TrustedHTML")

	t.Log("stopped servers, and a replaced disk that has no quorum to rebuild from")
	cluster.Stop(3)
	b.waitForText("#state", "degraded")
	b.waitForCount(".disk[data-tone=unreachable]", 2)
	b.waitForCount(".set.exhausted", 2)
	b.waitForText("#problems", "server3")
	cluster.Stop(2)
	cluster.ReplaceDisk(1, 0)
	b.waitForText("#state", "unavailable")
	b.waitForText("#healing .item:has(progress)", "server1 "+testnode.DiskPath(0))
	assert.Equal(t, []string{server.URL},
		b.evaluateStrings(`[...new Set(performance.getEntriesByType("resource").map(entry => new URL(entry.name).origin))]`))

	t.Log("logout, then loss of the connection")
	b.runActions(chromedp.Click(chromedp.ID("logout")))
	b.waitForCount("[name=secret_key]", 1)
	b.submitLogin(testnode.AccessKey, testnode.SecretKey)
	b.waitForText("#state", "unavailable")
	b.waitForCount("#error[hidden]", 1)
	server.Close()
	b.waitForText("#error:not([hidden])", "stale")
}
