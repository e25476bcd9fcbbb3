package s3api_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/s3api"
	"skerry/internal/api/sigv4"
	"skerry/internal/object/access"
)

func TestReadThatPrecedesTheDetectionOfAFreezeRefusesARevokedKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const lastChunk = "0\r\n\r\n"
		f := newFixture(t, s3api.Options{})
		f.putObject("patient", "data")
		for requestLine, expected := range map[string]string{
			"GET /bucket/patient": "403 InvalidAccessKeyId", "HEAD /bucket/patient": "403",
			"GET /bucket/absent": "403 InvalidAccessKeyId", "GET /bucket": "403 InvalidAccessKeyId",
		} {
			key, err := f.cluster.Nodes[1].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadOnly})
			require.NoError(t, err)
			request := f.withSigner(sigv4.NewSigner(key.ID, string(key.Secret), sigv4.DefaultRegion)).buildRequest(requestLine, "", "Expect: 100-continue")
			// The server waits for the end of this empty body after it has authenticated the request.
			request.TransferEncoding = []string{"chunked"}
			request.Body = io.NopCloser(strings.NewReader(""))
			conn := f.sendPartially(request, len(lastChunk))
			responses := bufio.NewReader(conn)
			f.readResponse(http.ReadResponse(responses, request)).expectStatus("100")

			require.NoError(t, f.cluster.Nodes[1].Keys.RevokeKey(t.Context(), key.ID))
			stalls := f.cluster.Nodes[0].Transport.Clock().Stalls()
			stalls.AdvanceTo(stalls.Now() + access.MaxRevocationDelay + time.Millisecond)
			_, err = io.WriteString(conn, lastChunk)
			require.NoError(t, err)
			f.readResponse(http.ReadResponse(responses, request)).expectStatus(expected)
		}
	})
}
