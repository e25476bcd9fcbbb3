package rebalance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/rebalance/rebalancepb"
)

// rpc.ReportSet takes the index of a set and returns a rebalancepb.SetReport.

const (
	reportTimeout = time.Second
	// minFreeFraction of a destination's disks is left to clients.
	minFreeFraction = 0.03
	// reportPropagationTime exceeds the time in which the disks of a new set learn that their peers are in service.
	reportPropagationTime = 5 * time.Second
)

func (s *Supervisor) handleReportSet(request *transport.Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	m := s.movers.At(d.Int(len(s.services.Replicas.Sets().ListAll()) - 1)).Load()
	if d.Err() != nil || m == nil {
		request.Fail(errcode.NotVoting)
		return
	}
	request.Reply(wire.AppendMessage(nil, m.buildReport()))
}

func (m *mover) buildReport() *rebalancepb.SetReport {
	stats := m.Store.Stats()
	usableBytes := stats.FreeBytes + stats.UsedBytes // Other files may share the filesystem.
	return &rebalancepb.SetReport{
		DutyCycle:        m.Pacer.DutyCycle(m.Set.Index),
		LostDiskCount:    uint32(m.FindLostDisks().Count()),
		ServingDiskCount: uint32(m.FindServingDisks().Count()),
		DroppedEpoch:     m.droppedEpoch.Load(),
		IsAlmostFull:     stats.CapacityBytes > 0 && float64(stats.FreeBytes) <= minFreeFraction*float64(usableBytes),
	}
}

// buildSourceReport does not count a full disk as lost, because its rebuild waits for the space that the move frees.
func (m *mover) buildSourceReport() *rebalancepb.SetReport {
	report := m.buildReport()
	report.LostDiskCount = 0
	for position := range m.FindLostDisks().Positions() {
		if !m.Set.Health[position].IsFull() {
			report.LostDiskCount++
		}
	}
	return report
}

func fetchReport(ctx context.Context, set *quorum.Set, position int) (*rebalancepb.SetReport, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	server := set.Servers[position]
	reply, err := set.Transport.Call(ctx, server, transport.Heal, rpc.ReportSet, wire.AppendInt(nil, set.Index))
	if err != nil {
		return nil, fmt.Errorf("ask %s about set %d: %w", topology.FormatServerName(server), set.Index, err)
	}
	report := &rebalancepb.SetReport{}
	return report, proto.Unmarshal(reply, report)
}

// checkSets returns the reason, if any, for which no data should move to destination now.
func (m *mover) checkSets(ctx context.Context, layout *topology.Topology, destination int) error {
	report, err := m.fetchDestinationReport(ctx, destination)
	if err != nil {
		return err
	}
	err = m.checkReport(layout, destination, report)
	if !isRedundancyError(err) {
		m.redundancyErrorTime = time.Time{}
	} else if m.redundancyErrorTime.IsZero() {
		m.redundancyErrorTime = time.Now()
	}
	return err
}

// redundancyError follows from the disks' latest reports about each other.
type redundancyError struct{ error }

func isRedundancyError(err error) bool { return errors.As(err, new(redundancyError)) }

// filterCause returns the cause to display for err. It omits a redundancyError that outdated reports may explain.
func (m *mover) filterCause(err error) error {
	if isRedundancyError(err) && time.Since(m.redundancyErrorTime) < reportPropagationTime {
		return nil
	}
	return err
}

// checkReport is checkSets with an earlier report of destination.
func (m *mover) checkReport(layout *topology.Topology, destination int, report *rebalancepb.SetReport) error {
	if err := checkSpace(destination, report); err != nil {
		return err
	}
	if err := checkRedundancy(layout, destination, report); err != nil {
		return err
	}
	return checkRedundancy(layout, m.Set.Index, m.buildSourceReport())
}

func checkSpace(destination int, report *rebalancepb.SetReport) error {
	if report.GetIsAlmostFull() {
		return fmt.Errorf("a disk of set %d has less than %.0f%% free space", destination, 100*minFreeFraction)
	}
	return nil
}

func (m *mover) fetchDestinationReport(ctx context.Context, destination int) (*rebalancepb.SetReport, error) {
	set := m.Replicas.Sets().Get(destination)
	positions := set.ResponsivePositions()
	selected := protocol.SelectHolder(rand.Uint64(), positions)
	reports := make([]*rebalancepb.SetReport, set.DiskCount)
	errs := make([]error, set.DiskCount)
	worker.RunConcurrently(slices.Collect((positions | diskset.MaskOf(selected)).Positions()), set.DiskCount, func(_, position int) {
		reports[position], errs[position] = fetchReport(ctx, set, position)
	})
	if errs[selected] != nil {
		return nil, errs[selected]
	}
	// Each disk reports only its own free space, and the disks of a set may differ in size.
	reports[selected].IsAlmostFull = slices.ContainsFunc(reports, (*rebalancepb.SetReport).GetIsAlmostFull)
	m.destinationReport.Store(reports[selected])
	return reports[selected], nil
}

// refreshDestinationReport keeps the duty cycle current during a page, which can take hours.
func (m *mover) refreshDestinationReport(ctx context.Context, destination int) {
	if m.reportLimiter.Allow() {
		_, _ = m.fetchDestinationReport(ctx, destination) // After a failure, the previous report stays in force.
	}
}

// checkRedundancy makes moves yield to healing. For a retiring set, the move is the better repair.
func checkRedundancy(layout *topology.Topology, set int, report *rebalancepb.SetReport) error {
	switch servingCount := int(report.GetServingDiskCount()); {
	case servingCount < layout.Geometry.WriteQuorum():
		return redundancyError{fmt.Errorf("set %d has %d disks in service, below the write quorum of %d", set, servingCount, layout.Geometry.WriteQuorum())}
	case report.GetLostDiskCount() > 0 && layout.Sets[set].State != topology.Retiring:
		return redundancyError{fmt.Errorf("wait for the replacement or rebuild of %d of the disks of set %d", report.GetLostDiskCount(), set)}
	}
	return nil
}
