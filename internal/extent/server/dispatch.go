package server

import (
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/credit"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

const (
	// defaultMaxQueuedBytes bounds the writes of uploads that wait for one disk, and separately all other requests, so that
	// uploads cannot displace reads or healing. Each is charged its payload, and requestOverheadBytes for its goroutine and reply.
	defaultMaxQueuedBytes = 256 << 20
	requestOverheadBytes  = 32 << 10
)

// diskState is the protocol state of one open store. The requests of a hung disk may never
// release their slots, so the next store of its set starts with a new diskState.
type diskState struct {
	store                   *disk.Store
	uploadBytes, otherBytes *semaphore.Weighted
	bulkReads, healReads    *semaphore.Weighted

	mutex   sync.Mutex
	uploads map[disk.ExtentID]*shardUpload
	// waitingReads has the requests that wait for bulkReads, oldest first.
	waitingReads map[objectReader][]*bulkRead
	// abortedIDs keeps a write that arrives after its abort from starting a new upload.
	abortedIDs recentIDs
}

func (s *Server) newDiskState(store *disk.Store) *diskState {
	return &diskState{
		store:        store,
		uploadBytes:  semaphore.NewWeighted(s.maxQueuedBytes),
		otherBytes:   semaphore.NewWeighted(s.maxQueuedBytes),
		bulkReads:    semaphore.NewWeighted(maxBulkReads),
		healReads:    semaphore.NewWeighted(maxRotatingHealReads),
		uploads:      make(map[disk.ExtentID]*shardUpload),
		waitingReads: make(map[objectReader][]*bulkRead),
	}
}

// diskRequest is a request that was admitted to a local disk.
type diskRequest struct {
	*transport.Request
	localshard.Disk
	state      *diskState
	viewDigest uint64
	body       *wire.Decoder
}

// diskHandler returns the whole reply, in a buffer that the transport recycles.
type diskHandler func(diskRequest) []byte

func (s *Server) registerHandlers() {
	credit.Serve(s.transport, s.sets, rpc.GrantShardCredit, s.getSupply)
	for method, serve := range map[rpc.Method]func(diskRequest) ([]byte, error){
		rpc.WriteShard:      s.serveWrite,
		rpc.ReadShard:       s.serveRead,
		rpc.VerifyShard:     s.serveVerify,
		rpc.RepairShard:     s.serveRepair,
		rpc.GetExtentParent: serveGetParent,
		rpc.ListExtents:     serveList,
		rpc.DecodeShards:    s.adaptRepairHandler(s.reconstructor.ServeDecode),
		rpc.OfferShards:     s.adaptRepairHandler(s.reconstructor.ServeOffer),
		rpc.DeliverShards:   s.adaptRepairHandler(s.reconstructor.ServeDelivery),
	} {
		handler := func(request diskRequest) []byte { return message.AppendStatus(serve(request)) }
		s.transport.Handle(method, func(request *transport.Request) {
			if err := s.dispatchRequest(request, method, handler); err != nil {
				request.Reply(message.AppendStatus(nil, err))
			}
		})
	}
	for method, handler := range map[rpc.Method]diskHandler{rpc.BatchShards: s.serveBatch, rpc.PutShard: servePut} {
		s.transport.Handle(method, func(request *transport.Request) {
			if method == rpc.PutShard && s.tryServePlaceholder(request) {
				return
			}
			if err := s.dispatchRequest(request, method, handler); err != nil {
				request.Fail(err)
			}
		})
	}
}

// dispatchRequest moves request off the transport's read loop, or refuses it.
func (s *Server) dispatchRequest(request *transport.Request, method rpc.Method, handler diskHandler) error {
	payload := request.Payload.Keep()
	body := wire.NewDecoder(payload)
	set, viewDigest, err := quorum.ReadPrefix(body, s.sets)
	if err != nil {
		return err
	}
	state, err := s.findDiskState(set.Index)
	if err != nil {
		return err
	}
	queuedBytes, cost := state.otherBytes, int64(len(payload)+requestOverheadBytes)
	if method == rpc.WriteShard || method == rpc.PutShard {
		queuedBytes = state.uploadBytes
	}
	if !queuedBytes.TryAcquire(cost) {
		return disk.ErrBusy
	}
	s.workers.Go(func() {
		target := localshard.Disk{Store: state.store, Set: set}
		request.ReplyOwned(handler(diskRequest{Request: request, Disk: target, state: state, viewDigest: viewDigest, body: body}))
		buffer.Put(payload)
		queuedBytes.Release(cost)
	})
	return nil
}

// findDiskState returns the state of the store that is attached to set.
func (s *Server) findDiskState(set int) (*diskState, error) {
	for state := s.getDiskState(set); state != nil; state = s.getDiskState(set) {
		store := s.disks.Store(set)
		if store == nil {
			break
		}
		if store == state.store {
			return state, nil
		}
		if s.states.At(set).CompareAndSwap(state, s.newDiskState(store)) {
			state.abortAllUploads()
		}
	}
	return nil, fmt.Errorf("set=%d: %w", set, disk.ErrOffline)
}
