// Command linkload measures the transport's flow control: the rate of large transfers between
// machines, and the latency of Small and Control calls beside them. Run one process on each
// machine, with equal flags but --index. Each receiver prints one line.
package main

import (
	"context"
	"time"

	"github.com/alecthomas/kong"
)

// shutdownDelay lets the other processes finish although their clocks differ a little.
const shutdownDelay = time.Second

type command struct {
	Addresses []string `required:"" placeholder:"HOST:PORT" help:"Listening addresses of all processes."`
	Index     int      `required:"" help:"Index of this process in --addresses."`
	StartAt   int64    `required:"" placeholder:"SECONDS" help:"Unix time at which the warm-up starts."`

	WarmUp        time.Duration `default:"2s" help:"Unmeasured load before the measurement."`
	Duration      time.Duration `default:"30s" help:"Length of the measurement."`
	ReceiverCount int           `name:"receivers" default:"1" help:"Processes, from index 0, that read from all others."`
	StreamCount   int           `name:"streams" default:"8" help:"Concurrent reads of each receiver. A read takes one shard from every peer."`
	ShardSize     int           `default:"1048576" help:"Bytes of a shard."`
	ReadInterval  time.Duration `help:"Idle time after each read, which makes the load bursty."`
	RawTCP        bool          `name:"raw-tcp" help:"Measure the limit instead: one plain TCP stream from every peer."`
}

func main() {
	var c command
	parser := kong.Parse(&c, kong.Description("Measure large transfers and the latency of calls beside them."))
	if c.Index < 0 || c.Index >= len(c.Addresses) || len(c.Addresses) < 2 {
		parser.Fatalf("index=%d with %d addresses, expected an index into at least 2", c.Index, len(c.Addresses))
	}
	ctx, cancel := context.WithDeadline(context.Background(), c.getMeasurementStart().Add(c.Duration+shutdownDelay))
	defer cancel()
	if c.RawTCP {
		parser.FatalIfErrorf(c.measureRawTCP(ctx))
	} else {
		parser.FatalIfErrorf(c.measureTransport(ctx))
	}
}

func (c *command) isReceiver() bool { return c.Index < c.ReceiverCount }

func (c *command) waitUntilWarmUp() { time.Sleep(time.Until(time.Unix(c.StartAt, 0))) }

func (c *command) getMeasurementStart() time.Time { return time.Unix(c.StartAt, 0).Add(c.WarmUp) }

func (c *command) listPeers() (peers []int) {
	for index := range c.Addresses {
		if index != c.Index {
			peers = append(peers, index)
		}
	}
	return peers
}

// measureRate returns the growth of countBytes during the measurement, in MB/s.
func (c *command) measureRate(countBytes func() uint64) float64 {
	time.Sleep(time.Until(c.getMeasurementStart()))
	initialCount := countBytes()
	time.Sleep(c.Duration)
	return float64(countBytes()-initialCount) / c.Duration.Seconds() / 1e6
}
