package compatibility_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/test/cluster"
)

// unpaddedArchive has logs of format version 1, whose groups do not end at a sector boundary. All its disks were complete at its crash.
const (
	unpaddedArchive = "testdata/v1" + archiveSuffix
	sectorSize      = 4096
)

// segment is the newest file of a stopped disk's log.
type segment struct {
	path           string
	content        []byte
	position, salt uint64
}

func readNewestSegment(t *testing.T, c *cluster.Cluster, server int) (s segment) {
	paths, err := filepath.Glob(filepath.Join(c.DiskPath(server, 0), "log", "*.log"))
	require.NoError(t, err)
	s.path = slices.Max(paths)
	s.position, err = strconv.ParseUint(strings.TrimSuffix(filepath.Base(s.path), ".log"), 16, 64)
	require.NoError(t, err)
	s.content, err = os.ReadFile(s.path)
	require.NoError(t, err)
	identity, err := os.ReadFile(filepath.Join(c.DiskPath(server, 0), "identity"))
	require.NoError(t, err)
	// Only an open volume exports its salt. It is the field of the identity under which the first entry is valid.
	for offset := range len(identity) - 7 {
		s.salt = binary.LittleEndian.Uint64(identity[offset:])
		if _, isValid := log.DecodeEntry(s.content, s.position, s.salt); isValid {
			return s
		}
	}
	require.FailNow(t, "the identity has no salt for the segment", "path=%s", s.path)
	return s
}

// encodeNextEntry returns an entry of three sectors that would follow the segment's last one.
func (s segment) encodeNextEntry() []byte {
	record := revisioned.Record{Revision: revisioned.Revision{Token: 1, Sequence: 1}, DataShards: 6}
	entry := log.NewPutEntry(log.RecordTable, "interrupted", record, bytes.Repeat([]byte{0xa5}, 3*sectorSize))
	entry.StartsGroup = true
	return log.AppendEntry(nil, &entry, s.position+uint64(len(s.content)), s.salt)
}

func TestInterruptedWritesAtTheEndOfVersion1LogsLoseNothing(t *testing.T) {
	t.Parallel()
	tears := [serverCount]func(entry []byte) []byte{
		func(entry []byte) []byte { return entry[:1] },
		func(entry []byte) []byte { return entry[:log.PrefixSize] },
		func(entry []byte) []byte { return entry[:log.MinEntrySize] },
		func(entry []byte) []byte { return entry[:sectorSize] },
		func(entry []byte) []byte { return entry[:len(entry)-1] },
		func(entry []byte) []byte { return make([]byte, len(entry)) },
		func(entry []byte) []byte { clear(entry[:sectorSize]); return entry },
		func(entry []byte) []byte { clear(entry[sectorSize : 2*sectorSize]); return entry },
	}
	c := extractCluster(t, unpaddedArchive)
	for server, tearEntry := range tears {
		s := readNewestSegment(t, c, server)
		require.NoError(t, os.WriteFile(s.path, append(s.content, tearEntry(s.encodeNextEntry())...), 0o600))
	}
	runCommand(t, c, "upgrade", "migrate", "--yes")
	startAllServers(c)
	for _, server := range c.ListServers() {
		require.NotContains(t, readLog(t, c, server), "may have lost records", "server=%d", server)
	}
	c.Kill(c.ListServers()...)
	startAllServers(c)
	verifyHealedDisks(t, c, allBuckets[:2])
	verifyAndModifyContents(t, c, allBuckets[:2])
}

// Without padding, an interrupted write can destroy the acknowledged entries that share its first sector.
func TestDestroyedEndsOfVersion1LogsAreHealed(t *testing.T) {
	t.Parallel()
	c := extractCluster(t, unpaddedArchive)
	overwritten := readNewestSegment(t, c, 3)
	content := append(overwritten.content, overwritten.encodeNextEntry()...)
	copy(content[(len(overwritten.content)-1)/sectorSize*sectorSize:], bytes.Repeat([]byte{0x5a}, sectorSize))
	require.NoError(t, os.WriteFile(overwritten.path, content, 0o600))
	truncated := readNewestSegment(t, c, 4)
	require.NoError(t, os.Truncate(truncated.path, int64(len(truncated.content)/2)))

	runCommand(t, c, "upgrade", "migrate", "--yes")
	startAllServers(c)
	verifyHealedDisks(t, c, allBuckets[:2])
	verifyAndModifyContents(t, c, allBuckets[:2])
}
