package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/localdisk"
)

// GetStatus gathers the state of every server. It waits at most twice queryTimeout.
//
// The disks describe themselves only after all have confirmed their peers' writes. A disk
// that copies a record during the first step thus reports the extent shards that it still lacks.
func (s *Service) GetStatus(ctx context.Context) *health.ClusterStatus {
	lagging, lagFailures := callAllServers[[]quorum.Mask](ctx, s, methodFindLaggingPeers, noArguments{})
	servers, failures := runOnAllServers(ctx, s, func(ctx context.Context, server int) (health.ServerStatus, error) {
		if lagFailures[server] != nil {
			return health.ServerStatus{}, lagFailures[server]
		}
		status, err := callServer[health.ServerStatus](ctx, s, server, methodDescribeServer, noArguments{})
		for index, disk := range status.Disks {
			status.Disks[index].LaggingPositions = lagging[server][disk.Set]
		}
		return status, err
	})
	peers := s.options.Transport.PeerStats()
	for index, err := range failures {
		if err == nil {
			continue
		}
		if peer := peers[index]; !peer.Connected && peer.LastError != "" {
			err = errors.New(peer.LastError)
		}
		servers[index] = describeUnreachableServer(s.options.Config, index, err)
	}
	status := summarizeCluster(s.options.Config, servers)
	status.ReportedBy = s.getLocalName()
	return status
}

// GetLocalStatus describes this server without contacting its peers.
func (s *Service) GetLocalStatus() health.ServerStatus {
	server := s.options.Config.Servers[s.options.Transport.Self()]
	status := health.ServerStatus{
		Name: server.Name, Address: server.PeerAddress, State: health.ServerOnline,
		Version: s.options.Version, Started: s.started, Throttle: s.options.Pacer.Status(),
	}
	if s.isDraining.Load() {
		status.State = health.ServerDraining
	}
	for _, local := range s.options.Disks.ListDisks() {
		status.Disks = append(status.Disks, s.describeDisk(local))
	}
	return status
}

func (s *Service) describeServer(context.Context, noArguments) (health.ServerStatus, error) {
	return s.GetLocalStatus(), nil
}

func (s *Service) findLaggingPeers(ctx context.Context, _ noArguments) ([]quorum.Mask, error) {
	return s.options.Replicas.FindLaggingPeers(ctx), nil
}

func (s *Service) describeDisk(local localdisk.Status) health.DiskStatus {
	self := s.options.Transport.Self()
	position, _ := s.options.Config.Topology.Sets[local.Set].FindPosition(self)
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
	status.State = health.DiskHealing
	if status.Voting && status.Heal.Phase == heal.PhaseIdle && status.Heal.UnrepairableCount == 0 {
		status.State = health.DiskOnline
	}
	if local.Device != 0 {
		status.Filesystem = fmt.Sprintf("%s:%d", s.options.Config.Servers[self].Host, local.Device)
	}
	stats := local.Store.Stats()
	status.Capacity = health.Capacity{CapacityBytes: stats.CapacityBytes, UsedBytes: stats.UsedBytes, FreeBytes: stats.FreeBytes}
	status.RecordCount, status.CorruptCount = stats.RecordCount, stats.CorruptCount
	status.Reads, status.IndexReads, status.ReadBytes = stats.Reads, stats.IndexReads, stats.ReadBytes
	status.Writes, status.WrittenBytes, status.Fsyncs = stats.Writes, stats.WrittenBytes, stats.Fsyncs
	status.ReadLatency, status.FsyncLatency = stats.ReadLatency, stats.FsyncLatency
	return status
}

// ReportNoServer returns the status of a cluster in which no server answers.
// causes has each server's error.
func ReportNoServer(cluster *config.Config, causes []error) *health.ClusterStatus {
	servers := make([]health.ServerStatus, len(cluster.Servers))
	for index := range servers {
		servers[index] = describeUnreachableServer(cluster, index, causes[index])
	}
	return summarizeCluster(cluster, servers)
}

func describeUnreachableServer(cluster *config.Config, index int, cause error) health.ServerStatus {
	server := cluster.Servers[index]
	status := health.ServerStatus{Name: server.Name, Address: server.PeerAddress, State: health.ServerUnreachable, Cause: cause.Error()}
	for diskIndex, path := range server.Disks {
		set, position := cluster.Topology.LocateDisk(topology.DiskRef{Server: index, Disk: diskIndex})
		status.Disks = append(status.Disks,
			health.DiskStatus{Server: server.Name, Path: path, Set: set, Position: position, State: health.DiskUnreachable})
	}
	return status
}

func summarizeCluster(cluster *config.Config, servers []health.ServerStatus) *health.ClusterStatus {
	status := health.Summarize(cluster.Topology, servers, time.Now())
	status.ClusterID = cluster.ClusterID
	return status
}
