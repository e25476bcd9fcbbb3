package compatibility_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/test/cluster"
)

func isPacked(t *testing.T, c *cluster.Cluster, path string) bool {
	// The command fails while a disk lacks a shard, and then prints the location too.
	output, _ := c.RunCommand("locate", "--json", "--config", c.ConfigFile, path)
	var location admin.ObjectLocation
	if err := json.Unmarshal(output, &location); err != nil {
		t.Logf("locate path=%q: %v", path, err)
	}
	return len(location.Extents) > 0 && location.Extents[0].PackedBytes > 0
}

// The first release and the last one have the two encodings of extents.
func TestReleasedObjectsArePacked(t *testing.T) {
	t.Parallel()
	for _, path := range []string{firstReleaseArchive, "testdata/8726206" + archiveSuffix} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := restoreCluster(t, path)
			content, err := os.ReadFile(c.ConfigFile)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(c.ConfigFile, bytes.Replace(content, []byte("heal: {"), []byte("heal: {pack_age: 1s, "), 1), 0o600))
			startAllServers(c)
			c.WaitUntil(time.Minute, func() error {
				_, err := c.RunCommand("upgrade", "finalize", "--yes", "--config", c.ConfigFile)
				return err
			})
			// A pack needs more objects than an archive has.
			filler, fillerCount := openBucket(t, c, "filler"), 0
			_, err = filler.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: filler.name})
			require.NoError(t, err)
			for _, name := range allBuckets {
				c.WaitUntil(2*time.Minute, func() error {
					if isPacked(t, c, name+"/extent/log") {
						return nil
					}
					for range min(serverCount, 40*serverCount-fillerCount) {
						fillerCount++
						filler.putObject(objectSpec{fmt.Sprint(fillerCount), 129 << 10, "text/plain"})
					}
					return fmt.Errorf("the object of bucket=%q is not packed", name)
				})
			}
			c.WaitForState("healthy", time.Minute)
			verifyHealedDisks(t, c, allBuckets)
			verifyAndModifyContents(t, c, allBuckets)
		})
	}
}
