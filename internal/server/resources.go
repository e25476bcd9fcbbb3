package server

import (
	"cmp"
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"skerry/internal/config"
	"skerry/internal/storage/disk"
)

const (
	// The default caches are these fractions of a server's memory. They are in the Go heap, which
	// grows to twice its live size, so they take 3/16. The page cache needs the rest for the index.
	objectCacheDivisor = 16
	indexCacheDivisor  = 32
	minDefaultCache    = 32 << 20

	// The disks keep at most 1/diskDescriptorDivisor of the descriptors open for reads. Clients may
	// take three quarters, which leaves the rest to peers and to files that are being written.
	diskDescriptorDivisor = 8
	minDescriptorsPerDisk = 12
)

// hostResources is what the operating system grants a process.
type hostResources struct {
	systemMemoryBytes uint64
	// cgroupMemoryBytes is 0 without a limit.
	cgroupMemoryBytes uint64
	descriptorLimit   uint64
}

func readHostResources() (hostResources, error) {
	systemBytes, err := memlimit.FromSystem()
	if err != nil {
		return hostResources{}, fmt.Errorf("read the size of memory: %w", err)
	}
	cgroupBytes, _ := memlimit.FromCgroup() // a process that cannot read a limit has none to follow
	var descriptors unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
		return hostResources{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return hostResources{systemMemoryBytes: systemBytes, cgroupMemoryBytes: cgroupBytes, descriptorLimit: descriptors.Cur}, nil
}

// applyDefaults sets the cache sizes that the configuration omits, and the descriptors of each disk.
func (r hostResources) applyDefaults(options *NodeOptions) {
	cluster := *options.Config
	cluster.Memory = r.completeCacheSizes(cluster.Memory, cluster.CountColocatedServers(options.Self))
	options.Config = &cluster

	diskCount := uint64(len(cluster.Servers[options.Self].Disks))
	descriptorsPerDisk := r.descriptorLimit / diskDescriptorDivisor / diskCount
	options.Store.MaxOpenFiles = int(min(max(descriptorsPerDisk, minDescriptorsPerDisk), disk.DefaultMaxOpenFiles))
}

// completeCacheSizes assumes that colocated servers also share their cgroup, as those of
// "skerry dev" do. If each has its own, the caches are smaller than they could be.
func (r hostResources) completeCacheSizes(configured config.Memory, colocatedCount int) config.Memory {
	hostBytes := min(r.systemMemoryBytes, cmp.Or(r.cgroupMemoryBytes, r.systemMemoryBytes))
	serverBytes := config.ByteSize(hostBytes / uint64(colocatedCount))
	configured.ObjectCache = cmp.Or(configured.ObjectCache, max(serverBytes/objectCacheDivisor, minDefaultCache))
	configured.IndexCache = cmp.Or(configured.IndexCache, max(serverBytes/indexCacheDivisor, minDefaultCache))
	return configured
}
