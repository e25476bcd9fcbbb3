// Package rpc is the table of the methods that servers call on each other.
//
// The numbers are part of the wire format: a released one is never changed or reused.
// The package that handles a method defines its payloads.
package rpc

// Method selects the handler of a request.
type Method uint8

// Leases and pins, in package kv/lock.
const (
	RefreshLeases Method = 1
	Pin           Method = 2
	Unpin         Method = 3
	CheckPin      Method = 4
	RetainPin     Method = 5
)

// Records on one disk, in package kv/replica.
const (
	GrantLock      Method = 10
	ReleaseLock    Method = 11
	RevokeLock     Method = 12
	WriteRecord    Method = 13
	MarkRecord     Method = 14
	ValidateRecord Method = 15
	ReadRecords    Method = 16
	ScanRecords    Method = 17
	RepairRecord   Method = 18
	PollChanges    Method = 19
	ScanLog        Method = 20
	PreparePurge   Method = 21
	CompletePurge  Method = 22
	ConfirmWrites  Method = 23
	GrantPartition Method = 24
	FenceEpoch     Method = 25
	ExportRecord   Method = 26
	ScanBatch      Method = 27
	CompareRanges  Method = 28
	ImportRow      Method = 35
)

// FenceVersioning makes a disk refuse the writes under a bucket's earlier versioning states.
const FenceVersioning Method = 45

// Several WriteRecord requests to one disk, and several Forward requests to one holder.
const (
	WriteRecordBundle Method = 29
	ForwardBundle     Method = 44
)

// ScanRecords, ScanBatch, GrantLock for a read lock, and ValidateRecord, which a disk refuses instead of seeking.
const (
	ScanFromMemory      Method = 36
	ScanBatchFromMemory Method = 37
	GrantFromMemory     Method = 38
	ValidateFromMemory  Method = 39
)

// A gateway's request to a key's holder, in package kv/forward, its refusals, in kv/sendtime, and its intents, in kv/intent.
const (
	Forward       Method = 40
	RecordRefusal Method = 41
	DeclareIntent Method = 42
	EndIntent     Method = 43
)

// Reports of faulty disks and peers, in package cluster/quorum, and the credits for small writes, in package cluster/credit.
const (
	ReportFaults      Method = 50
	GrantRecordCredit Method = 51
)

// A holder's copy of a body for the cache of its substitute, in package kv/holder.
const (
	OfferBody Method = 55
)

// Extent shards, in package extent.
const (
	WriteShard       Method = 60
	ReadShard        Method = 61
	BatchShards      Method = 62
	VerifyShard      Method = 63
	RepairShard      Method = 64
	GetExtentParent  Method = 65
	ListExtents      Method = 66
	PutShard         Method = 67
	GrantShardCredit Method = 68
	DecodeShards     Method = 70
	OfferShards      Method = 71
	DeliverShards    Method = 72
)

// Administration, in package api/admin.
const (
	DescribeServer   Method = 100
	ListVotingSets   Method = 101
	ListPeers        Method = 102
	ListLocks        Method = 103
	ReplaceDisk      Method = 104
	DeclareLost      Method = 105
	SetThrottle      Method = 106
	StartSweep       Method = 107
	ListTraffic      Method = 108
	FindLaggingPeers Method = 109
	Drain            Method = 110
	ReadUsage        Method = 111
	RefreshQuotas    Method = 112
	GetOverview      Method = 113
	AdvanceErasure   Method = 114

	ReplaceDirectory   Method = 119
	CountAvailableSets Method = 120
	GetLoad            Method = 121
	ExchangeDiskPaths  Method = 125
)

// Upgrades and secrets, in package api/admin.
const (
	DescribeFormats    Method = 130
	RecordFormats      Method = 131
	DescribeSecrets    Method = 132
	DescribeEncryption Method = 133
)

// Format versions, in package cluster/transport.
const (
	AnnounceFormats Method = 138
)

// Layouts, in package maintenance/membership.
const (
	AnnounceEpoch Method = 140
	FetchLayout   Method = 141
)

// Slot moves, in package maintenance/rebalance.
const (
	ReportSet         Method = 150
	AnnounceOverwrite Method = 151
)

// Quotas, in package maintenance/quota.
const (
	ReserveQuota     Method = 160
	ListActiveBytes  Method = 161
	ListQuotaLedgers Method = 162
)

// Bucket configurations, in package object/bucketconfig.
const (
	InvalidateConfiguration Method = 165
	PollConfigurations      Method = 166
)

// Events, in package object/outbox.
const (
	SubmitEvents Method = 180
)

// FirstTestMethod and the numbers above it are reserved for test programs.
const FirstTestMethod Method = 250
