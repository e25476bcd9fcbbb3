package extent

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

const (
	// maxQueuedBytes bounds the requests waiting for one disk. Each is charged
	// its payload, and requestOverheadBytes for its goroutine and reply.
	maxQueuedBytes       = 256 << 20
	requestOverheadBytes = 32 << 10
	// maxBulkReads bounds one disk's read buffers, and keeps downloads from
	// filling the disk's queue ahead of small requests.
	maxBulkReads = 8
)

// localDisk is the protocol state of one of this server's disks.
type localDisk struct {
	queuedBytes, bulkReads *semaphore.Weighted
	// healCallCounts has the outstanding reads of this disk's repairs, by the position of their source.
	healCallCounts [quorum.MaxDiskCount]atomic.Int32

	mutex   sync.Mutex
	uploads map[disk.ExtentID]*shardUpload
	// abortedIDs keeps a write that arrives after its abort from starting a new upload.
	abortedIDs recentIDs
}

func newLocalDisk() *localDisk {
	return &localDisk{
		queuedBytes: semaphore.NewWeighted(maxQueuedBytes),
		bulkReads:   semaphore.NewWeighted(maxBulkReads),
		uploads:     make(map[disk.ExtentID]*shardUpload),
	}
}

// diskRequest is a request that was admitted to a local disk.
type diskRequest struct {
	*transport.Request
	set        *quorum.Set
	viewDigest uint64
	store      *disk.Store
	body       *wire.Decoder
}

// diskHandler returns the whole reply, in a buffer that the transport recycles.
type diskHandler func(diskRequest) []byte

func (s *Service) registerHandlers() {
	for method, serve := range map[transport.Method]func(diskRequest) ([]byte, error){
		rpc.WriteShard:     s.serveWrite,
		rpc.ReadShard:      s.serveRead,
		rpc.VerifyShard:    s.serveVerify,
		rpc.RepairShard:    s.serveRepair,
		rpc.GetExtentOwner: serveGetOwner,
		rpc.ListExtents:    serveList,
	} {
		handler := func(request diskRequest) []byte { return appendStatus(serve(request)) }
		s.transport.Handle(method, func(request *transport.Request) {
			if err := s.dispatchRequest(request, handler); err != nil {
				request.Reply(appendStatus(nil, err))
			}
		})
	}
	for method, handler := range map[transport.Method]diskHandler{rpc.BatchShards: s.serveBatch, rpc.PutShard: servePut} {
		s.transport.Handle(method, func(request *transport.Request) {
			if method == rpc.PutShard && s.tryServePlaceholder(request) {
				return
			}
			if err := s.dispatchRequest(request, handler); err != nil {
				request.Fail(err)
			}
		})
	}
}

func appendStatus(b []byte, err error) []byte { return append(b, byte(classifyError(err))) }

// findStore returns the local disk of set.
func (s *Service) findStore(set int) (*disk.Store, error) {
	if s.getLocalDisk(set) != nil {
		if store := s.replicas.Store(set); store != nil {
			return store, nil
		}
	}
	return nil, fmt.Errorf("set=%d: %w", set, disk.ErrOffline)
}

// dispatchRequest moves request off the transport's read loop, or refuses it.
func (s *Service) dispatchRequest(request *transport.Request, handler diskHandler) error {
	payload := request.Payload.Keep()
	body := wire.NewDecoder(payload)
	set, viewDigest, err := quorum.ReadPrefix(body, s.sets)
	if err != nil {
		return err
	}
	store, err := s.findStore(set.Index)
	if err != nil {
		return err
	}
	queuedBytes, cost := s.getLocalDisk(set.Index).queuedBytes, int64(len(payload)+requestOverheadBytes)
	if !queuedBytes.TryAcquire(cost) {
		return disk.ErrBusy
	}
	s.workers.Go(func() {
		request.ReplyOwned(handler(diskRequest{Request: request, set: set, viewDigest: viewDigest, store: store, body: body}))
		buffer.Put(payload)
		queuedBytes.Release(cost)
	})
	return nil
}

func (s *Service) serveVerify(request diskRequest) ([]byte, error) {
	return nil, s.serveExtent(request, func(ctx context.Context, set int, e Extent) error {
		_, err := s.VerifyShard(ctx, set, e, nil)
		s.reportDamage(request, e, err)
		return err
	})
}

func (s *Service) serveRepair(request diskRequest) ([]byte, error) {
	return nil, s.serveExtent(request, func(ctx context.Context, set int, e Extent) error {
		damage := s.CheckShard(set, e)
		if !IsDamage(damage) {
			return damage
		}
		_, err := s.RepairShard(ctx, set, e, nil, nil)
		if err != nil {
			s.reportDamage(request, e, damage)
		}
		return err
	})
}

// serveExtent runs a long operation, which ends with its request or the Service.
func (s *Service) serveExtent(request diskRequest, operation func(ctx context.Context, set int, e Extent) error) error {
	e := s.readRequestExtent(request.body, &listCodec{hasCodings: true})
	if request.body.Err() != nil {
		return request.body.Err()
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	return operation(ctx, request.set.Index, e)
}

func serveGetOwner(request diskRequest) ([]byte, error) {
	id := readExtentID(request.body)
	if request.body.Err() != nil {
		return nil, request.body.Err()
	}
	info, err := request.store.StatExtent(id)
	return append([]byte(nil), info.Owner...), err
}

func (s *Service) serveBatch(request diskRequest) []byte {
	epochs := request.set.View.LocalEpochs()
	a, ids := readBatch(request.body)
	if request.body.Err() != nil {
		return request.set.AppendReplyPrefix(nil, request.viewDigest, epochs, errcode.Malformed)
	}
	actionErr := s.applyAction(request, a, ids)
	var reports []byte
	for _, id := range ids {
		info, err := request.store.StatExtent(id)
		err = cmp.Or(actionErr, err)
		reports = shardReport{status: classifyError(err), fenced: info.Fenced, storedSize: info.Size}.appendTo(reports)
	}
	return append(request.set.AppendReplyPrefix(nil, request.viewDigest, epochs, 0), reports...)
}

func (s *Service) applyAction(request diskRequest, a action, ids []disk.ExtentID) error {
	switch a {
	case actionFence, actionUnfence:
		return request.store.SetExtentFences(a == actionFence, ids...)
	case actionRemoveFenced:
		return request.store.RemoveFencedExtents(ids...)
	case actionAbort:
		s.getLocalDisk(request.set.Index).abortUploads(ids)
	case actionDiscard:
		s.getLocalDisk(request.set.Index).abortUploads(ids)
		return request.store.RemoveExtents(ids...)
	}
	return nil
}
