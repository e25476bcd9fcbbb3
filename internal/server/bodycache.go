package server

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/maintenance/heal"
	"skerry/internal/storage/blockingfs"
	"skerry/internal/storage/bodycache"
	"skerry/internal/storage/volume"
)

const (
	// The index of the body cache may take this fraction of memory.object_cache, in addition to it.
	bodyIndexDivisor  = 8
	minBodyIndexBytes = 1 << 20
)

// startBodyCache returns nil if the server has no flash. flashSpace is that of its disks.
func startBodyCache(options NodeOptions, flashSpace *volume.Space, gate *format.Gate) *bodycache.Cache {
	cluster := options.Config
	directory := cluster.Servers[options.Self].FlashDirectory
	if directory == "" {
		return nil
	}
	return bodycache.Start(bodycache.Options{
		FS: blockingfs.Wrap(cmp.Or(options.Store.FS, vfs.Default)), FlashDirectory: directory,
		Secret:           slices.Concat(cluster.DeriveStableKey("body cache"), cluster.EncryptionKey),
		MaxAge:           heal.Settings{ErasureLimit: cluster.Heal.ErasureLimit}.ApplyDefaults().ErasureLimit,
		MaxIndexBytes:    max(int64(cluster.Memory.ObjectCache)/bodyIndexDivisor, minBodyIndexBytes),
		GetReservedBytes: flashSpace.GetLowThreshold,
		// After a rollback, the previous release would never delete the files.
		MayWrite: func() bool { return gate.Version() >= format.Version5 },
		Logger:   options.Logger,
	})
}
