package simulation

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/storage/encryption"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/teststore"
)

// fileDamage damages the byte at offset of a file.
type fileDamage func(h *host, path string, offset int64)

func (in *injector) invertByte(h *host, path string, offset int64) {
	err := faultfs.FlipByte(h.fs, path, offset)
	in.logEvent("corrupt server=%d path=%s offset=%d error=%v", h.index, path, offset, err)
}

func (in *injector) addBadSector(h *host, path string, offset int64) {
	h.badSectors.Add(path, offset)
	in.logEvent("bad sector server=%d path=%s offset=%d", h.index, path, offset)
}

// damageFiles damages the bytes that selectOffsets chooses in each file under directory.
func (in *injector) damageFiles(target *host, directory string, damage fileDamage, selectOffsets func(fs vfs.FS, path string) []int) {
	target = in.selectDamageTarget(target)
	if p := target.process.Load(); p != nil && p.isPaused.Load() {
		return // The paused process may hold a mutex of the filesystem.
	}
	in.faults[target.index].hasBitRot = true
	for _, path := range listFiles(target.fs, directory) {
		// An interrupted update leaves a hard link to the identity file, whose damage needs an operator.
		if strings.Contains(path, "/log/identity-") {
			continue
		}
		for _, offset := range selectOffsets(target.fs, path) {
			damage(target, path, int64(offset))
		}
	}
}

func (in *injector) damageRandomBytes(target *host, damage fileDamage) {
	name := drawElement(in.random, append([]string{"/log", "/index"}, dataDirectories...)...)
	directory := testnode.DiskPath(in.random.IntN(in.plan.disksPerServer)) + name
	in.damageFiles(target, directory, damage, func(fs vfs.FS, path string) (offsets []int) {
		data := in.readFile(fs, path)
		if in.random.drawBool(0.8) {
			data = bytes.TrimRight(data, "\x00") // Most of a zero-filled file may be unused.
		}
		for range min(in.random.IntN(4), len(data)) {
			offsets = append(offsets, in.random.IntN(len(data)))
		}
		return offsets
	})
}

// damageLiveShards finds data shards by samples of their content, because most random bytes are garbage.
func (in *injector) damageLiveShards(target *host, damage fileDamage) {
	const sampleSize = 8
	contents := in.load.listLatestContents()
	in.damageFiles(target, "/", damage, func(fs vfs.FS, path string) (offsets []int) {
		data := in.readPlaintext(fs, path)
		for _, content := range contents {
			for piece := range slices.Chunk(content, max(sampleSize, len(content)/4+1)) {
				if len(piece) < sampleSize {
					break
				}
				if offset := bytes.LastIndex(data, piece[:sampleSize]); offset >= 0 {
					offsets = append(offsets, offset)
					in.addCount("damagedShards", 1)
				}
			}
		}
		return offsets
	})
}

// readFile returns nil if the server has removed the file.
func (in *injector) readFile(fs vfs.FS, path string) []byte {
	data, err := readStoredBytes(fs, path)
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(in.t, err)
	}
	return data
}

func readStoredBytes(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// readPlaintext is readFile, and decrypts the file if its name has a nonce.
func (in *injector) readPlaintext(fs vfs.FS, path string) []byte {
	if plainPath, _ := encryption.SplitNonce(path); plainPath == path {
		return in.readFile(fs, path)
	}
	diskName, _, _ := strings.Cut(path[1:], "/")
	data, err := teststore.ReadPlaintext(fs, "/"+diskName, in.config.ListEncryptionKeys(), path)
	if !errors.Is(err, os.ErrNotExist) {
		require.NoError(in.t, err)
	}
	return data
}

// listFiles ignores errors, because the server removes files concurrently.
func listFiles(fs vfs.FS, directory string) (paths []string) {
	names, _ := fs.List(directory)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listFiles(fs, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

// replaceUnreadableDisks acts as the operator for a disk whose whole log is unreadable, which
// its server cannot tell from a dead device. Lesser damage must heal without an operator.
func (in *injector) replaceUnreadableDisks(status *health.ClusterStatus) {
	for member := range status.AllDisks() {
		index, err := in.config.FindServer(member.Server)
		require.NoError(in.t, err)
		h := in.hosts[index]
		if member.State != health.DiskOnline && h.isLogUnreadable(member.Path) {
			in.addCount("replacedUnreadableDisks", 1)
			in.crashHost(h, 0)
			in.faults[index].hasLostData = true
			in.wipeHost(h, &in.faults[index])
			in.startHost(h)
		}
	}
}

// isLogUnreadable reports whether every sector with log entries is bad. The zeros at the end of a
// pre-written segment are not part of the log, so recovery does not probe them.
func (h *host) isLogUnreadable(diskPath string) bool {
	badSectors := h.badSectors.List()
	hasSector := false
	for _, path := range listFiles(h.fs, diskPath+"/log") {
		data, err := readStoredBytes(h.fs, path)
		if err != nil || !strings.HasSuffix(path, ".log") {
			continue
		}
		usedSize := int64(len(bytes.TrimRight(data, "\x00")))
		for offset := int64(0); offset < usedSize; offset += faultfs.SectorSize {
			if !slices.Contains(badSectors, faultfs.Sector{Path: path, Offset: offset}) {
				return false
			}
			hasSector = true
		}
	}
	return hasSector
}

func TestPrewrittenZerosAreNoReadableLog(t *testing.T) {
	const path = "/disk0/log/0.log"
	h := &host{fs: vfs.NewMem(), badSectors: &faultfs.BadSectors{}}
	require.NoError(t, h.fs.MkdirAll("/disk0/log", 0o700))
	file, err := h.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	entries := bytes.Repeat([]byte{1}, faultfs.SectorSize+1)
	_, err = file.Write(slices.Concat(entries, make([]byte, 4*faultfs.SectorSize)))
	require.NoError(t, errors.Join(err, file.Close()))

	h.badSectors.Add(path, 0)
	require.False(t, h.isLogUnreadable("/disk0"))
	h.badSectors.Add(path, faultfs.SectorSize)
	require.True(t, h.isLogUnreadable("/disk0"))
}
