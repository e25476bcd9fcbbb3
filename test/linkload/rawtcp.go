package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
)

func (c *command) measureRawTCP(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Addresses[c.Index])
	if err != nil {
		return err
	}
	defer listener.Close()
	go serveStreams(listener, make([]byte, c.ShardSize))

	if c.isReceiver() {
		c.waitUntilWarmUp()
		var byteCount atomic.Uint64
		for _, peer := range c.listPeers() {
			conn, err := net.Dial("tcp", c.Addresses[peer])
			if err != nil {
				return err
			}
			go readStream(conn, make([]byte, c.ShardSize), &byteCount)
		}
		fmt.Printf("%.0f MB/s\n", c.measureRate(byteCount.Load))
	}
	<-ctx.Done()
	return nil
}

// serveStreams writes shard to each connection repeatedly, until it closes.
func serveStreams(listener net.Listener, shard []byte) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			for err == nil {
				_, err = conn.Write(shard)
			}
		}()
	}
}

func readStream(conn net.Conn, scratch []byte, byteCount *atomic.Uint64) {
	defer conn.Close()
	for {
		size, err := conn.Read(scratch)
		if err != nil {
			return
		}
		byteCount.Add(uint64(size))
	}
}
