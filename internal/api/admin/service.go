// Package admin implements the operator's view of a cluster: a Service on each
// server that gathers state over the peer transport, its HTTP API, and a Client.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"skerry/internal/api/metrics/traffic"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/config"
	"skerry/internal/extent"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/storage/localdisk"
)

// ErrInvalidRequest is wrapped by errors that the caller's arguments cause.
var ErrInvalidRequest = errors.New("invalid request")

// Options holds the services of one server.
type Options struct {
	Config    *config.Config
	Version   string
	Transport *transport.Transport
	Disks     *localdisk.Manager
	Replicas  *replica.Service
	Records   *record.Service
	Extents   *extent.Service
	Objects   *object.Service
	Keys      *access.Service
	Healer    *heal.Service
	Pacer     *pace.Pacer
	Traffic   *traffic.History
	Logger    *slog.Logger
}

// Service answers for the whole cluster. It runs nothing between requests.
type Service struct {
	options    Options
	started    time.Time
	isDraining atomic.Bool

	// mutex orders the start of calls before the cancellation of ctx.
	mutex  sync.Mutex
	ctx    context.Context
	cancel context.CancelFunc
	calls  errgroup.Group

	// readinessChecks serializes access to the two fields after it.
	readinessChecks singleflight.Group
	readiness       readiness
	hasBeenReady    bool
}

// NewService registers the admin methods; call it before the transport starts.
func NewService(options Options) *Service {
	s := &Service{options: options, started: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.calls.SetLimit(maxActiveCalls)
	handleMethod(s, methodDescribeServer, s.describeServer)
	handleMethod(s, methodListVotingSets, s.listVotingSets)
	handleMethod(s, methodListPeers, s.listLocalPeers)
	handleMethod(s, methodListLocks, s.listLocalLocks)
	handleMethod(s, methodReplaceDisk, s.replaceLocalDisk)
	handleMethod(s, methodDeclareLost, s.recordLostDisk)
	handleMethod(s, methodSetThrottle, s.setLocalThrottle)
	handleMethod(s, methodStartSweep, s.startLocalSweep)
	handleMethod(s, methodListTraffic, s.listLocalTraffic)
	handleMethod(s, methodFindLaggingPeers, s.findLaggingPeers)
	return s
}

// Close cancels the calls that this server is executing and waits for them.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	_ = s.calls.Wait() // Calls report their errors to their callers.
}

func (s *Service) startCall(execute func()) (isStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ctx.Err() == nil && s.calls.TryGo(func() error {
		execute()
		return nil
	})
}

func (s *Service) getServerName(index int) string { return s.options.Config.Servers[index].Name }

func (s *Service) getLocalName() string { return s.getServerName(s.options.Transport.Self()) }

// GetStatus gathers the state of every server. It waits at most twice queryTimeout.
//
// The disks describe themselves only after all have confirmed their peers' writes. A disk
// that copies a record during the first step thus reports the extent shards that it still lacks.
func (s *Service) GetStatus(ctx context.Context) *ClusterStatus {
	lagging, lagFailures := callAllServers[[]quorum.Mask](ctx, s, methodFindLaggingPeers, noArguments{})
	servers, failures := runOnAllServers(ctx, s, func(ctx context.Context, server int) (ServerStatus, error) {
		if lagFailures[server] != nil {
			return ServerStatus{}, lagFailures[server]
		}
		status, err := callServer[ServerStatus](ctx, s, server, methodDescribeServer, noArguments{})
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
func (s *Service) GetLocalStatus() ServerStatus {
	server := s.options.Config.Servers[s.options.Transport.Self()]
	status := ServerStatus{
		Name: server.Name, Address: server.PeerAddress, State: ServerOnline,
		Version: s.options.Version, Started: s.started, Throttle: s.options.Pacer.Status(),
	}
	if s.isDraining.Load() {
		status.State = ServerDraining
	}
	for _, local := range s.options.Disks.ListDisks() {
		status.Disks = append(status.Disks, s.describeDisk(local))
	}
	return status
}

func (s *Service) describeServer(context.Context, noArguments) (ServerStatus, error) {
	return s.GetLocalStatus(), nil
}

func (s *Service) findLaggingPeers(ctx context.Context, _ noArguments) ([]quorum.Mask, error) {
	return s.options.Replicas.FindLaggingPeers(ctx), nil
}

func (s *Service) describeDisk(local localdisk.Status) DiskStatus {
	self := s.options.Transport.Self()
	position, _ := s.options.Config.Topology.Sets[local.Set].FindPosition(self)
	status := DiskStatus{
		Server: s.getLocalName(), Path: local.Path, Set: local.Set, Position: position,
		State: DiskState(local.State), Since: local.Since, FailureCount: local.FailureCount,
	}
	if local.Cause != nil {
		status.Cause = local.Cause.Error()
	}
	if local.Store == nil {
		return status
	}
	if err := local.Store.Err(); err != nil {
		status.State, status.Cause = DiskState(localdisk.Failed), err.Error()
		return status
	}
	status.Voting = s.options.Replicas.Status(local.Set).Voting
	status.Heal = s.options.Healer.Status(local.Set)
	status.State = DiskHealing
	if status.Voting && status.Heal.Phase == heal.PhaseIdle && status.Heal.UnrepairableCount == 0 {
		status.State = DiskOnline
	}
	if local.Device != 0 {
		status.Filesystem = fmt.Sprintf("%s:%d", s.options.Config.Servers[self].Host, local.Device)
	}
	stats := local.Store.Stats()
	status.Capacity = Capacity{CapacityBytes: stats.CapacityBytes, UsedBytes: stats.UsedBytes, FreeBytes: stats.FreeBytes}
	status.RecordCount, status.CorruptCount = stats.RecordCount, stats.CorruptCount
	status.Reads, status.IndexReads, status.ReadBytes = stats.Reads, stats.IndexReads, stats.ReadBytes
	status.Writes, status.WrittenBytes, status.Fsyncs = stats.Writes, stats.WrittenBytes, stats.Fsyncs
	status.ReadLatency, status.FsyncLatency = stats.ReadLatency, stats.FsyncLatency
	return status
}
