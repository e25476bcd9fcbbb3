package compatibility_test

import (
	"testing"
	"time"
)

func TestDataOfTheFirstReleaseMovesToNewServers(t *testing.T) {
	t.Parallel()
	c := restoreCluster(t, firstReleaseArchive)
	editConfig(t, c, "heal: {", "heal: {garbage_grace: 1s, ")
	initial := c.ListServers()
	startAllServers(c)

	added := c.AddServers(serverCount, 1)
	c.Start(added...)
	c.WaitUntilSettled(3 * time.Minute)
	c.RemoveServers(initial...)
	c.WaitUntilSettled(3 * time.Minute)
	c.Kill(initial...)
	copy(c.Endpoints, c.Endpoints[added[0]:]) // The verification uses the first endpoints.
	verifyAndModifyContents(t, c, allBuckets)
}
