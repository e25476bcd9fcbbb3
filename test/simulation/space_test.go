package simulation

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// filledCapacity is the size that a filled disk reports. Its reserve is then 20 MiB.
	filledCapacity = 1 << 30
	// spaceReportDelay covers a disk's next measurement of its free space, and the expiry of its last report to the holders.
	spaceReportDelay = 3 * time.Second
)

// getDiskUsage returns the zero value, which means no limit, unless the disks of h are filled.
func (h *host) getDiskUsage() vfs.DiskUsage {
	if freeBytes := h.freeBytes.Load(); freeBytes > 0 {
		return vfs.DiskUsage{TotalBytes: filledCapacity, AvailBytes: freeBytes}
	}
	return vfs.DiskUsage{}
}

// fillDisks usually fills the disks of more than ParityCount servers.
func (in *injector) fillDisks(target *host) {
	count := drawElement(in.random, in.plan.ParityCount, in.plan.ParityCount+1, in.drawCountAboveParity())
	in.fillDisksFor(in.drawGroup(target, count), in.drawFaultDuration()+time.Second)
}

func (in *injector) drawCountAboveParity() int {
	return in.plan.ParityCount + 1 + in.random.IntN(in.plan.WriteQuorum())
}

// fillDisksFor leaves less than the reserve on the disks of hosts, like another program that fills their filesystems.
func (in *injector) fillDisksFor(hosts []*host, duration time.Duration) {
	for _, h := range hosts {
		in.logEvent("fill server=%d duration=%v", h.index, duration)
		h.freeBytes.Store(16 << 20)
		in.undoAfter(duration, func() { h.freeBytes.Store(0) })
	}
	if end := time.Now().Add(duration + spaceReportDelay); end.After(in.fullReportEnd) {
		in.fullReportEnd = end
	}
}

// writeToFullSet writes and reads one key before and after more than ParityCount disks notice that they are full.
func (in *injector) writeToFullSet() {
	key := drawElement(in.random, in.load.listKeys(0)...)
	count := drawElement(in.random, in.plan.ParityCount+1, in.drawCountAboveParity())
	in.fillDisksFor(in.drawGroup(drawElement(in.random, in.hosts...), count), in.random.drawDuration(6*time.Second, 12*time.Second))
	user := in.load.newClient()
	user.timeout = time.Second
	for endTime := in.newestFaultEnd.Add(time.Second); time.Now().Before(endTime); {
		drawElement(in.random, user.putObject, user.putObject, user.deleteObject)(key)
		drawElement(in.random, user.getObject, user.listOneKey)(key)
		in.superviseHosts(in.random.drawDuration(50*time.Millisecond, time.Second), nil)
	}
}
