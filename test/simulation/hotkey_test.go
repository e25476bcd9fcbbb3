package simulation

import "time"

// overloadKey gives one gateway more reads, and then more overwrites, of a key than it sends at a time.
// The holder meanwhile does the opposite, which reveals an answer that was shared too widely.
func (in *injector) overloadKey() {
	const requestCount, inlineSize = 8, 100
	key := drawElement(in.random, in.load.listKeys(0)...)
	hosts := in.drawGroup(in.findHolder(key.getBucket(), key.String()), 2)
	holder, gateway := hosts[0], hosts[1]
	read := func(c *client) { c.statObject(key) }
	write := func(c *client) { c.putContent(key, inlineSize) }
	startRequest := func(server *host, send func(*client)) {
		c := in.load.newClient()
		c.gateway = server.process.Load()
		c.clients.Go(func() { send(c) })
	}
	replyDelay := in.random.drawDuration(20*time.Millisecond, 80*time.Millisecond)
	for _, phase := range []struct{ combined, other func(*client) }{{combined: read, other: write}, {combined: write, other: read}} {
		in.addDelay(listLinks([]*host{holder}, []*host{gateway}), 4*replyDelay, replyDelay)
		time.Sleep(2 * replyDelay)
		for index := range requestCount {
			startRequest(gateway, phase.combined)
			if index%(requestCount/2) == 1 {
				startRequest(holder, phase.other)
			}
			time.Sleep(replyDelay / 4)
		}
		if in.random.drawBool(0.25) {
			in.pauseFor(holder, 500*time.Millisecond)
		}
		in.superviseHosts(time.Second, nil)
	}
}
