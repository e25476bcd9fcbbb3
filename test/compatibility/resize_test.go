package compatibility_test

import (
	"path/filepath"
	"testing"
	"time"
)

func TestDataOfTheFirstReleaseMovesToNewServers(t *testing.T) {
	t.Parallel()
	c := restoreCluster(t, filepath.Join("testdata", "586ee3e"+archiveSuffix))
	editConfig(t, c, "heal: {", "heal: {garbage_grace: 1s, ")
	initial := c.ListServers()
	startAllServers(c)
	requireRefusal(t, c, "run `skerry upgrade finalize` first", "cluster", "add", "--servers", "8", "--yes")
	runCommand(t, c, "upgrade", "finalize", "--yes")

	added := c.AddServers(serverCount, 1)
	c.Start(added...)
	c.WaitUntilSettled(3 * time.Minute)
	c.RemoveServers(initial...)
	c.WaitUntilSettled(3 * time.Minute)
	c.Kill(initial...)
	copy(c.Endpoints, c.Endpoints[added[0]:]) // The verification uses the first endpoints.
	verifyAndModifyContents(t, c, []string{indexedBucket, tailBucket, degradedBucket})
}
