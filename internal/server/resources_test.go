package server

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/config"
)

func TestDefaultCachesFollowMemory(t *testing.T) {
	host := hostResources{systemMemoryBytes: 128 << 30}
	assert.Equal(t, config.Memory{ObjectCache: 8 << 30, IndexCache: 4 << 30}, host.completeCacheSizes(config.Memory{}, 1))
	assert.Equal(t, config.Memory{ObjectCache: 512 << 20, IndexCache: 256 << 20}, host.completeCacheSizes(config.Memory{}, 16))

	host.cgroupMemoryBytes = 2 << 30
	assert.Equal(t, config.Memory{ObjectCache: 8 << 20, IndexCache: 64 << 20}, host.completeCacheSizes(config.Memory{ObjectCache: 8 << 20}, 1))
	assert.Equal(t, config.Memory{ObjectCache: 32 << 20, IndexCache: 32 << 20}, host.completeCacheSizes(config.Memory{}, 8))
}
