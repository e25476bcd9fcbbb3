// Package admin implements the operator's view of a cluster: a CommandServer on each
// server that gathers state over the peer transport, and its HTTP API.
package admin

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/api/admission"
	"skerry/internal/api/metrics/traffic"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/config"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/diskcopy"
	"skerry/internal/maintenance/expiry"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pace"
	"skerry/internal/maintenance/quota"
	"skerry/internal/maintenance/upgrade"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/bucket"
	"skerry/internal/object/multipart"
	"skerry/internal/object/outbox"
	"skerry/internal/object/reference"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/localdisk"
)

// ErrInvalidRequest is wrapped by errors that the caller's arguments cause.
var ErrInvalidRequest = errors.New("invalid request")

// Options holds the services of one server.
type Options struct {
	Config       *config.Config
	Version      string
	Layout       *topology.Tracker
	LayoutRecord topology.Updater
	ListMoves    func() []health.MoveProgress
	ReadAccounts func(context.Context, *disk.Store) (map[string]disk.Totals, error)
	Admission    *admission.Controller
	Transport    *transport.Transport
	Faults       *quorum.FaultReporter
	Disks        *localdisk.Manager
	Replicas     *replica.Registry
	Records      *kv.Store
	Extents      *extentclient.Client
	Buckets      *bucket.Catalog
	Objects      *object.Store
	References   *reference.Tracker
	Uploads      *multipart.Coordinator
	Keys         *access.KeyStore
	Healer       *heal.Supervisor
	Pacer        *pace.Pacer
	Traffic      *traffic.History
	Upgrade      *upgrade.VersionTracker
	Gate         *format.Gate
	CopySource   *diskcopy.Source
	Quotas       *quota.Enforcer
	Expiry       *expiry.Scheduler
	Outbox       *outbox.Outbox
	Logger       *slog.Logger
}

// CommandServer answers for the whole cluster. Between requests it only exchanges the paths of disks and the state of their encryption.
type CommandServer struct {
	options Options
	started time.Time
	// startupExtension is the time.Duration from started to the last ExtendStartup.
	startupExtension atomic.Int64
	// drainStart is nil unless the server is draining.
	drainStart atomic.Pointer[time.Time]
	requests   requestTracker
	// describeCertificate is nil until the S3 port is configured.
	describeCertificate atomic.Pointer[func() *health.Certificate]
	// listUnsentResponses is nil until the S3 port is configured.
	listUnsentResponses atomic.Pointer[func() []uint64]

	// mutex orders the start of calls before the cancellation of ctx.
	mutex  sync.Mutex
	ctx    context.Context
	cancel context.CancelFunc
	calls  errgroup.Group

	readiness         sharedResult[error]
	availableSetCount sharedResult[int]
	hasBeenReady      bool // belongs to evaluateReadiness

	status       combinedResult[*health.ClusterStatus]
	laggingPeers combinedResult[[]diskset.Mask]
	description  combinedResult[health.ServerStatus]
	reports      recentReports

	encryptionCheck       sharedResult[error]
	isEncryptionConfirmed atomic.Bool
}

// NewCommandServer registers the admin methods; call it before the transport starts.
func NewCommandServer(options Options) *CommandServer {
	s := &CommandServer{options: options, started: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.requests.running = map[uint64]struct{}{}
	s.status = newCombinedResult[*health.ClusterStatus]()
	s.laggingPeers = newCombinedResult[[]diskset.Mask]()
	s.description = newCombinedResult[health.ServerStatus]()
	s.calls.SetLimit(maxActiveCalls)
	handleMethod(s, rpc.DescribeServer, s.describeServer)
	handleMethod(s, rpc.ListVotingSets, s.listVotingSets)
	handleMethod(s, rpc.CountAvailableSets, s.reportAvailableSets)
	handleMethod(s, rpc.DescribeFormats, s.describeFormats)
	handleMethod(s, rpc.RecordFormats, s.recordFormats)
	handleMethod(s, rpc.DescribeSecrets, s.describeSecrets)
	handleMethod(s, rpc.DescribeEncryption, s.describeEncryption)
	handleMethod(s, rpc.GetLoad, func(context.Context, noArguments) ([]ResourceLoad, error) { return s.GetLocalLoad(), nil })
	handleMethod(s, rpc.ListPeers, s.listLocalPeers)
	handleMethod(s, rpc.ListLocks, s.listLocalLocks)
	handleMethod(s, rpc.ReplaceDisk, s.replaceLocalDisk)
	handleMethod(s, rpc.ReplaceDirectory, s.replaceLocalDirectory)
	handleMethod(s, rpc.ExchangeDiskPaths, s.recordDiskPaths)
	handleMethod(s, rpc.DeclareLost, s.recordLostDisk)
	handleMethod(s, rpc.SetThrottle, s.setLocalThrottle)
	handleMethod(s, rpc.StartSweep, s.startLocalSweep)
	handleMethod(s, rpc.AdvanceErasure, s.advanceLocalErasure)
	handleMethod(s, rpc.ListTraffic, s.listLocalTraffic)
	handleMethod(s, rpc.FindLaggingPeers, s.findLaggingPeers)
	handleMethod(s, rpc.GetOverview, s.reportOverview)
	handleMethod(s, rpc.Drain, s.drainLocalServer)
	handleMethod(s, rpc.ReadUsage, s.readLocalUsage)
	handleMethod(s, rpc.RefreshQuotas, s.refreshLocalQuotas)
	return s
}

// Close cancels the calls that this server is executing and waits for them.
func (s *CommandServer) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	_ = s.calls.Wait() // Calls report their errors to their callers.
}

func (s *CommandServer) startCall(execute func()) (isStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ctx.Err() == nil && s.calls.TryGo(func() error {
		execute()
		return nil
	})
}

func (s *CommandServer) getServerName(index int) string { return topology.FormatServerName(index) }

func (s *CommandServer) getLocalName() string { return s.getServerName(s.options.Transport.Self()) }
