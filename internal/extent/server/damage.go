package server

import (
	"context"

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
	if info, _ := request.Store.StatExtent(e.ID); len(info.Owner) == 0 {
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

// serveExtent runs a long operation, which ends with its request or the Server.
func (s *Server) serveExtent(request diskRequest, operation func(ctx context.Context, e extent.Extent) error) error {
	e := message.ReadExtent(request.body, extent.NewListCodec(), request.Set.DiskCount)
	if request.body.Err() != nil {
		return request.body.Err()
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	return operation(ctx, e)
}
