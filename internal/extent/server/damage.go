package server

import (
	"context"

	"skerry/internal/cluster/quorum"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/kv/repairqueue"
)

// reportDamage queues the local shard of e for repair if err says that it is missing or corrupt. Every
// request that finds such a shard must call it, or the disk would still count as complete.
func (s *Server) reportDamage(request diskRequest, e extent.Extent, err error) {
	if !extent.IsDamage(err) {
		return
	}
	s.damagedShards.Add(1)
	item := repairqueue.Item{Kind: repairqueue.CorruptShard, Key: string(e.ID[:])}
	if info, _ := request.Store.StatExtent(e.ID); len(info.Parent) == 0 {
		item.Kind = repairqueue.AbsentShard
	}
	if queue := s.disks.RepairQueue(request.Set.Index); queue != nil {
		queue.Report(item)
	}
}

func (s *Server) serveVerify(request diskRequest) ([]byte, error) {
	return nil, s.serveExtent(request, func(ctx context.Context, e extent.Extent) error {
		_, err := request.VerifyShard(ctx, e, nil)
		s.reportDamage(request, e, err)
		return err
	})
}

func (s *Server) serveRepair(request diskRequest) ([]byte, error) {
	return nil, s.serveExtent(request, func(ctx context.Context, e extent.Extent) error {
		damage := request.CheckShard(e)
		if !extent.IsDamage(damage) {
			return damage
		}
		err := s.reconstructor.RepairShard(ctx, request.Disk, e)
		if err != nil {
			s.reportDamage(request, e, damage)
		}
		return err
	})
}

func (s *Server) serveExtent(request diskRequest, operation func(ctx context.Context, e extent.Extent) error) error {
	e := message.ReadExtent(request.body, extent.NewListCodec(), request.Set.DiskCount)
	if request.body.Err() != nil {
		return request.body.Err()
	}
	ctx, cancel := s.deriveContext(request)
	defer cancel()
	return operation(ctx, e)
}

// adaptRepairHandler returns the handler of a method whose body is a message.RepairBatch.
func (s *Server) adaptRepairHandler(serve func(context.Context, *quorum.Set, message.RepairBatch) []byte) func(diskRequest) ([]byte, error) {
	return func(request diskRequest) ([]byte, error) {
		batch, err := message.ReadRepairBatch(request.body, request.Set.DiskCount)
		if err != nil || len(batch.Ranges) == 0 {
			return nil, err
		}
		ctx, cancel := s.deriveContext(request)
		defer cancel()
		return serve(ctx, request.Set, batch), nil
	}
}

// deriveContext returns the context of a long operation, which ends with its request or the Server.
func (s *Server) deriveContext(request diskRequest) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(request.Context())
	stopWatching := context.AfterFunc(s.lifetime, cancel)
	return ctx, func() {
		stopWatching()
		cancel()
	}
}
