// Package server assembles the services of one server and runs it.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/api/admin"
	"skerry/internal/api/admission"
	"skerry/internal/api/audit"
	"skerry/internal/api/metrics"
	"skerry/internal/api/metrics/traffic"
	"skerry/internal/cluster/credit"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/config"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/extent/fetch"
	extentrepair "skerry/internal/extent/repair"
	extentserver "skerry/internal/extent/server"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/kv"
	"skerry/internal/kv/catchup"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/diskcopy"
	"skerry/internal/maintenance/expiry"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/membership"
	"skerry/internal/maintenance/pace"
	"skerry/internal/maintenance/pack"
	"skerry/internal/maintenance/quota"
	"skerry/internal/maintenance/rebalance"
	"skerry/internal/maintenance/upgrade"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/bucket"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/object/codec"
	"skerry/internal/object/multipart"
	"skerry/internal/object/outbox"
	objectpack "skerry/internal/object/pack"
	"skerry/internal/object/reference"
	"skerry/internal/storage/blockingfs"
	"skerry/internal/storage/bodycache"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/localdisk"
	"skerry/internal/storage/volume"
)

// defaultIndexCachePerDisk includes Pebble's memtables, which it charges to the cache.
const defaultIndexCachePerDisk = 64 << 20

// NodeOptions configures a Node. Config, Self and Logger are required.
type NodeOptions struct {
	Config *config.Config
	// Self is the server's index in Config.Servers.
	Self    int
	Version string
	Logger  *slog.Logger

	// MachineID is the argument of topology.Machine.ComputeFingerprint.
	MachineID string

	// Listener, Dial and ReadWallClock are as in transport.Options.
	Listener      net.Listener
	Dial          func(ctx context.Context, address string) (net.Conn, error)
	ReadWallClock func() time.Time

	// DialWebhook is outbox.Options.Dial.
	DialWebhook func(ctx context.Context, address string) (net.Conn, error)

	// Store and IsMountRoot are as in localdisk.Options.
	Store       disk.Options
	IsMountRoot func(path string) bool

	// AuditOutputs is audit.Options.Outputs.
	AuditOutputs *audit.Outputs

	// CatchUpLimits is set only by tests.
	CatchUpLimits catchup.Limits
	// PackPolicy is set only by tests. Its MinAge comes from Config.
	PackPolicy pack.Policy

	// BeforeStart, if set, may register further transport handlers and observers.
	BeforeStart func(*Node)
}

// Node is a running server without its HTTP listener.
type Node struct {
	// Layout holds the newest layout that the server has seen.
	Layout       *topology.Tracker
	LayoutRecord *membership.Record

	Transport     *transport.Transport
	Locks         *lock.Manager
	Sets          *quorum.Sets
	Replicas      *replica.Registry
	Records       *kv.Store
	BodyCache     *bodycache.Cache // nil without flash
	Extents       *extentclient.Client
	ExtentFetcher *fetch.Fetcher
	ExtentServer  *extentserver.Server
	Reconstructor *extentrepair.Reconstructor
	Buckets       *bucket.Catalog
	References    *reference.Tracker
	Packs         *objectpack.Store
	Objects       *object.Store
	Uploads       *multipart.Coordinator
	Outbox        *outbox.Outbox
	Keys          *access.KeyStore
	Pacer         *pace.Pacer
	Healer        *heal.Supervisor
	Mover         *rebalance.Supervisor
	Expiry        *expiry.Scheduler
	Quotas        *quota.Enforcer
	Disks         *localdisk.Manager
	Admission     *admission.Controller
	Admin         *admin.CommandServer
	Audit         *audit.Log
	Metrics       *metrics.Recorder
	Traffic       *traffic.History

	Configurations *bucketconfig.Cache

	// Gate holds the cluster's active format version, which Upgrade raises.
	Gate    *format.Gate
	Upgrade *upgrade.VersionTracker

	gossip     *membership.Gossip
	controller *membership.Controller
	indexCache *pebble.Cache
}

// NewNode starts a Node. Its disks open and its peers connect in the background.
func NewNode(options NodeOptions) (*Node, error) {
	cluster := options.Config
	n := &Node{Pacer: pace.New(), Metrics: metrics.NewRecorder(), Traffic: &traffic.History{}}
	if err := n.Pacer.SetLimits(cluster.Heal.Limits()); err != nil {
		return nil, err
	}
	n.Layout = topology.NewTracker(cluster.Topology)
	n.Gate = format.NewGate(cluster.InitialFormatVersion)
	n.Upgrade = upgrade.NewVersionTracker(n.Gate, options.Logger)
	addresses := make([]string, len(cluster.Servers))
	for index, server := range cluster.Servers {
		addresses[index] = server.PeerAddress
	}
	var err error
	n.Transport, err = transport.New(transport.Options{
		Self: options.Self, Addresses: addresses, Listener: options.Listener, Dial: options.Dial, ReadWallClock: options.ReadWallClock,
		ClusterID: cluster.ClusterID, Secret: cluster.ClusterSecret, TopologyDigest: cluster.Topology.Digest(),
		PreviousSecret: cluster.PreviousClusterSecret, Formats: n.Upgrade, Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	n.Layout.AddPreparer(n.Transport.SetLayout)
	n.Upgrade.InformPeers = n.Transport.InformPeers
	options.Store.FlashSpace = volume.NewSpace()
	n.BodyCache = startBodyCache(options, options.Store.FlashSpace, n.Gate)
	if err := n.createServices(options); err != nil {
		n.BodyCache.Close()
		n.Transport.Close()
		return nil, err
	}
	n.gossip = membership.StartGossip(n.Transport, n.Layout, options.Logger)
	n.createDiskManager(options)
	n.Admission = admission.NewController(admission.Options{
		MaxRequests: cluster.S3.MaxRequests, MaxBufferedBytes: int64(cluster.Memory.RequestBuffers),
		NewWriteWindow: func(set int) *credit.Window { return admission.NewWriteWindow(n.Transport, n.Sets.Get(set)) },
		HasHardDisks:   n.hasHardDisks,
	})
	credit.Serve(n.Transport, n.Sets, rpc.GrantRecordCredit, n.getRecordSupply)
	n.Expiry = expiry.NewScheduler(expiry.Options{
		Sets: n.Sets, FindStore: n.Replicas.Store, ListRuleRevisions: n.listLifecycleRevisions, BeginPass: n.beginLifecyclePass,
		Pacer: n.Pacer, Logger: options.Logger,
	})
	fingerprint := cluster.Servers[options.Self].ComputeFingerprint(options.MachineID)
	faultReporter := quorum.NewFaultReporter(n.Transport, n.Sets, n.getDiskCondition)
	n.Admin = admin.NewCommandServer(admin.Options{
		Admission: n.Admission, Faults: faultReporter,
		CopySource: &diskcopy.Source{
			Self: options.Self, FS: cmp.Or(options.Store.FS, vfs.Default), Disks: n.Disks, LayoutRecord: n.LayoutRecord, Pacer: n.Pacer,
			Fingerprint: fingerprint, Logger: options.Logger,
		},
		Layout: n.Layout, LayoutRecord: n.LayoutRecord, ListMoves: n.Mover.ListProgress, ReadAccounts: n.Mover.ReadAccounts, Gate: n.Gate,
		Config: cluster, Version: options.Version, Transport: n.Transport, Disks: n.Disks, Replicas: n.Replicas,
		Records: n.Records, Extents: n.Extents, Buckets: n.Buckets, References: n.References, Uploads: n.Uploads,
		Objects: n.Objects, Keys: n.Keys, Healer: n.Healer, Pacer: n.Pacer,
		Traffic: n.Traffic, Upgrade: n.Upgrade, Quotas: n.Quotas, Expiry: n.Expiry, Outbox: n.Outbox, Logger: options.Logger,
	})
	n.Audit = newAuditLog(options)
	if options.BeforeStart != nil {
		options.BeforeStart(n)
	}
	n.Transport.Start()
	go faultReporter.Run()
	n.Locks.Start()
	n.Disks.Start()
	n.Admin.StartPathExchange()
	n.Admin.StartEncryptionCheck()
	n.controller = membership.StartController(membership.ControllerOptions{
		Record: n.LayoutRecord, Transport: n.Transport, Keys: n.Keys, GetStatus: n.Admin.GetStatus, ListDisks: n.Disks.ListDisks,
		Machine: cluster.Servers[options.Self].Machine, Fingerprint: fingerprint, Logger: options.Logger,
	})
	n.Quotas.Start(quota.Options{
		ListQuotas: n.Configurations.ListQuotas, WatchQuotas: n.Configurations.WatchQuotas,
		MeasureUsage: n.Admin.MeasureUsage, CleanUpUploads: n.Uploads.CleanUpBucket,
		ListDisks: n.Disks.ListDisks, Logger: options.Logger,
	})
	n.Expiry.Start()
	n.Outbox.Start()
	return n, nil
}

func (n *Node) hasHardDisks() bool {
	for set := range n.Layout.Current().Sets {
		if store := n.Replicas.Store(set); store != nil && store.IsRotating() {
			return true
		}
	}
	return false
}

func (n *Node) getRecordSupply(set int) (credit.Supply, error) {
	store := n.Replicas.Store(set)
	if store == nil {
		return credit.Supply{}, disk.ErrOffline
	}
	byteCount, holdTime := store.GetRecordSupply()
	return credit.Supply{Bytes: byteCount, HoldTime: holdTime}, nil
}

func (n *Node) getDiskCondition(set int) quorum.DiskCondition {
	store := n.Replicas.Store(set)
	if store == nil {
		return quorum.DiskCondition{}
	}
	stats := store.Stats()
	deviceDelay, queueDelay := store.GetDelays()
	isRebuilding := n.Healer.HasLargeBacklog(set) || store.IsOccupiedByHealing() && n.Healer.Status(set).Phase == heal.PhaseExtents
	return quorum.DiskCondition{
		Delays: quorum.ComputeDelays(deviceDelay, queueDelay, isRebuilding),
		IsFull: health.IsDiskFull(stats.FreeBytes, stats.CapacityBytes), IsRebuilding: isRebuilding,
	}
}

func (n *Node) createServices(options NodeOptions) (err error) {
	cluster, logger := options.Config, options.Logger
	n.Locks = lock.NewManager(n.Transport, n.Layout, logger)
	n.Locks.ObserveRefresh = n.Metrics.ObserveRefresh
	n.Sets = quorum.NewSets(n.Transport, n.Layout)
	n.Replicas = replica.NewRegistry(replica.Options{
		GetStoredEpoch: func() uint64 { return n.Disks.GetStoredEpoch() },
		WaitForStoredEpoch: func(ctx context.Context, epoch uint64, timeout time.Duration) {
			n.Disks.WaitForStoredEpoch(ctx, epoch, timeout)
		},

		Transport: n.Transport, Sets: n.Sets, Locks: n.Locks, Pacer: n.Pacer, Logger: logger, CatchUpLimits: options.CatchUpLimits,
	})
	packPolicy := options.PackPolicy
	packPolicy.MinAge = cluster.Heal.PackAge
	healSettings := heal.Settings{
		Packs:      packPolicy,
		SweepCycle: cluster.Heal.SweepCycle, GarbageGrace: cluster.Heal.GarbageGrace,
		UploadExpiry: cluster.Heal.UploadExpiry, TombstoneAge: cluster.Heal.TombstoneAge,
		ErasureLimit: cluster.Heal.ErasureLimit,
	}.ApplyDefaults()
	n.Records = kv.NewStore(kv.Options{
		Transport: n.Transport, Locks: n.Locks, Replicas: n.Replicas, CacheBytes: int64(cluster.Memory.ObjectCache),
		BodyCache:    n.BodyCache,
		ScanBytes:    int64(cluster.Memory.RequestBuffers),
		TombstoneAge: healSettings.TombstoneAge,
	})
	n.LayoutRecord = &membership.Record{Layout: n.Layout, Records: n.Records}
	rootKeys := map[string]access.Secret{}
	for _, key := range cluster.ListRootKeys() {
		rootKeys[key.AccessKey] = access.Secret(key.SecretKey)
	}
	n.Keys, err = access.NewKeyStore(access.Options{
		Layout: n.Layout, Records: n.Records, Gate: n.Gate, Stalls: n.Transport.Clock().Stalls(),
		RootKeys: rootKeys, CurrentRootID: cluster.AccessKey,
		IsServerRemoved: func() bool { return n.Layout.Current().IsServerRetired(n.Transport.Self()) },
		GetTime:         func() time.Time { return n.Replicas.Sets().Get(n.Layout.Current().KeyTableSets[0]).Now() },
		ClusterSecrets:  cluster.ListClusterSecrets(), IDKey: cluster.DeriveStableKey("access key IDs"), Logger: logger,
	})
	if err != nil {
		return err
	}
	n.createExtentServices(cluster.Memory, logger)
	n.Outbox = n.newOutbox(options)
	n.createObjectLayer(cluster.InitialFormatVersion, int64(cluster.Memory.ObjectCache), logger)
	services := local.Services{
		Replicas: n.Replicas, Records: n.Records, Extents: n.Extents, Reconstructor: n.Reconstructor,
		References: n.References, ExpireUploads: n.expireUploads, ResolveReceipts: n.Uploads.ResolveReceipts,
		BodyCache: n.BodyCache, Packs: n.Packs, Pacer: n.Pacer, Logger: logger,
	}
	n.Mover = rebalance.NewSupervisor(services, n.Transport, n.LayoutRecord)
	n.Healer = heal.NewSupervisor(services, healSettings)
	return nil
}

func (n *Node) createExtentServices(memory config.Memory, logger *slog.Logger) {
	sets := n.Sets
	n.ExtentFetcher = fetch.New(n.Transport, sets)
	n.Reconstructor = extentrepair.New(n.Transport, sets, n.ExtentFetcher)
	n.ExtentServer = extentserver.New(extentserver.Options{
		Transport: n.Transport, Sets: sets, Disks: n.Replicas, Reconstructor: n.Reconstructor, CacheBytes: int64(memory.ExtentCache),
	})
	n.Extents = extentclient.New(extentclient.Options{
		Transport: n.Transport, Sets: sets, Locks: n.Locks, Fetcher: n.ExtentFetcher,
		MemoryBytes: int64(memory.StreamBuffers), Logger: logger,
	})
}

func (n *Node) createDiskManager(options NodeOptions) {
	owner := DescribeDisks(options.Config, options.Self)
	owner.Gate = n.Gate
	owner.Layout = n.Layout
	options.Store.MasterKeys = options.Config.ListEncryptionKeys()
	options.Store.FlashDirectory = options.Config.Servers[owner.Index].FlashDirectory
	options.Store.Media = cmp.Or(options.Store.Media, options.Config.Servers[owner.Index].Media)
	options.Store.RequireEncryption = options.Config.RequireEncryption
	n.indexCache = pebble.NewCache(
		cmp.Or(int64(options.Config.Memory.IndexCache), int64(len(owner.Paths))*defaultIndexCachePerDisk))
	options.Store.FS = blockingfs.Wrap(cmp.Or(options.Store.FS, vfs.Default))
	options.Store.Cache, options.Store.Logger = n.indexCache, options.Logger
	options.Store.GetRoundTrip = n.Transport.Health().MedianRoundTrip
	options.Store.MeasureRecord = codec.MeasureRecord
	n.Disks = localdisk.NewManager(localdisk.Options{
		Server: owner, Store: options.Store, IsMountRoot: options.IsMountRoot,
		Logger:        options.Logger,
		RaiseVersions: n.Upgrade.RaiseVersions,
		Attach: func(store *disk.Store) {
			if store.IsRotating() {
				n.Transport.Health().ReportHardDisk()
			}
			n.Upgrade.Attach(store)
			n.Replicas.Attach(store)
			n.Healer.Attach(store)
			n.Mover.Attach(store)
		},
		FetchLastPaths: func(ctx context.Context) error { return n.Admin.FetchDiskPaths(ctx) },
		OnInitialIndexLoad: func() {
			n.Admin.ExtendStartup()
			n.Transport.Health().RestartSlowStart()
		},
		Detach: func(set int) {
			n.Mover.Detach(set)
			n.Healer.Detach(set)
			n.Replicas.Detach(set)
			n.Upgrade.Detach(set)
		},
	})
}

// DescribeDisks returns the disks of the server with the given index.
func DescribeDisks(cluster *config.Config, index int) localdisk.Server {
	return localdisk.Server{
		ClusterID: cluster.ClusterID, Layout: topology.NewTracker(cluster.Topology), Index: index, Paths: cluster.Servers[index].Disks,
		Gate: format.NewGate(cluster.InitialFormatVersion), MasterKey: cluster.EncryptionKey,
	}
}

// Replaced is membership.Controller.Replaced.
func (n *Node) Replaced() <-chan struct{} { return n.controller.Replaced() }

// Close stops the services and closes the disks. To hand over locks without
// waiting for their leases to expire, call Records.Drain first.
func (n *Node) Close() {
	n.controller.Close()
	n.gossip.Close()
	n.Admin.Close()
	n.Uploads.Close()
	n.Quotas.Close()
	n.Expiry.Close()
	n.Outbox.Close()
	n.Audit.Close()
	n.Keys.Close()
	n.Configurations.Close()
	n.Disks.Close()
	n.Mover.Close()
	n.Healer.Close()
	// No handler runs after the transport has closed.
	n.Transport.Close()
	n.Extents.Close()
	n.ExtentServer.Close()
	n.ExtentFetcher.Close()
	n.Records.Close()
	n.BodyCache.Close()
	n.Replicas.Close()
	n.Locks.Close()
	n.indexCache.Unref()
}
