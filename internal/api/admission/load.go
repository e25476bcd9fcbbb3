package admission

import (
	"strconv"
	"time"

	"skerry/internal/base/fair"
)

// Resource names a kind of resource that owners share.
type Resource string

// The resources of a server. A Controller has all but ResourceDisk.
const (
	ResourceProcessors      Resource = "processors"
	ResourceAnonymous       Resource = "anonymous_requests"
	ResourceUploadBuffers   Resource = "upload_buffers"
	ResourceDownloadBuffers Resource = "download_buffers"
	ResourceDocumentBuffers Resource = "document_buffers"
	ResourceBatchKeys       Resource = "batch_keys"
	ResourceSetWrites       Resource = "set_writes"
	ResourceSetDeletions    Resource = "set_deletions"
	ResourceDisk            Resource = "disk"
)

// ResourceUsage is the recent use of one resource.
type ResourceUsage struct {
	Resource Resource
	// Name tells a server's sets, or its disks, apart.
	Name   string
	Owners []fair.Usage
}

// ListUsage returns the usage of each resource of the Controller.
func (c *Controller) ListUsage() []ResourceUsage {
	usages := []ResourceUsage{
		{Resource: ResourceProcessors, Owners: c.processors.slots.ListUsage()},
		{Resource: ResourceAnonymous, Owners: c.anonymous.ListUsage()},
		{Resource: ResourceUploadBuffers, Owners: c.pools[Uploads].ListUsage()},
		{Resource: ResourceDownloadBuffers, Owners: c.pools[Downloads].ListUsage()},
		{Resource: ResourceDocumentBuffers, Owners: c.pools[Documents].ListUsage()},
		{Resource: ResourceBatchKeys, Owners: c.batchKeys.ListUsage()},
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for set, queues := range c.sets {
		if queues.writes != nil {
			usages = append(usages, ResourceUsage{Resource: ResourceSetWrites, Name: strconv.Itoa(set), Owners: queues.writes.ListUsage()})
		}
		usages = append(usages, ResourceUsage{Resource: ResourceSetDeletions, Name: strconv.Itoa(set), Owners: queues.batchSteps.ListUsage()})
	}
	return usages
}

// GetSchedulingDelay returns how long a runnable goroutine has recently waited for a processor.
// Admitted requests wait that long several times, in addition to their wait for a slot.
func (c *Controller) GetSchedulingDelay() time.Duration {
	return time.Duration(c.processors.meanDelay.Load())
}

// GetSlotLimit returns the current number of slots for small requests.
func (c *Controller) GetSlotLimit() int64 { return c.processors.slots.GetOccupancy().Limit }
