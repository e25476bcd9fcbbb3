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
	_ = c.sendMutation("PutObject", op, func(ctx context.Context, gateway *process) error {
		_, err := gateway.Objects.PutObject(ctx, object.PutRequest{Bucket: key.getBucket(), Key: key.String(), Body: newBody(content)})
		return err
	})
}

// isolateSpeculativeWrite leaves a speculative write on its holder's disk alone, under a token that no peer
// has seen. The key is written once more, after reorderingLimit, and read when the holder has returned.
func (in *injector) isolateSpeculativeWrite() {
	const unseenTokenCount = 1000
	key := drawElement(in.random, in.load.listKeys(0)...)
	hosts := in.drawGroup(in.findHolder(key.getBucket(), key.String()), len(in.hosts))
	holder := hosts[0].process.Load()
	writer := in.load.newClient()
	writer.usesProxy = false
	writer.gateway = holder
	writer.timeout = 100 * time.Millisecond
	holder.runInProcess(holder.Records.ReleaseIdleLocks)
	writer.putUnconditionally(key) // requests the partition lock

	delay := in.drawLongDelay()
	in.changeLinks(append(listLinks(hosts[:1], hosts[1:]), listLinks(hosts[1:], hosts[:1])...), delay, in.network.SetBlackhole)
	holder.runInProcess(func() {
		holder.Records.ReleaseIdleLocks()
		view := holder.Replicas.View(holder.Objects.LocateObject(key.getBucket(), key.String()).Set)
		for range unseenTokenCount {
			view.AllocateToken(holder.host.index)
		}
	})
	writer.putUnconditionally(key)
	in.overwriteAndRead(key, delay)
}
