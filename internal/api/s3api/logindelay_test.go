package s3api_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/httpserver"
	"skerry/internal/api/sigv4"
	"skerry/internal/object"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestWaitBehindWrongSecretsCountsAsAgeAndNotAsAClockError(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := testnode.Start(t, testnode.Options{ServerCount: 4})
		node, network, logger := cluster.Nodes[0], memnet.New(1), slog.New(slog.DiscardHandler)
		server, err := httpserver.New(httpserver.Options{Handler: node.NewHTTPHandler(cluster.Config, logger), Stalls: node.Transport.Clock().Stalls(), Logger: logger})
		require.NoError(t, err)
		listener, err := network.Listen("server:80")
		require.NoError(t, err)
		go func() { assert.NoError(t, server.Serve(listener)) }()
		defer server.Close()
		f := &fixture{t: t, address: "server:80", client: &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return network.Dialer("client")(ctx, address)
			},
		}}}
		f = f.withSigner(sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion))
		wrongClient := f.withSigner(sigv4.NewSigner(testnode.AccessKey, "wrong", sigv4.DefaultRegion))
		f.sendRequest("PUT /bucket", "").expectStatus("200")

		var logins sync.WaitGroup
		defer logins.Wait()
		// Each wrong secret delays the next login by 10 ms.
		queueWrongSecrets := func(count int) {
			for range count {
				logins.Go(func() { wrongClient.sendRequest("GET /bucket", "").expectStatus("403 SignatureDoesNotMatch") })
			}
			time.Sleep(time.Millisecond)
		}
		for _, change := range []struct{ requestLine, body, expectedStatus string }{
			{"PUT /bucket/key", "second", "200"}, {"PUT /bucket/key", "", "200"}, {"DELETE /bucket/key", "", "204"},
		} {
			f.putObject("key", "first")
			queueWrongSecrets(300)
			f.sendRequest(change.requestLine, change.body).expectStatus(change.expectedStatus)

			logins.Wait()
			queueWrongSecrets(800)
			logins.Go(func() {
				refusal := f.sendRequest(change.requestLine, change.body).expectStatus("503 ServiceUnavailable")
				assert.NotContains(t, refusal.body, "signing time")
			})
			time.Sleep(7 * time.Second)
			body := object.Body{Reader: strings.NewReader("newer"), Size: 5}
			_, err := cluster.Nodes[1].Objects.PutObject(t.Context(), object.PutRequest{Bucket: "bucket", Key: "key", Body: body})
			require.NoError(t, err)
			logins.Wait()
			f.sendRequest("GET /bucket/key", "").expectBody("newer")
		}
	})
}
