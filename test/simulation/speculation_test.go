package simulation

import (
	"context"
	"time"

	"skerry/internal/object"
)

// putUnconditionally writes an inline object, so that the write can be speculative.
func (c *client) putUnconditionally(key objectKey) {
	content, etag := c.drawContent(100)
	op := operation{kind: writeObject, key: key, etag: etag}
	_ = c.sendMutation("PutObject", op, func(ctx context.Context, gateway *process) ([]string, error) {
		info, err := gateway.Objects.PutObject(ctx, object.PutRequest{Bucket: key.getBucket(), Key: key.String(), Body: newBody(content)})
		return []string{info.VersionID}, err
	})
}

// isolateSpeculativeWrite leaves a speculative write on up to ParityCount disks, under a token that no
// other has seen. The key is written once more, after reorderingLimit, and read when the holder has returned.
func (in *injector) isolateSpeculativeWrite() {
	const unseenTokenCount = 1000
	key := drawElement(in.random, in.load.listKeys(0)...)
	hosts := in.drawGroup(in.findHolder(key.getBucket(), key.String()), len(in.hosts))
	holder := hosts[0].process.Load()
	in.load.reservedKey.Store(&key)
	defer in.load.reservedKey.Store(nil)
	writer := in.load.newClient()
	writer.usesProxy = false
	writer.clockSkew = 0 // Only a fresh write is speculative.
	writer.gateway = holder
	writer.timeout = 100 * time.Millisecond
	holder.runInProcess(holder.Records.ReleaseIdleLocks)
	writer.putUnconditionally(key) // requests the partition lock

	delay := in.drawLongDelay()
	isolatedCount := drawElement(in.random, 1, in.plan.ParityCount)
	isolated, others := hosts[:isolatedCount], hosts[isolatedCount:]
	in.changeLinks(append(listLinks(isolated, others), listLinks(others, isolated)...), delay, in.network.SetBlackhole)
	returnTime := in.newestFaultEnd
	holder.runInProcess(func() {
		holder.Records.ReleaseIdleLocks()
		view := holder.Replicas.View(holder.Objects.LocateObject(key.getBucket(), key.String()).Set)
		for range unseenTokenCount {
			view.AllocateToken(holder.host.index)
		}
	})
	writer.putUnconditionally(key)
	in.superviseHosts(reorderingLimit+time.Millisecond, nil)
	in.startOverwrites(key)
	in.superviseHosts(time.Until(returnTime)-time.Millisecond, nil)
	// Without these disks, too few may lack the revision to prove that it was not committed.
	for _, h := range others[:drawElement(in.random, 0, in.plan.ParityCount)] {
		in.crashFor(h, 3*time.Second)
	}
	in.readRepeatedly(key)
	in.load.startBurst(key, time.Until(in.newestFaultEnd), false)
}
