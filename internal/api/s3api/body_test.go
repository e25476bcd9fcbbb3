package s3api

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/apierror"
	"skerry/internal/api/httpserver"
	"skerry/internal/testutil/virtualtime"
)

func TestUploadMustSustainMinimumRate(t *testing.T) {
	for bytesPerSecond, expectTimeout := range map[int]bool{1000: true, 1200: false} {
		virtualtime.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			go func() {
				defer client.Close()
				for range 300 {
					time.Sleep(time.Second)
					_, _ = client.Write(make([]byte, bytesPerSecond))
				}
			}()
			_, err := io.Copy(io.Discard, &bodyReader{source: server, connection: &httpserver.Connection{Conn: server}})
			if expectTimeout {
				assert.Equal(t, "RequestTimeout", apierror.ClassifyError(err).Code)
			} else {
				assert.NoError(t, err)
			}
			server.Close()
			time.Sleep(time.Hour)
		})
	}
}
