package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/extent"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/erase"
	"skerry/internal/maintenance/pack"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	objectpack "skerry/internal/object/pack"
	"skerry/internal/storage/disk"
	"skerry/test/history/versions"
)

// A seed from firstPackSeed on has packs and erasure, and the versions, locks and moves of the seed that is lower by firstPackSeed.
const firstPackSeed = 9_000_000

// packPlan is the part of a scenario that packs objects. The servers pack only while their set is complete, and each its own
// keys. So a client also creates and removes packs at any time and on any server, which must cost nothing but space.
type packPlan struct {
	// maxInterval separates that client's requests, and maxStepDelay the steps of each.
	maxInterval, maxStepDelay time.Duration
	// erasesDuringFaults runs `skerry heal compact` repeatedly.
	erasesDuringFaults bool
	scheduleIndex      int // in listPackSchedules, or -1
}

func (s *scenario) addPacks(random generator) {
	s.packs = &packPlan{
		maxInterval:        drawElement(random, time.Second, 4*time.Second, time.Minute),
		maxStepDelay:       drawElement(random, 10*time.Millisecond, 300*time.Millisecond, 3*time.Second),
		erasesDuringFaults: random.drawBool(0.3),
		scheduleIndex:      findForcedPackSchedule(),
	}
	s.heal.ErasureLimit = drawElement(random, 5*time.Second, 20*time.Second, 0)
	s.heal.Packs = pack.Policy{MinAge: drawElement(random, time.Millisecond, time.Second, 3*time.Second), MinMemberCount: drawElement(random, 1, 1, 2)}
	// Like most other schedules, these assume that each server has a disk in every set.
	if *forcedSchedule == "" && random.drawBool(0.4) && (s.moves == nil || s.moves.addedDisksPerServer == 0) {
		s.packs.scheduleIndex = random.IntN(len(listPackSchedules()))
	}
	if s.packs.scheduleIndex >= 0 {
		s.formatVersion = format.Newest
	}
	s.hasExtents = true
	s.faultDuration = max(s.faultDuration, 20*time.Second)
	if findForcedPackSchedule() >= 0 {
		s.faultDuration = time.Second // The search for a mutation needs only the schedule.
	}
	s.maxFaultInterval = max(s.maxFaultInterval, 2*time.Second)
}

func findForcedPackSchedule() int {
	return slices.IndexFunc(listPackSchedules(), func(s schedule) bool { return s.name == *forcedSchedule })
}

func (c *client) drawMemberSize() int { return object.MaxInlineBytes + 1 + c.random.IntN(16<<10) }

// preparePacks stores objects for the first packs, in the scenario's first format.
func (c *client) preparePacks() {
	for _, key := range c.listKeys(0) {
		if c.random.drawBool(0.7) {
			c.putContent(key, c.drawMemberSize())
		}
	}
}

func (w *workload) newPackClient() *client {
	c := w.newClient()
	c.timeout, c.usesProxy = requestTimeout, false
	return c
}

// changePacks creates and removes random packs until the workload ends.
func (c *client) changePacks() {
	for clock.Sleep(c.lifetime, c.random.drawDuration(100*time.Millisecond, c.plan.packs.maxInterval)) {
		key := drawElement(c.random, c.listKeys(temporaryGroup)...)
		if latest := c.latestKey.Load(); latest != nil && c.random.drawBool(0.5) {
			key = *latest
		}
		operator := c.newPackClient()
		if operator.gateway = operator.selectGateway(); operator.gateway == nil {
			continue
		}
		c.clients.Go(func() {
			if operator.random.drawBool(0.6) {
				_ = operator.createPack(key, extent.NewDataID(), operator.newDisturbingThrottle(key))
			} else {
				operator.removeAnyPack(key)
			}
		})
	}
}

// newDisturbingThrottle delays each step, offers its server to the injector, and may start requests for key.
func (c *client) newDisturbingThrottle(key objectKey) objectpack.Throttle {
	random := c.random.forkGenerator()
	return func(work func()) {
		clock.Sleep(c.lifetime, random.drawDuration(time.Millisecond, c.plan.packs.maxStepDelay))
		c.latestKey.Store(&key)
		offerEvent(c.writeStarts, c.gateway.host.index)
		work()
	}
}

// createPack packs the first large versions from key on that are in its set, whether they are packed already or not.
func (c *client) createPack(key objectKey, dataID extent.DataID, throttle objectpack.Throttle) error {
	const maxMemberCount, maxMemberSize = 6, 1 << 20
	_, err := callServer(c, "CreatePack", func(ctx context.Context, gateway *process) (struct{}, error) {
		set := gateway.Objects.LocateObject(key.getBucket(), key.String()).Set
		request := objectpack.CreateRequest{Ref: recordname.PackRef{Set: set, DataID: dataID}, DataShards: c.plan.WriteQuorum(), Throttle: throttle}
		listing, err := gateway.Objects.ListVersions(ctx, object.VersionListRequest{Bucket: key.getBucket(), Limit: maxPageSize})
		if err != nil {
			return struct{}{}, err
		}
		for _, listed := range listing.Versions {
			located := gateway.Objects.LocateObject(key.getBucket(), listed.Key)
			isSuitable := listed.Key >= key.String() && located.Set == set && listed.Size > object.MaxInlineBytes && listed.Size <= maxMemberSize
			if isSuitable && len(request.Members) < maxMemberCount {
				request.Members = append(request.Members, newListedMember(located.Name, listed))
			}
		}
		result, err := gateway.Packs.Create(ctx, request)
		c.addCount("packs.swapsByClient", result.SwappedCount)
		return struct{}{}, err
	})
	return err
}

func newListedMember(objectName string, listed object.VersionSummary) codec.PackMember {
	member := codec.PackMember{ObjectName: objectName, VersionID: listed.Version.ID, Size: listed.Size}
	if listed.VersionID == versions.NullID {
		member.VersionID = record.NullVersionID
	}
	return member
}

// removeAnyPack removes a pack of the set of key, which may have live members or running swaps.
func (c *client) removeAnyPack(key objectKey) {
	keys, _ := callServer(c, "ListPacks", func(ctx context.Context, gateway *process) (keys []record.Key, err error) {
		for packKey, err := range gateway.Packs.List(ctx, gateway.Objects.LocateObject(key.getBucket(), key.String()).Set) {
			if err != nil {
				return nil, err
			}
			keys = append(keys, packKey)
		}
		return keys, nil
	})
	if len(keys) > 0 {
		c.verifyMembers(c.removePack(drawElement(c.random, keys...), c.newDisturbingThrottle(key)))
	}
}

// removePack returns the manifest of the pack at key if it has removed that.
func (c *client) removePack(key record.Key, throttle objectpack.Throttle) []codec.PackMember {
	manifest, _ := callServer(c, "RemovePack", func(ctx context.Context, gateway *process) ([]codec.PackMember, error) {
		stored, err := gateway.Packs.Read(ctx, key)
		if err == nil {
			err = gateway.Packs.Remove(ctx, stored, throttle)
		}
		if err != nil {
			return nil, err
		}
		return stored.Manifest, nil
	})
	return manifest
}

// verifyMembers requires that each of members which references a pack is in the manifest of its record. That
// finds a loss before garbage collection causes it. It returns the pack of each such member.
func (c *client) verifyMembers(members []codec.PackMember) map[codec.PackMember]recordname.PackRef {
	packs := map[codec.PackMember]recordname.PackRef{}
	for _, member := range members {
		packed, err := callServer(c, "VerifyMember", func(ctx context.Context, gateway *process) (*codec.PackRange, error) {
			return c.verifyMember(ctx, gateway, member)
		})
		if err == nil && packed != nil {
			packs[member] = packed.GetRef()
		}
	}
	return packs
}

func (c *client) verifyMember(ctx context.Context, gateway *process, member codec.PackMember) (*codec.PackRange, error) {
	stored, err := gateway.References.ReadMember(ctx, member)
	packed := stored.FindPackRange()
	if err != nil || packed == nil {
		return nil, err
	}
	c.addCount("packs.verifiedMembers", 1)
	referenced, err := gateway.Packs.Read(ctx, codec.LocatePack(packed.GetRef()))
	if err == nil && !slices.Contains(referenced.Manifest, codec.NewPackMember(member.ObjectName, &stored)) {
		c.reportViolation("packs: name=%q version=%v references pack=%x, whose manifest omits it", member.ObjectName, member.VersionID, referenced.DataID)
	}
	if !errors.Is(err, record.ErrNotFound) {
		return packed, err
	}
	// The pack may have been removed since the first read, but then the member has left it.
	stored, err = gateway.References.ReadMember(ctx, member)
	if current := stored.FindPackRange(); err == nil && current != nil && current.GetRef() == packed.GetRef() {
		c.reportViolation("packs: name=%q version=%v references pack=%x, which has no record", member.ObjectName, member.VersionID, packed.GetRef().DataID)
	}
	return nil, err
}

// listMembers returns the versions of key as members.
func (c *client) listMembers(key objectKey) (members []codec.PackMember, versionIDs []string) {
	listing, _ := callServer(c, "ListVersions", func(ctx context.Context, gateway *process) (object.VersionListing, error) {
		return gateway.Objects.ListVersions(ctx, object.VersionListRequest{Bucket: key.getBucket(), Prefix: key.String(), Limit: maxPageSize})
	})
	for _, listed := range listing.Versions {
		if listed.Size > object.MaxInlineBytes {
			members = append(members, newListedMember(recordname.FormatObject(key.getBucket(), listed.Key), listed))
			versionIDs = append(versionIDs, listed.VersionID)
		}
	}
	return members, versionIDs
}

// runErasure runs `skerry heal compact`, with each request on a random server.
func (c *client) runErasure(ctx context.Context, bucket, prefix string) (erase.Result, error) {
	return erase.Command{
		Bucket: bucket, Prefix: prefix, UnreachableTimeout: 5 * time.Second, OnProgress: func(erase.PhaseProgress) {},
		Advance: func(_ context.Context, request erase.Request) (erase.Report, error) {
			return callServer(c, "AdvanceErasure", func(ctx context.Context, gateway *process) (erase.Report, error) {
				return gateway.Admin.AdvanceErasure(ctx, request)
			})
		},
	}.Run(ctx)
}

// eraseDuringFaults only adds the work of the command to the faults. Its results are not checked.
func (c *client) eraseDuringFaults() {
	for clock.Sleep(c.lifetime, c.random.drawDuration(100*time.Millisecond, 5*time.Second)) {
		_, _ = c.runErasure(c.lifetime, drawElement(c.random, "", objectKey{}.getBucket()), "")
	}
}

// verifyPacks checks every reference to a pack on an idle cluster. It then deletes a member and
// erases it, after which no disk may hold a shard of its pack. The later reads check the other members.
func (in *injector) verifyPacks(verifier *client) {
	var deletedKey objectKey
	var deletedMember codec.PackMember
	var deletedID, packName string
	for _, key := range in.load.listKeys(temporaryGroup) {
		members, versionIDs := verifier.listMembers(key)
		packs := verifier.verifyMembers(members)
		for index, member := range members {
			if ref, isPacked := packs[member]; isPacked {
				deletedKey, deletedMember, deletedID, packName = key, member, versionIDs[index], ref.FormatName()
			}
		}
	}
	if packName == "" || in.hasViolation() {
		return
	}
	if in.plan.versions != nil {
		verifier.removeVersionByID(deletedKey, deletedID)
	} else {
		verifier.removeObject(operation{kind: writeObject, key: deletedKey})
	}
	if remaining, _ := verifier.listMembers(deletedKey); in.plan.locks != nil && slices.Contains(remaining, deletedMember) {
		return // Object lock protects it.
	}
	result, err := verifier.runErasure(context.Background(), deletedKey.getBucket(), drawElement(in.random, "", deletedKey.String()))
	if err != nil || !result.IsComplete() {
		// Undetected damage can take a disk out of service at any time.
		if !slices.ContainsFunc(in.faults, func(state hostFaults) bool { return state.hasBitRot }) {
			in.reportViolation("erasure: the command ended with result=%+v, error=%v", result, err)
		}
		return
	}
	in.addCount("packs.verifiedErasures", 1)
	if holders := in.listShardHolders(packName); len(holders) > 0 {
		in.reportViolation("erasure: servers=%v hold pack=%q after the deletion of key=%v version=%s", holders, packName, deletedKey, deletedID)
	}
}

// listShardHolders returns the servers with a shard of an extent whose parent starts with prefix.
func (c *cluster) listShardHolders(prefix string) (servers []int) {
	for _, p := range c.listProcesses() {
		for _, set := range c.listSets(p.host) {
			if store := p.Replicas.Store(set); store != nil {
				// A disk that fails is replaced.
				_ = store.ScanExtentParents(prefix, func(parent string, _ disk.ExtentID) bool {
					if strings.HasPrefix(parent, prefix) {
						servers = append(servers, p.host.index)
					}
					return false
				})
			}
		}
	}
	return servers
}
