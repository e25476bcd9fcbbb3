package testnode

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/server"
	"skerry/internal/storage/media"
	"skerry/internal/testutil/modeldisk"
)

// hardDiskSegmentSize is large enough that the seeks for new segments do not dominate.
const hardDiskSegmentSize = 4 << 20

func (c *Cluster) newFilesystem() *vfs.MemFS {
	if c.options.HasHardDisks {
		return vfs.NewMem() // See SegmentSize.
	}
	return vfs.NewCrashableMem()
}

// GetHardDisks returns a server's disks by their paths. They have an effect only with Options.HasHardDisks.
func (c *Cluster) GetHardDisks(index int) map[string]*modeldisk.Disk {
	if c.hardDisks[index] == nil {
		c.hardDisks[index] = map[string]*modeldisk.Disk{}
		for _, path := range c.Config.Servers[index].Disks {
			c.hardDisks[index][path] = modeldisk.New()
		}
	}
	return c.hardDisks[index]
}

// SetDisksInstant calls modeldisk.Disk.SetInstant for every disk.
func (c *Cluster) SetDisksInstant(isInstant bool) {
	for index := range c.Nodes {
		for _, disk := range c.GetHardDisks(index) {
			disk.SetInstant(isInstant)
		}
	}
}

// PowerOff stops a server and empties its page cache.
func (c *Cluster) PowerOff(index int) {
	c.Stop(index)
	for _, disk := range c.GetHardDisks(index) {
		disk.DropPageCache()
	}
}

// UseHardDiskMedia is an Options.Configure for a test that injects the delays of hard disks after the start.
func UseHardDiskMedia(options *server.NodeOptions) { options.Store.Media = media.HDD }
