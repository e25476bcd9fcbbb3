package server

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/config"
)

func TestDefaultLimitsFollowMemory(t *testing.T) {
	host := hostResources{systemMemoryBytes: 128 << 30}
	assert.Equal(t, config.Memory{ObjectCache: 8 << 30, ExtentCache: 4 << 30, IndexCache: 4 << 30, RequestBuffers: 2 << 30, StreamBuffers: 2 << 30},
		host.completeMemoryLimits(config.Memory{}, 1))
	assert.Equal(t, config.Memory{ObjectCache: 512 << 20, ExtentCache: 256 << 20, IndexCache: 256 << 20, RequestBuffers: 512 << 20, StreamBuffers: 1 << 30},
		host.completeMemoryLimits(config.Memory{}, 16))

	host.cgroupMemoryBytes = 2 << 30
	assert.Equal(t, config.Memory{ObjectCache: 8 << 20, ExtentCache: 4 << 20, IndexCache: 64 << 20, RequestBuffers: 128 << 20, StreamBuffers: 256 << 20},
		host.completeMemoryLimits(config.Memory{ObjectCache: 8 << 20}, 1))
	assert.Equal(t, config.Memory{ObjectCache: 32 << 20, ExtentCache: 16 << 20, IndexCache: 32 << 20, RequestBuffers: 16 << 20, StreamBuffers: 32 << 20},
		host.completeMemoryLimits(config.Memory{}, 8))
}

func TestClientsGetOnlyTheDescriptorsThatDisksAndPeersLeave(t *testing.T) {
	cluster := &config.Config{Servers: make([]config.Server, 48)}
	cluster.Servers[0].Disks = make([]string, 12)
	cluster.S3.MaxConnections = 100_000
	options := Options{Config: cluster, Logger: slog.New(slog.DiscardHandler)}
	for descriptorLimit, expected := range map[uint64]int{512: 0, 1024: 324, 524288: 100_000} {
		actual, err := chooseConnectionLimit(hostResources{descriptorLimit: descriptorLimit}, options)
		assert.Equal(t, expected, actual)
		assert.Equal(t, expected == 0, err != nil, "descriptorLimit=%d: error=%v", descriptorLimit, err)
	}
}
