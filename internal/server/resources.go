package server

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"runtime/debug"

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
	// The default buffer limits are these fractions of it. Half of each serves uploads, and half downloads.
	requestBufferDivisor = 16
	streamBufferDivisor  = 8
	minDefaultBuffers    = 16 << 20
	maxDefaultBuffers    = 2 << 30
	// memoryPerConnection lets stalled uploads, each with a small body and its connection's buffers, take a third of it.
	memoryPerConnection   = 512 << 10
	minDefaultConnections = 1024
	// A server needs 1/workingMemoryDivisor of its memory for buffers, garbage, recent log entries and the kernel.
	workingMemoryDivisor = 4
	minIndexMemory       = 32 << 20

	// The disks keep at most 1/diskDescriptorDivisor of the descriptors open for reads, and as many
	// are left for files that are being written.
	diskDescriptorDivisor = 8
	minDescriptorsPerDisk = 12
	// fixedDescriptorsPerDisk covers a disk's lock, directories, log segments and index compactions.
	fixedDescriptorsPerDisk = 16
	// descriptorsPerPeer covers the connections to one peer, and their replacements during a reconnection.
	descriptorsPerPeer = 4
	// processDescriptors covers listeners, logs, name resolution and the Go runtime.
	processDescriptors   = 32
	minClientConnections = 16
)

// hostResources is what the operating system grants a process.
type hostResources struct {
	systemMemoryBytes uint64
	// cgroupMemoryBytes is 0 without a limit.
	cgroupMemoryBytes uint64
	// heapLimitBytes is GOMEMLIMIT, or 0 without one.
	heapLimitBytes  uint64
	descriptorLimit uint64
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
	resources := hostResources{systemMemoryBytes: systemBytes, cgroupMemoryBytes: cgroupBytes, descriptorLimit: descriptors.Cur}
	if os.Getenv("GOMEMLIMIT") != "" {
		resources.heapLimitBytes = uint64(debug.SetMemoryLimit(-1))
	}
	return resources, nil
}

// applyDefaults sets the memory limits that the configuration omits, and the descriptors and index memory of each disk.
func (r hostResources) applyDefaults(options *NodeOptions) {
	cluster := *options.Config
	cluster.Memory = r.completeMemoryLimits(cluster.Memory, cluster.CountColocatedServers(options.Self))
	options.Config = &cluster

	diskCount := len(cluster.Servers[options.Self].Disks)
	options.Store.MaxOpenFiles = r.computeMaxOpenFiles(diskCount)
	options.Store.IndexMemoryBytes = r.computeIndexMemory(cluster.Memory, cluster.CountColocatedServers(options.Self)) / int64(diskCount)
}

// computeIndexMemory returns the bytes of page cache that remain for the indexes of a server.
func (r hostResources) computeIndexMemory(caches config.Memory, colocatedCount int) int64 {
	serverBytes := int64(r.computeServerMemory(colocatedCount))
	cacheBytes := int64(caches.ObjectCache + caches.ExtentCache + caches.IndexCache)
	return max(serverBytes-serverBytes/workingMemoryDivisor-cacheBytes, minIndexMemory)
}

// computeServerMemory assumes that colocated servers also share their cgroup, as those of "skerry dev" do.
func (r hostResources) computeServerMemory(colocatedCount int) config.ByteSize {
	hostBytes := min(r.systemMemoryBytes, cmp.Or(r.cgroupMemoryBytes, r.systemMemoryBytes))
	serverBytes := hostBytes / uint64(colocatedCount)
	return config.ByteSize(min(serverBytes, cmp.Or(r.heapLimitBytes, serverBytes)))
}

// computeMaxOpenFiles returns the number of descriptors that one disk keeps open for reads.
func (r hostResources) computeMaxOpenFiles(diskCount int) int {
	share := r.descriptorLimit / diskDescriptorDivisor / uint64(diskCount)
	return int(min(max(share, minDescriptorsPerDisk), disk.DefaultMaxOpenFiles))
}

// countClientDescriptors returns the number of descriptors that neither disks nor peers need.
func (r hostResources) countClientDescriptors(diskCount, peerCount int) (int, error) {
	limit := int(min(r.descriptorLimit, math.MaxInt32))
	descriptorsPerDisk := 2*r.computeMaxOpenFiles(diskCount) + fixedDescriptorsPerDisk
	reservedCount := diskCount*descriptorsPerDisk + peerCount*descriptorsPerPeer + processDescriptors
	if limit < reservedCount+minClientConnections {
		return 0, fmt.Errorf("the limit of %d open files leaves too few for clients: %d disks and %d peers need %d; raise LimitNOFILE or ulimit -n",
			limit, diskCount, peerCount, reservedCount)
	}
	return limit - reservedCount, nil
}

func (r hostResources) completeMemoryLimits(configured config.Memory, colocatedCount int) config.Memory {
	serverBytes := r.computeServerMemory(colocatedCount)
	configured.ObjectCache = cmp.Or(configured.ObjectCache, max(serverBytes/objectCacheDivisor, minDefaultCache))
	configured.ExtentCache = cmp.Or(configured.ExtentCache, configured.ObjectCache/2)
	configured.IndexCache = cmp.Or(configured.IndexCache, max(serverBytes/indexCacheDivisor, minDefaultCache))
	configured.RequestBuffers = cmp.Or(configured.RequestBuffers, boundDefaultBuffers(serverBytes/requestBufferDivisor))
	configured.StreamBuffers = cmp.Or(configured.StreamBuffers, boundDefaultBuffers(serverBytes/streamBufferDivisor))
	return configured
}

func boundDefaultBuffers(size config.ByteSize) config.ByteSize {
	return min(max(size, minDefaultBuffers), maxDefaultBuffers)
}
