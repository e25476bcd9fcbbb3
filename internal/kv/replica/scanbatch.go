package replica

import (
	"bytes"
	"sync/atomic"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/message"
	"skerry/internal/kv/voter"
)

// parallelScanDelay is how long one goroutine works alone on a batch. Scans of cached index blocks
// cost less than waking further threads, but the seeks of several disks must overlap.
const parallelScanDelay = time.Millisecond

type answerFunc func(*voter.Voter, *message.ScanRequest) ([]byte, error)

// scanBatch is a request of rpc.ScanBatch in progress.
type scanBatch struct {
	request                     *transport.Request
	answer                      answerFunc
	scans                       []batchedScan
	startedCount, finishedCount atomic.Int32
}

type batchedScan struct {
	call    voter.Call
	replica *replica // nil if the disk is offline
	request *message.ScanRequest

	reply []byte
	err   error
}

func (g *Registry) handleScanBatch(request *transport.Request, answer answerFunc) {
	scans, err := g.decodeScanBatch(request)
	if err != nil {
		request.Fail(err)
		return
	}
	batch := &scanBatch{request: request, answer: answer, scans: scans}
	g.workers.Go(func() {
		timer := time.AfterFunc(parallelScanDelay, func() {
			for range len(scans) - int(batch.startedCount.Load()) {
				g.workers.Go(batch.runScans)
			}
		})
		defer timer.Stop()
		batch.runScans()
	})
}

// decodeScanBatch returns at least one scan, or an error.
func (g *Registry) decodeScanBatch(request *transport.Request) ([]batchedScan, error) {
	const typicalDiskCount = 12
	scans := make([]batchedScan, 0, typicalDiskCount)
	var previousBody []byte
	var scanRequest *message.ScanRequest
	for parts := wire.NewDecoder(request.Payload.Bytes); len(scans) == 0 || parts.Len() > 0; {
		d := wire.NewDecoder(parts.Bytes())
		c, r, err := g.routeRequest(request, d)
		if err != nil {
			return nil, err
		}
		// The first page of a listing asks every disk the same.
		if body := d.Rest(); scanRequest == nil || !bytes.Equal(body, previousBody) {
			previousBody = body
			scanRequest, err = message.DecodeScanRequest(body)
		}
		if err != nil {
			return nil, err
		}
		scans = append(scans, batchedScan{call: c, replica: r, request: scanRequest})
	}
	return scans, nil
}

// runScans runs the scans that no other goroutine has started. The last to finish sends the reply.
func (b *scanBatch) runScans() {
	for {
		index := int(b.startedCount.Add(1)) - 1
		if index >= len(b.scans) {
			return
		}
		scan := &b.scans[index]
		scan.err = errcode.NotVoting
		if scan.replica != nil {
			scan.reply, scan.err = b.answer(scan.replica.voter, scan.request)
		}
		if int(b.finishedCount.Add(1)) == len(b.scans) {
			b.sendReply()
		}
	}
}

func (b *scanBatch) sendReply() {
	capacity := 0
	for _, scan := range b.scans {
		capacity += voter.ReplyPrefixCapacity + len(scan.reply)
	}
	encoded := buffer.Get(capacity)[:0]
	prefix := buffer.Get(voter.ReplyPrefixCapacity)
	for _, scan := range b.scans {
		prefix = scan.call.AppendReplyPrefix(prefix[:0], scan.err)
		encoded = wire.AppendInt(encoded, len(prefix)+len(scan.reply))
		encoded = append(append(encoded, prefix...), scan.reply...)
		buffer.Put(scan.reply)
	}
	buffer.Put(prefix)
	b.request.ReplyOwned(encoded)
}
