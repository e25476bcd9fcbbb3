package clients_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/test/cluster"
)

// runWithEachFault calls test for the death and the stall of every server but
// the gateway, which covers the key's holder and every data shard.
func runWithEachFault(s *session, test func(injectFault func())) {
	c := s.cluster
	for _, server := range c.ListServers()[1:] {
		for _, fault := range []struct {
			name         string
			inject, undo func(servers ...int)
		}{{"kill", c.Kill, c.Start}, {"pause", c.Pause, c.Resume}} {
			s.t.Logf("fault=%s server=%d", fault.name, server)
			test(func() { fault.inject(server) })
			fault.undo(server)
			c.WaitForState("healthy", time.Minute)
		}
	}
}

func TestDownloadSurvivesServerFailure(t *testing.T) {
	s := newSession(t, cluster.New(t, cluster.Options{}), "download")
	expected := generateData(128 << 20)
	s.putObject("large", expected, "")
	actual := make([]byte, len(expected))
	runWithEachFault(s, func(injectFault func()) {
		body := s.openObject("large")
		defer body.Close()
		offset, err := io.ReadFull(body, actual[:8<<20])
		require.NoError(t, err)
		injectFault()
		_, err = io.ReadFull(body, actual[offset:])
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "the download differs from the upload")
	})
}

func TestSamtoolsSurvivesServerFailure(t *testing.T) {
	s := newSession(t, cluster.New(t, cluster.Options{}), "samtools")
	testSamtools(s)
	runWithEachFault(s, func(injectFault func()) {
		var queries errgroup.Group
		queries.SetLimit(4)
		for queryIndex := range 24 {
			queries.Go(func() error { return s.compareRegion(queryIndex) })
			if queryIndex == 8 {
				injectFault()
			}
		}
		require.NoError(t, queries.Wait())
	})
}
