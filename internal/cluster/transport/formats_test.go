package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
)

// slowFormats stays at format.Version4, and takes a second to record a later version.
type slowFormats struct{ raised chan format.Versions }

func (slowFormats) GetVersions() format.Versions {
	return format.Versions{Disk: format.Version4, Cluster: format.Version4}
}

func (f slowFormats) RaiseVersions(versions format.Versions) {
	if !f.GetVersions().Includes(versions) {
		time.Sleep(time.Second)
		f.raised <- versions
	}
}

func TestConnectionIsClosedOnlyIfItsPeerHasNotConfirmedARequiredVersion(t *testing.T) {
	prepared := format.Versions{Disk: format.Version5, Cluster: format.Version4}
	for delay, isConfirmed := range map[time.Duration]bool{100 * time.Millisecond: false, 2 * time.Second: true} {
		runCluster(t, 2, func(t *testing.T, c *testCluster) {
			formats := slowFormats{raised: make(chan format.Versions, 8)}
			for index, server := range c.servers {
				server.Close()
				c.startServer(index, func(options *Options) { options.Formats = formats })
			}
			time.Sleep(time.Second)
			s := c.servers[0].getPeer(1).session.Load()
			c.servers[0].InformPeers(prepared, format.Version4)
			time.Sleep(delay)
			require.NoError(t, s.ctx.Err())
			c.servers[0].InformPeers(prepared, format.Version5)
			require.Equal(t, isConfirmed, s.ctx.Err() == nil, "delay=%v", delay)
			require.Equal(t, prepared, <-formats.raised)
		})
	}
}
