package admin

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/format"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/localdisk"
)

// GetStatus gathers the state of every server, within StatusTimeout. Concurrent callers share the result, and must not modify it.
func (s *CommandServer) GetStatus(ctx context.Context) *health.ClusterStatus {
	status, err := s.status.group.Do(ctx, noArguments{}, func() (*health.ClusterStatus, bool) {
		return s.gatherCurrentStatus(ctx), ctx.Err() == nil
	})
	if err != nil {
		return s.gatherCurrentStatus(ctx) // It reports every server as unreachable.
	}
	return status
}

func (s *CommandServer) gatherCurrentStatus(ctx context.Context) (status *health.ClusterStatus) {
	s.repeatWhileReconnecting(ctx, func() bool {
		layout := s.options.Layout.Current()
		status = s.gatherStatus(ctx)
		if epoch := health.FindEpochWithMoreSets(layout, status.Servers); epoch != 0 {
			if _, err := s.options.Layout.WaitForEpoch(ctx, epoch, queryTimeout); err == nil {
				status = s.gatherStatus(ctx)
			}
		}
		return status.CountProblems()[health.ProblemServerUnreachable] == 0
	})
	return status
}

// gatherStatus takes two steps. The disks describe themselves only after all have confirmed their peers' writes.
// A disk that copies a record during the first step thus reports the extent shards that it still lacks.
func (s *CommandServer) gatherStatus(ctx context.Context) *health.ClusterStatus {
	// Servers that a later layout adds are asked, but left out of the report.
	layout := s.options.Layout.Current()
	lagging, lagFailures := callAllServers[[]diskset.Mask](ctx, s, rpc.FindLaggingPeers, noArguments{})
	servers, failures := runOnAllServers(ctx, s, func(ctx context.Context, server int) (health.ServerStatus, error) {
		if server >= len(layout.Servers) {
			return health.ServerStatus{}, nil
		}
		if lagFailures[server] != nil {
			return health.ServerStatus{}, lagFailures[server]
		}
		status, err := callServer[health.ServerStatus](ctx, s, server, rpc.DescribeServer, noArguments{})
		for index, disk := range status.Disks {
			if disk.Set < len(lagging[server]) {
				status.Disks[index].LaggingPositions = lagging[server][disk.Set]
			}
		}
		return status, err
	})
	peers := s.options.Transport.PeerStats()
	for index, err := range failures[:len(layout.Servers)] {
		if err == nil {
			continue
		}
		if peer := peers[index]; !peer.Connected && peer.LastError != "" {
			err = errors.New(peer.LastError)
		}
		servers[index] = describeUnreachableServer(layout, index, err)
	}
	assignUnreachableDisks(layout, servers)
	status := summarizeCluster(s.options.Config.ClusterID, layout, servers)
	status.ReportedBy = s.getLocalName()
	return status
}

// GetLocalStatus describes this server without contacting its peers.
func (s *CommandServer) GetLocalStatus() health.ServerStatus {
	cluster := s.options.Config
	server := cluster.Servers[s.options.Transport.Self()]
	versions := s.options.Upgrade.GetVersions()
	status := health.ServerStatus{
		Name: server.Name, Address: server.PeerAddress, State: health.ServerOnline,
		Version: s.options.Version, Started: s.started, Throttle: s.options.Pacer.Status(),
		URL: server.S3URL, Rack: server.Rack, Time: time.Now(), Moves: s.options.ListMoves(),
		FormatVersion: versions.Cluster, NewestFormatVersion: format.Newest, FinalizingUpgrade: versions.Disk > versions.Cluster,
		RotatingSecrets:     cluster.IsRotatingSecrets(),
		RootKeyFingerprints: fingerprintRootKeys(cluster), DuplicatePeers: s.listDuplicatePeers(), EventBacklogs: s.listEventBacklogs(),
	}
	layout := s.options.Layout.Current()
	status.LayoutEpoch = layout.Epoch
	status.SetCount = len(layout.Sets)
	if describe := s.describeCertificate.Load(); describe != nil {
		status.Certificate = (*describe)()
	}
	if s.isDraining() {
		status.State = health.ServerDraining
	}
	for _, local := range s.options.Disks.ListDisks() {
		status.Disks = append(status.Disks, s.describeDisk(local))
	}
	return status
}

// SetCertificateSource makes the status include the certificate of the S3 port.
func (s *CommandServer) SetCertificateSource(describe func() *health.Certificate) {
	s.describeCertificate.Store(&describe)
}

func fingerprintRootKeys(cluster *config.Config) (fingerprints []string) {
	for _, key := range cluster.ListRootKeys() {
		mac := hmac.New(sha256.New, cluster.DeriveStableKey("root key fingerprint"))
		fmt.Fprintf(mac, "%q %q", key.AccessKey, key.SecretKey)
		fingerprints = append(fingerprints, hex.EncodeToString(mac.Sum(nil)))
	}
	return fingerprints
}

func (s *CommandServer) listDuplicatePeers() map[string]string {
	diagnoses := map[string]string{}
	for _, peer := range s.options.Transport.PeerStats() {
		if peer.DuplicateProcess != "" {
			diagnoses[s.getServerName(peer.Peer)] = peer.DuplicateProcess
		}
	}
	return diagnoses
}

func (s *CommandServer) describeServer(ctx context.Context, _ noArguments) (health.ServerStatus, error) {
	return s.description.getResult(ctx, func() health.ServerStatus {
		s.options.Healer.AwaitInspection(s.ctx)
		status := s.GetLocalStatus()
		s.options.Faults.ReportRegainedSpace()
		status.ObservedProblems = s.listObservedProblems()
		status.DisconnectedPeers = s.listDisconnectedPeers()
		return status
	})
}

func (s *CommandServer) findLaggingPeers(ctx context.Context, _ noArguments) ([]diskset.Mask, error) {
	return s.laggingPeers.getResult(ctx, func() []diskset.Mask { return s.options.Replicas.FindLaggingPeers(s.ctx) })
}

func (s *CommandServer) describeDisk(local localdisk.Status) health.DiskStatus {
	self := s.options.Transport.Self()
	position, _ := s.options.Layout.Current().Sets[local.Set].FindPosition(self)
	status := health.DiskStatus{
		Server: s.getLocalName(), Path: local.Path, Set: local.Set, Position: position,
		State: health.DiskState(local.State), Since: local.Since, FailureCount: local.FailureCount,
	}
	if local.Cause != nil {
		status.Cause = local.Cause.Error()
	}
	if local.Store == nil {
		return status
	}
	if err := local.Store.Err(); err != nil {
		status.State, status.Cause = health.DiskState(localdisk.Failed), err.Error()
		return status
	}
	status.Voting = s.options.Replicas.Status(local.Set).Voting
	status.Heal = s.options.Healer.Status(local.Set)
	if local.Device != 0 {
		status.Filesystem = fmt.Sprintf("%s:%d", s.options.Config.Servers[self].Host, local.Device)
	}
	stats := local.Store.Stats()
	status.Capacity = health.Capacity{CapacityBytes: stats.CapacityBytes, UsedBytes: stats.UsedBytes, FreeBytes: stats.FreeBytes}
	status.StoredBytes, status.DeadLogBytes = stats.AccountedBytes, stats.DeadShardBytes
	status.FlashFull = stats.IsFlashFull
	status.RecordCount, status.CorruptCount = stats.RecordCount, stats.CorruptCount
	status.Reads, status.IndexReads, status.ReadBytes = stats.Reads, stats.IndexReads, stats.ReadBytes
	status.Writes, status.WrittenBytes, status.Fsyncs = stats.Writes, stats.WrittenBytes, stats.Fsyncs
	status.ReadLatency, status.FsyncLatency = stats.ReadLatency, stats.FsyncLatency
	status.Encrypted = local.Store.Volume.IsEncrypted()
	status.IndexBytes = stats.IndexBytes
	status.IndexMemoryBytes = stats.IndexMemoryBytes
	status.IndexEvictedBytes = stats.IndexEvictedBytes
	status.PeerPaths = readPeerPaths(local.Store, s.options.Layout.Current().Geometry.DiskCount)
	status.Media = local.Store.Volume.GetMedia()
	status.Classify(time.Now(), s.options.Healer.Settings().SweepCycle)
	return status
}

// ReportNoServer returns the status of a cluster in which no server answers.
// causes has each server's error.
func ReportNoServer(cluster *config.Config, causes []error) *health.ClusterStatus {
	layout := cluster.Topology.NewDraft()
	layout.Epoch = 0
	// The configuration does not say in which sets the disks of added servers are.
	for _, added := range cluster.Servers[len(layout.Servers):] {
		added.Disks = nil
		layout.Servers = append(layout.Servers, topology.Server{Name: added.Name, Machine: added.Machine, State: topology.Active})
	}
	servers := make([]health.ServerStatus, len(cluster.Servers))
	for index := range servers {
		servers[index] = describeUnreachableServer(layout, index, causes[index])
	}
	status := summarizeCluster(cluster.ClusterID, layout, servers)
	status.Layout.Settled = false // It is unknown.
	return status
}

func describeUnreachableServer(layout *topology.Topology, index int, cause error) health.ServerStatus {
	server := layout.Servers[index]
	status := health.ServerStatus{
		Name: server.Name, Address: server.PeerAddress, URL: server.S3URL, Rack: server.Rack,
		State: health.ServerUnreachable, Cause: cause.Error(),
	}
	for diskIndex, path := range server.Disks {
		set, position := layout.LocateDisk(topology.DiskRef{Server: index, Disk: diskIndex})
		status.Disks = append(status.Disks,
			health.DiskStatus{Server: server.Name, Path: path, Set: set, Position: position, State: health.DiskUnreachable})
	}
	return status
}

func summarizeCluster(clusterID string, layout *topology.Topology, serversByID []health.ServerStatus) *health.ClusterStatus {
	var servers []health.ServerStatus
	for _, id := range layout.ListMembers() {
		servers = append(servers, serversByID[id])
	}
	status := health.Summarize(layout, servers, time.Now())
	status.ClusterID = clusterID
	for index := range servers {
		servers[index].RootKeyFingerprints = nil // They would let a holder of the placement key test guesses.
		servers[index].ObservedProblems = nil    // Problems has them, without duplicates.
	}
	return status
}
