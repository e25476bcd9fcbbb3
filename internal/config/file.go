// Package config reads, validates and writes cluster.yaml, the one file that
// describes a cluster. docs/configuration.md is its reference.
package config

import (
	"cmp"
	"time"

	"skerry/internal/base/parse"
	"skerry/internal/cluster/topology"
	"skerry/internal/storage/media"
)

// FormatVersion is the configuration format that this release reads.
const FormatVersion = 1

// Defaults of optional fields.
const (
	DefaultS3Port = 9000
	DefaultRegion = "us-east-1"
	// DefaultDrainDelay lets the health checks of packaging/haproxy.cfg withdraw a server.
	DefaultDrainDelay   = 2 * time.Second
	DefaultDrainTimeout = 30 * time.Second
)

// File is the content of cluster.yaml. A zero value selects the default.
type File struct {
	Version   int    `yaml:"version"`
	ClusterID string `yaml:"cluster_id"`
	// InitialFormatVersion is the cluster format version at creation; the default is 1. It lets
	// `skerry disk format` work before any server runs. The disks record later upgrades.
	InitialFormatVersion int           `yaml:"initial_format_version,omitempty"`
	Servers              []ServerGroup `yaml:"servers"`
	// RequireEncryption refuses disks that are not encrypted, and so makes SSE-S3 true.
	RequireEncryption bool `yaml:"require_encryption,omitempty"`
	// BindAddress overrides the IP address on which both ports listen.
	BindAddress string   `yaml:"bind_address,omitempty"`
	S3          S3       `yaml:"s3,omitempty"`
	Memory      Memory   `yaml:"memory,omitempty"`
	Heal        Heal     `yaml:"heal,omitempty"`
	Audit       Audit    `yaml:"audit,omitempty"`
	Identity    Identity `yaml:"identity,omitempty"`
	Layout      Layout   `yaml:"layout"`
	Secrets     Secrets  `yaml:"secrets"`
}

// ServerGroup describes servers that differ only in their host.
type ServerGroup struct {
	Hosts    Patterns `yaml:"hosts,flow"`
	S3Port   int      `yaml:"s3_port,omitempty"`
	PeerPort int      `yaml:"peer_port,omitempty"`
	Disks    Patterns `yaml:"disks,flow"`
	// Flash is a directory for the indexes and the newest log segments of all disks.
	Flash string `yaml:"flash,omitempty"`
	// Media overrides the medium that each disk has measured at its first start.
	Media media.Type `yaml:"media,omitempty"`
	// Racks divides the hosts, in order, into equal parts with these labels.
	Racks Patterns `yaml:"racks,omitempty,flow"`
}

// S3 configures the client listener.
type S3 struct {
	Region         string         `yaml:"region,omitempty"`
	Domains        []string       `yaml:"domains,omitempty,flow"`
	TLSCertificate string         `yaml:"tls_certificate,omitempty"`
	TLSKey         string         `yaml:"tls_key,omitempty"`
	AllowHTTP      bool           `yaml:"allow_http,omitempty"`
	MaxConnections int            `yaml:"max_connections,omitempty"`
	MaxRequests    int            `yaml:"max_requests,omitempty"`
	DrainDelay     *time.Duration `yaml:"drain_delay,omitempty"`
	DrainTimeout   time.Duration  `yaml:"drain_timeout,omitempty"`
}

// GetDrainDelay distinguishes an absent drain_delay from one of 0s.
func (s S3) GetDrainDelay() time.Duration { return *cmp.Or(s.DrainDelay, new(DefaultDrainDelay)) }

// Memory bounds the caches and buffers of each server.
type Memory struct {
	ObjectCache    ByteSize `yaml:"object_cache,omitempty"`
	ExtentCache    ByteSize `yaml:"extent_cache,omitempty"`
	IndexCache     ByteSize `yaml:"index_cache,omitempty"`
	RequestBuffers ByteSize `yaml:"request_buffers,omitempty"`
	StreamBuffers  ByteSize `yaml:"stream_buffers,omitempty"`
}

// Heal configures healing, sweeps and space reclamation.
type Heal struct {
	MinDutyCycle float64       `yaml:"min_duty_cycle,omitempty"`
	MaxDutyCycle float64       `yaml:"max_duty_cycle,omitempty"`
	SweepCycle   time.Duration `yaml:"sweep_cycle,omitempty"`
	GarbageGrace time.Duration `yaml:"garbage_grace,omitempty"`
	UploadExpiry time.Duration `yaml:"upload_expiry,omitempty"`
	TombstoneAge time.Duration `yaml:"tombstone_age,omitempty"`
	ErasureLimit time.Duration `yaml:"erasure_limit,omitempty"`
	PackAge      time.Duration `yaml:"pack_age,omitempty"`
}

// Layout describes the initial layout, from which all later ones derive. It must not change
// once the cluster holds data.
type Layout struct {
	Version      int                  `yaml:"version"`
	Parity       int                  `yaml:"parity"`
	PlacementKey string               `yaml:"placement_key"`
	Slots        []topology.SlotRange `yaml:"slots,flow"`
	// InitialServers is the number of servers with which the cluster was created. The default is all.
	InitialServers int `yaml:"initial_servers,omitempty"`
	// ServerOrder, if present, selects topology.Topology.StrideSets.
	ServerOrder []int `yaml:"server_order,omitempty,flow"`
	// Checksum detects an edit that would make stored keys unreachable.
	Checksum string `yaml:"checksum"`
}

// ByteSize is a number of bytes, written as in "512MiB".
type ByteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := parse.Size(string(text))
	*s = ByteSize(size)
	return err
}
