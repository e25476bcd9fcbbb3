package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/diskcopy"
	"skerry/internal/storage/device"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
)

// The seeds from firstHardwareSeed to firstVersionSeed move servers to new machines during their faults.
const firstHardwareSeed = 2_000_000

// hardwareMove is one run of `skerry disk copy`. It omits the passes over the open disks, which only shorten the last.
type hardwareMove struct {
	operator *client
	host     *host
	source   *process
	// machine and fs describe the new hardware.
	machine      topology.Machine
	fs           *vfs.MemFS
	copyDuration time.Duration
	// hadBitRot is set if the source was wiped after its bit rot may have been copied.
	hadBitRot bool

	// The following fields are valid once finished is closed.
	finished chan struct{}
	// isAcknowledged means that the previous machine kept its disks closed until the layout had replaced them.
	isAcknowledged bool
	// boundLayout binds the positions to the copies. It is nil if the move failed.
	boundLayout *topology.Topology
}

// startHardwareMove runs in the background, so that the following faults hit any of its steps.
func (in *injector) startHardwareMove(h *host) {
	p := h.process.Load()
	// A copy is an old image if its original votes again, so the fault model must permit a rollback.
	if in.hardwareMove != nil || p == nil || in.isRetired(h) || in.selectDamageTarget(h) != h {
		return
	}
	in.hardwareMoveCount++
	m := &hardwareMove{
		operator: in.load.newClient(), host: h, source: p, machine: in.config.Servers[h.index].Machine,
		fs: vfs.NewCrashableMem(), copyDuration: in.random.drawDuration(time.Millisecond, 2*time.Second), finished: make(chan struct{}),
	}
	m.machine.PeerAddress = fmt.Sprintf("machine%d:9001", in.hardwareMoveCount)
	m.operator.gateway = p
	m.operator.timeout = recoveryTimeout
	in.logEvent("copy server=%d address=%s", h.index, m.machine.PeerAddress)
	in.hardwareMove = m
	in.faults[h.index].isBeingCopied = true
	in.background.Go(func() {
		defer close(m.finished)
		_, err := callServer(m.operator, "CopyDisks", func(ctx context.Context, p *process) (struct{}, error) {
			return struct{}{}, m.replaceDisks(ctx, p)
		})
		m.isAcknowledged = err == nil
		m.activateCopies()
	})
	// Half of the faults start about when the layout is updated.
	delay := in.random.drawDuration(time.Microsecond, 20*in.plan.link.Delay+10*in.plan.maxFsyncLatency)
	in.superviseHosts(delay+drawElement(in.random, 0, m.copyDuration), nil)
}

func (m *hardwareMove) replaceDisks(ctx context.Context, p *process) error {
	source := &diskcopy.Source{
		Self: m.host.index, FS: p.faults, Disks: p.Disks, LayoutRecord: p.LayoutRecord, Pacer: p.Pacer,
		Logger: slog.New(slog.DiscardHandler),
	}
	var request diskcopy.SuspendRequest
	for index := range m.machine.Disks {
		request.Disks = append(request.Disks, index)
	}
	suspension, err := source.Suspend(ctx, request)
	if err != nil {
		return err
	}
	resumption := diskcopy.ResumeRequest{Token: suspension.Token, Machine: m.machine}
	for _, closed := range suspension.Disks {
		err = errors.Join(err, m.copyDisk(ctx, source, closed))
		resumption.Replacements = append(resumption.Replacements, closed.DiskReplacement)
	}
	if !clock.Sleep(ctx, m.copyDuration) || err != nil {
		resumption.Replacements = nil
	}
	return errors.Join(err, source.Resume(ctx, resumption))
}

func (m *hardwareMove) copyDisk(ctx context.Context, source *diskcopy.Source, closed diskcopy.ClosedDisk) error {
	directory := m.machine.Disks[closed.Index]
	files, err := source.ListFiles(closed.Index)
	if err := errors.Join(err, volume.PrepareImage(m.fs, directory)); err != nil {
		return err
	}
	for _, file := range files {
		output, err := m.fs.Create(m.fs.PathJoin(directory, file.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(source.SendFile(ctx, closed.Index, file.Name, output), output.Sync(), output.Close()); err != nil {
			return err
		}
	}
	for _, subdirectory := range volume.ListImageDirectories() {
		if err := device.SyncDirectory(m.fs, m.fs.PathJoin(directory, subdirectory)); err != nil {
			return err
		}
	}
	return volume.StageImageIdentity(m.fs, directory, closed.Identity)
}

// activateCopies first updates the layout, so that an unanswered binding cannot take effect
// later. An operator would instead repeat the command once the previous machine has stopped.
func (m *hardwareMove) activateCopies() {
	m.operator.gateway = nil
	m.operator.timeout = requestTimeout
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(statusInterval) {
		layout, err := m.operator.republishLayout()
		if err != nil {
			continue
		}
		activePaths, err := diskcopy.ActivateCopies(m.fs, layout, m.host.index, m.machine.Disks)
		assert.NoError(m.operator.t, err)
		if len(activePaths) > 0 {
			m.boundLayout = layout
		}
		return
	}
	m.operator.reportViolation("recovery: the copy of server=%d cannot read the layout", m.host.index)
}

// completeHardwareMove starts the new machine if its copies are ready, and reports whether no move is running any more.
func (in *injector) completeHardwareMove() bool {
	m := in.hardwareMove
	if m == nil {
		return true
	}
	if p := m.host.process.Load(); p != nil && p.isPaused.Load() {
		return false
	}
	select {
	case <-m.finished:
	default:
		return false
	}
	in.hardwareMove = nil
	in.faults[m.host.index].isBeingCopied = false
	if m.boundLayout != nil {
		in.startNewMachine(m)
	}
	return true
}

func (in *injector) waitForHardwareMove() {
	for !in.completeHardwareMove() {
		in.superviseHosts(supervisionInterval, nil)
	}
}

func (in *injector) startNewMachine(m *hardwareMove) {
	h := m.host
	state := &in.faults[h.index]
	// Otherwise the move counts as no loss, and ParityCount other hosts may lose their data at once.
	mayHaveVoted := !m.isAcknowledged || h.process.Load() != m.source
	state.hasLostData = state.hasLostData || mayHaveVoted
	state.hasBitRot = state.hasBitRot || m.hadBitRot
	state.restoredProcess = nil
	in.logEvent("switch server=%d address=%s mayHaveVoted=%v", h.index, m.machine.PeerAddress, mayHaveVoted)
	in.addCount("movedServers", 1)
	in.abandonMachine(m)

	moved := *in.config
	moved.Servers = slices.Clone(moved.Servers)
	moved.Servers[h.index].Machine = m.machine
	moved.Topology = moved.Topology.NewDraft()
	moved.Topology.Epoch = topology.InitialEpoch
	if h.index < len(moved.Topology.Servers) {
		moved.Topology.Servers[h.index].Machine = m.machine
	}
	in.config = &moved
	h.address = m.machine.PeerAddress
	h.fs = m.fs
	h.badSectors = &faultfs.BadSectors{}
	state.snapshots = nil
	in.takeSnapshot(h)
	in.startHost(h)
}

// abandonMachine leaves the previous machine running beside the new one, until it exits by itself or the operator disables it.
func (in *injector) abandonMachine(m *hardwareMove) {
	h := m.host
	// A disk that was wiped during the copy has an ID that the layout does not refuse.
	hasOtherDisk := slices.ContainsFunc(m.machine.Disks, func(path string) bool {
		id, err := volume.ReadID(h.fs, path)
		return err != nil || !m.boundLayout.Servers[h.index].IsDiskReplaced(id)
	})
	if hasOtherDisk {
		in.crashHost(h, 0)
	}
	p := h.process.Swap(nil)
	if p == nil {
		return
	}
	delay := in.drawFaultDuration()
	in.recordFaultEnd(delay)
	in.background.Go(func() {
		select {
		case <-p.Disks.Replaced():
		case <-time.After(delay):
			in.addCount("disabledMachines", 1)
		}
		p.endLifetime()
		p.listener.Close()
		p.runInProcess(p.closeNode)
	})
}
