// Package message encodes the requests about extent shards, and sends them to a disk.
//
// Every request starts with the set's prefix. A reply to rpc.BatchShards or rpc.PutShard starts with
// the disk's epochs. The other replies end with an errcode.Code, so that the data before
// it starts at the beginning of a pooled buffer.
package message

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
)

const (
	// PollInterval is how often an operation that waits for several disks looks for those that lag.
	PollInterval = 25 * time.Millisecond
	// LagTimeout is how long a responsive disk may lag behind the others.
	LagTimeout = 750 * time.Millisecond
	// QuorumTimeout fails an operation that cannot proceed without lagging disks. S3 clients time out after 30 s.
	QuorumTimeout = 20 * time.Second
)

// ErrDiskTimeout is the failure of a disk for which an operation has stopped waiting.
var ErrDiskTimeout = errors.New("disk did not answer in time")

// Caller sends requests to single disks.
type Caller struct {
	transport *transport.Transport
	sets      *quorum.Sets
}

// NewCaller returns a Caller for the disks of sets.
func NewCaller(peers *transport.Transport, sets *quorum.Sets) *Caller {
	return &Caller{transport: peers, sets: sets}
}

// NewRequest returns the prefix of a request to set.
func (c *Caller) NewRequest(set int) []byte {
	return c.sets.Get(set).AppendPrefix(make([]byte, 0, 64))
}

// NewExtentRequest returns a request whose body ReadExtent decodes.
func (c *Caller) NewExtentRequest(set int, e extent.Extent) []byte {
	codec := extent.NewListCodec()
	return codec.AppendExtent(c.NewRequest(set), e)
}

// CallDisk returns the reply without its status, in a buffer that may be recycled.
func (c *Caller) CallDisk(
	ctx context.Context, set, position int, class transport.Class, method rpc.Method, parts ...[]byte,
) ([]byte, error) {
	reply, err := c.transport.Call(ctx, c.FindServer(set, position), class, method, parts...)
	if err != nil {
		return nil, err
	}
	if len(reply) == 0 {
		return nil, wire.ErrMalformed
	}
	if err := errcode.Code(reply[len(reply)-1]).Err(); err != nil {
		return nil, err
	}
	return reply[:len(reply)-1], nil
}

// IsResponsive reports whether the server of a disk answers in time.
func (c *Caller) IsResponsive(set, position int) bool {
	return c.transport.Health().IsResponsive(c.FindServer(set, position))
}

// FindServer returns the server of a disk.
func (c *Caller) FindServer(set, position int) int { return c.sets.Get(set).Servers[position] }

// AppendStatus appends the code of err.
func AppendStatus(b []byte, err error) []byte { return append(b, byte(ClassifyError(err))) }

// ClassifyError returns the code of a disk's error.
func ClassifyError(err error) errcode.Code { return errcode.Classify(err, errcode.DiskFailed) }

// DescribeDiskError adds the disk's position to err.
func DescribeDiskError(position int, err error) error {
	return fmt.Errorf("position=%d: %w", position, err)
}
