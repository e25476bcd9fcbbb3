package simulation

import (
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/object/codec"
	objectpack "skerry/internal/object/pack"
)

func listPackSchedules() []schedule {
	return []schedule{
		{name: "writesDuringPacking", run: (*injector).writeDuringPacking},
		{name: "replacementsDuringPacking", run: (*injector).replaceDisksDuringPacking},
		{name: "removalDuringPacking", run: (*injector).removePackDuringPacking},
		{name: "swapInFlight", run: (*injector).removePackDuringSwap},
	}
}

// steppedCall is a creation or removal of a pack that stops before and after each of its steps, until the schedule advances it.
type steppedCall struct {
	*injector
	// The call waits while stopCount exceeds permittedCount.
	stopCount, permittedCount atomic.Int64
	hasEnded                  atomic.Bool
}

func (in *injector) startSteppedCall(call func(objectpack.Throttle)) *steppedCall {
	s := &steppedCall{injector: in}
	waitForSchedule := func() {
		for stopCount := s.stopCount.Add(1); stopCount > s.permittedCount.Load() && !s.hasEnded.Load(); {
			if !clock.Sleep(in.load.lifetime, time.Millisecond) {
				return
			}
		}
	}
	in.load.clients.Go(func() {
		defer s.hasEnded.Store(true)
		call(func(work func()) {
			waitForSchedule()
			work()
			waitForSchedule()
		})
	})
	s.waitForStop()
	return s
}

// waitForStop returns false if the call has ended. Its client's timeout bounds the wait.
func (s *steppedCall) waitForStop() bool {
	s.superviseUntil(2*requestTimeout, func() bool { return s.hasEnded.Load() || s.stopCount.Load() > s.permittedCount.Load() })
	return !s.hasEnded.Load()
}

// advance runs the call to its next stop, and returns false if it has ended.
func (s *steppedCall) advance() bool {
	s.permittedCount.Add(1)
	return s.waitForStop()
}

// release lets the call run to its end, and returns at once.
func (s *steppedCall) release() { s.permittedCount.Store(1 << 30) }

func (s *steppedCall) finish() {
	s.release()
	s.waitForStop()
}

// directedPack is a pack that a schedule creates for a key which the workload leaves alone.
type directedPack struct {
	*steppedCall
	key objectKey
	ref recordname.PackRef
	// creator sends the creation, and operator all other requests.
	creator, operator *client
}

func (in *injector) startDirectedPack() *directedPack {
	p := &directedPack{key: drawElement(in.random, in.load.listKeys(0)...), operator: in.load.newPackClient()}
	in.load.reservedKey.Store(&p.key)
	p.operator.putContent(p.key, p.operator.drawMemberSize())
	// The links of the creating server can be delayed only if it is not the holder.
	holder := in.findHolder(p.key.getBucket(), p.key.String())
	p.creator = in.load.newPackClient()
	p.creator.gateway = in.drawGroup(holder, 2)[1].process.Load()
	p.operator.gateway = holder.process.Load()
	p.ref = recordname.PackRef{Set: in.getLayout().LocateSet(p.key.getBucket(), p.key.String()), DataID: extent.NewDataID()}
	p.steppedCall = in.startSteppedCall(func(throttle objectpack.Throttle) { _ = p.creator.createPack(p.key, p.ref.DataID, throttle) })
	return p
}

// advanceToSwaps returns true once the pack has a record, and false if the creation has ended before.
func (p *directedPack) advanceToSwaps() bool {
	for !p.hasRecord() {
		if !p.advance() {
			return false
		}
	}
	return true
}

func (p *directedPack) hasRecord() bool {
	_, err := callServer(p.operator, "ReadPack", func(ctx context.Context, gateway *process) (*objectpack.Pack, error) {
		return gateway.Packs.Read(ctx, codec.LocatePack(p.ref))
	})
	return err == nil
}

// verify ends the schedule with reads of the key, before the workload can overwrite it.
func (p *directedPack) verify() {
	defer p.load.reservedKey.Store(nil)
	p.finish()
	members, _ := p.operator.listMembers(p.key)
	p.operator.verifyMembers(members)
	p.operator.getObject(p.key)
	p.readRepeatedly(p.key)
}

// writeDuringPacking writes a member between two steps of its packing. An overwrite has the same size, so that only the condition of the swap excludes it.
func (in *injector) writeDuringPacking() {
	p := in.startDirectedPack()
	members, _ := p.operator.listMembers(p.key)
	for len(members) > 0 && p.advance() {
		switch in.random.IntN(12) {
		case 0, 1:
			p.operator.putContent(p.key, int(members[0].Size))
		case 2:
			p.operator.deleteKey(p.key)
		case 3:
			p.operator.startWrites(p.key)
		}
	}
	p.verify()
}

// replaceDisksDuringPacking replaces disks that hold shards of a pack without a record, which no repair restores.
// Each catches up before the next. Afterwards, the pack must either lack a record or have its full redundancy.
func (in *injector) replaceDisksDuringPacking() {
	p := in.startDirectedPack()
	for len(in.listShardHolders(p.ref.FormatName())) == 0 && p.advance() {
	}
	// The extent is verified next, and survives that only with at most ParityCount losses.
	remaining := in.drawGroup(p.creator.gateway.host, in.plan.DiskCount)[1:]
	for stopCount := 0; !p.hasRecord() && !p.hasEnded.Load(); p.advance() {
		if stopCount++; stopCount%2 == 0 || len(remaining) == 0 {
			continue
		}
		if replaced := remaining[0]; in.selectDamageTarget(replaced) == replaced {
			state := &in.faults[replaced.index]
			in.crashFor(replaced, 0)
			state.hasLostData = true
			in.wipeHost(replaced, state)
			in.superviseUntil(5*time.Second, func() bool { return !state.hasLostData })
			p.operator.gateway = nil
		}
		remaining = remaining[1:]
	}
	p.finish()
	in.waitForRecovery()
	p.verify()
}

// removePackDuringPacking runs the swaps of a pack before, within or after the steps of its removal.
func (in *injector) removePackDuringPacking() {
	p := in.startDirectedPack()
	if p.advanceToSwaps() {
		removal := in.startSteppedCall(func(throttle objectpack.Throttle) { p.operator.removePack(codec.LocatePack(p.ref), throttle) })
		for range in.random.IntN(3) {
			removal.advance()
		}
		p.finish()
		removal.finish()
	}
	p.verify()
}

// removePackDuringSwap delays each message of the creating server, so that a whole removal fits between a swap's check of the pack and its commit.
func (in *injector) removePackDuringSwap() {
	const duration = 3 * time.Second
	p := in.startDirectedPack()
	if p.advanceToSwaps() {
		delay := in.random.drawDuration(100*time.Millisecond, 200*time.Millisecond)
		hosts := in.drawGroup(p.creator.gateway.host, in.plan.DiskCount)
		in.addDelay(listLinks(hosts[:1], hosts[1:]), duration, delay)
		p.release()
		in.superviseHosts(delay+time.Duration(in.random.Int64N(int64(4*delay))), nil)
		p.operator.removePack(codec.LocatePack(p.ref), func(work func()) { work() })
	}
	p.verify()
}
