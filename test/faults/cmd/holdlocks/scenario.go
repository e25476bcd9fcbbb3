package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/object"
)

const (
	bucket          = "holdlocks"
	messageBytes    = 64_000_000
	lockConcurrency = 8
	// settleTime lets the commit marks and log polls of the previous step end.
	settleTime = time.Second
)

type scenario struct {
	*command
	*member
}

func (s *scenario) measurePhases(ctx context.Context) (r report, err error) {
	for _, phase := range []struct {
		name   string
		result *measurement
		run    func(context.Context) error
	}{
		{"start", &measurement{}, s.createBucket},
		{"without locks", &r.withoutLocks, s.stayIdle},
		{"write", &measurement{}, s.putObjects},
		{"acquire", &r.acquire, s.acquireLocks},
		{"with locks", &r.withLocks, s.stayIdle},
		{"saturated", &r.saturated, s.saturateLinks},
		{"reuse", &r.reuse, s.readOwnKeys},
	} {
		slog.Info("starting", "phase", phase.name)
		own, err := s.measurePhase(ctx, phase.run)
		if err == nil {
			*phase.result, err = s.exchangeMeasurements(ctx, phase.name, own)
		}
		if err != nil {
			return r, fmt.Errorf("phase=%q: %w", phase.name, err)
		}
		phase.result.name = phase.name
	}
	return r, nil
}

func (s *scenario) measurePhase(ctx context.Context, run func(context.Context) error) (measurement, error) {
	s.takeRoundTrips()
	locksBefore, sentBefore, startTime := s.Locks.Stats(), s.countSentBytes(), time.Now()
	err := run(ctx)
	locks, records, sent, seconds := s.Locks.Stats(), s.Records.Stats(), s.countSentBytes(), time.Since(startTime).Seconds()
	return measurement{
		HeldCount: records.HeldLockCount, GrantedCount: locks.GrantedCount,
		TotalExpiryCount: locks.ExpiryCount, TotalAcquisitionCount: records.AcquisitionCount,
		RefreshesPerSecond:    float64(locks.RefreshCount-locksBefore.RefreshCount) / seconds,
		ControlBytesPerSecond: float64(sent[transport.Control]-sentBefore[transport.Control]) / seconds,
		HealBytesPerSecond:    float64(sent[transport.Heal]-sentBefore[transport.Heal]) / seconds,
		RoundTripCounts:       countRoundTrips(s.takeRoundTrips()),
	}, err
}

func (s *scenario) countSentBytes() (total [transport.ClassCount]uint64) {
	for _, peer := range s.Transport.PeerStats() {
		for class, byteCount := range peer.SentBytes {
			total[class] += byteCount
		}
	}
	return total
}

func (s *scenario) createBucket(ctx context.Context) error {
	for s.Admin.GetStatus(ctx).State != health.Healthy {
		if !clock.Sleep(ctx, settleTime) {
			return fmt.Errorf("cluster is not healthy: %w", ctx.Err())
		}
	}
	defer clock.Sleep(ctx, settleTime)
	return retryUntilSuccess(ctx, func() error { return s.Buckets.CreateBucket(ctx, bucket) })
}

func (s *scenario) stayIdle(ctx context.Context) error {
	clock.Sleep(ctx, s.IdleDuration)
	return ctx.Err()
}

func (s *scenario) acquireLocks(ctx context.Context) error {
	defer clock.Sleep(ctx, settleTime)
	return s.readOwnKeys(ctx)
}

// isWritten selects the keys that get an object and a write lock. The others get a read lock.
func (s *scenario) isWritten(keyIndex int) bool { return keyIndex < s.LockCount/2 }

// putObjects writes this server's share of the objects.
func (s *scenario) putObjects(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lockConcurrency)
	for index := s.self; s.isWritten(index); index += len(s.cluster.Servers) {
		group.Go(func() error {
			key := strconv.Itoa(index)
			body := object.Body{Reader: strings.NewReader(key), Size: int64(len(key))}
			_, err := s.Objects.PutObject(ctx, object.PutRequest{Bucket: bucket, Key: key, Body: body})
			return err
		})
	}
	return group.Wait()
}

// readOwnKeys reads, under their locks, the keys whose preferred holder is this server. It bypasses the
// gateway, which selects other holders for 7 s after a short stall although no lock was lost.
func (s *scenario) readOwnKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lockConcurrency)
	for index := range s.LockCount {
		key := s.Objects.LocateObject(bucket, strconv.Itoa(index))
		set := s.Replicas.Sets().Get(key.Set)
		if protocol.FindPartition(key.Set, key.Name, set.AllPositions()) != set.Position {
			continue
		}
		request := &forward.Request{Kind: forward.Read, Key: key, IsForced: true}
		if s.isWritten(index) {
			request.Kind = forward.ReadPredecessor
		}
		group.Go(func() error {
			err := forward.Send(ctx, set, set.Position, request).Err
			if errors.Is(err, record.ErrNotFound) && !s.isWritten(index) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// saturateLinks sends to the next servers of an erasure set, whose links also carry this server's locks.
func (s *scenario) saturateLinks(ctx context.Context) error {
	message, endTime := make([]byte, messageBytes), time.Now().Add(s.Duration)
	set, position := s.cluster.Topology.LocateDisk(topology.DiskRef{Server: s.self})
	disks := s.cluster.Topology.Sets[set].Disks
	group, ctx := errgroup.WithContext(ctx)
	for stream := range s.Streams {
		peer := disks[(position+1+stream)%len(disks)].Server
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(endTime) {
				_, err = s.Transport.Call(ctx, peer, transport.Heal, methodDiscard, message)
			}
			return err
		})
	}
	return group.Wait()
}
