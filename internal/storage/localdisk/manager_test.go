package localdisk

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/virtualtime"
)

// fixture is server1 with the formatted disks /a0, /b0 and /c0, in sets 0, 1 and 2.
type fixture struct {
	*Manager
	t        *testing.T
	fs       *faultfs.FS
	server   Server
	attached sync.Map
	log      strings.Builder
	// configure, if set, changes the options of startManager.
	configure func(*Options)
}

func runWithDisks(t *testing.T, test func(*testing.T, *fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		layout, err := topology.New(4, 3, 0, [16]byte{})
		require.NoError(t, err)
		f := &fixture{
			t: t, fs: faultfs.New(vfs.NewMem()),
			server: Server{Gate: format.NewGate(format.Newest), ClusterID: "cluster", Layout: topology.NewTracker(layout), Index: 1, Paths: []string{"/a0", "/b0", "/c0"}},
		}
		formatted, err := f.server.FormatDisks(f.fs)
		require.NoError(t, err)
		require.Equal(t, f.server.Paths, formatted)
		test(t, f)
	})
}

func (f *fixture) startManager(isMountRoot bool) {
	options := Options{
		Server: f.server, Store: disk.Options{FS: f.fs}, Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
		IsMountRoot: func(string) bool { return isMountRoot },
		Attach: func(store *disk.Store) {
			_, wasAttached := f.attached.LoadOrStore(store.Identity().Set, store)
			assert.False(f.t, wasAttached, "set=%d was attached twice", store.Identity().Set)
		},
		Detach: func(set int) { f.attached.Delete(set) },
	}
	if f.configure != nil {
		f.configure(&options)
	}
	f.Manager = NewManager(options)
	f.Start()
	f.t.Cleanup(f.Close)
	time.Sleep(time.Second)
}

func (f *fixture) requireStates(expected ...State) {
	f.t.Helper()
	for index, status := range f.ListDisks() {
		require.Equal(f.t, expected[index], status.State, "path=%s, cause=%v", status.Path, status.Cause)
	}
}

func (f *fixture) emptyDirectory(path string) {
	require.NoError(f.t, f.fs.RemoveAll(path))
	require.NoError(f.t, f.fs.MkdirAll(path, 0o700))
}

func (f *fixture) putRecord(index int) {
	_, err := f.ListDisks()[index].Store.Put("key", revisioned.Record{Revision: revisioned.Revision{Token: 2}}, []byte("shard"), func(error) {})
	require.NoError(f.t, err)
	synctest.Wait()
}

func TestMovedDiskKeepsItsSetAndReplacementTakesTheMissingOne(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.fs.RemoveAll("/a0"))
		require.NoError(t, f.fs.Rename("/c0", "/a0"))
		f.startManager(false)
		f.requireStates(Open, Open, Unformatted)
		assert.Equal(t, 2, f.ListDisks()[0].Set)

		status, err := f.Replace(t.Context(), "/c0")
		require.NoError(t, err)
		assert.Equal(t, disk.Identity{ClusterID: "cluster", Set: 0, Position: 1}, status.Store.Identity())
	})
}

func TestOnlyAMountRootIsFormattedAutomatically(t *testing.T) {
	for isMountRoot, expected := range map[bool]State{false: Unformatted, true: Open} {
		runWithDisks(t, func(t *testing.T, f *fixture) {
			f.startManager(isMountRoot)
			f.emptyDirectory("/b0")
			require.NoError(t, f.fs.MkdirAll("/b0/lost+found", 0o700))
			time.Sleep(time.Minute)
			f.requireStates(Open, expected, Open)

			_, err := f.Replace(t.Context(), "/b0")
			assert.NoError(t, err, "isMountRoot=%v", isMountRoot)
		})
	}
}

func TestReplaceBeforeTheStoreNoticesTheWipe(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.startManager(false)
		f.putRecord(1)
		f.emptyDirectory("/b0")
		status, err := f.Replace(t.Context(), "/b0")
		require.NoError(t, err)
		records, err := status.Store.Get("key")
		require.NoError(t, err)
		assert.Empty(t, records)
		assert.Equal(t, 1, status.Set)
	})
}

func TestReplaceNeverErasesData(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.emptyDirectory("/b0")
		require.NoError(t, f.fs.MkdirAll("/b0/photos", 0o700))
		f.startManager(true)
		for path, expected := range map[string]string{"/a0": "holds a formatted disk", "/b0": "photos", "/other": "not a disk of this server"} {
			_, err := f.Replace(t.Context(), path)
			assert.ErrorContains(t, err, expected)
		}
		time.Sleep(time.Minute)
		f.requireStates(Open, Unformatted, Open)
	})
}

func TestCorruptIdentityRequiresReplacement(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.startManager(true)
		truncated, err := f.fs.Create("/b0/identity", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, truncated.Close())
		time.Sleep(time.Minute)
		f.requireStates(Open, Failed, Open)
		assert.Equal(t, errCorruptIdentity, f.ListDisks()[1].Cause)
		_, err = f.Replace(t.Context(), "/b0")
		require.ErrorIs(t, err, errCorruptIdentity)

		f.emptyDirectory("/b0")
		_, err = f.Replace(t.Context(), "/b0")
		require.NoError(t, err)
		f.requireStates(Open, Open, Open)
	})
}

func TestEmptiedDiskIsLoggedOnce(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.startManager(false)
		f.emptyDirectory("/b0")
		time.Sleep(time.Minute)
		f.Close()
		assert.Equal(t, 1, strings.Count(f.log.String(), "state=unformatted"), f.log.String())
	})
}

func TestForeignDisksStayClosed(t *testing.T) {
	for expected, identity := range map[string]disk.Identity{
		"cluster_id is other":  {ClusterID: "other", Set: 1, Position: 1},
		"a disk of server3":    {ClusterID: "cluster", Set: 1, Position: 3},
		"not in the topology":  {ClusterID: "cluster", Set: 9, Position: 1},
		"same identity as /a0": {ClusterID: "cluster", Set: 0, Position: 1},
	} {
		runWithDisks(t, func(t *testing.T, f *fixture) {
			f.emptyDirectory("/b0")
			f.startManager(false)
			require.NoError(t, disk.Format(f.fs, "/b0", identity, format.Newest))
			time.Sleep(2 * probeInterval)
			f.requireStates(Open, Foreign, Open)
			assert.ErrorContains(t, f.ListDisks()[1].Cause, expected)
			_, err := f.server.FormatDisks(f.fs)
			assert.ErrorContains(t, err, expected)
		})
	}
}

func TestFailedDiskIsReopenedWhileOthersServe(t *testing.T) {
	for _, fault := range []faultfs.Fault{faultfs.NewIOError(hookfs.Sync), {Operations: hookfs.Sync, Hang: true}} {
		runWithDisks(t, func(t *testing.T, f *fixture) {
			f.startManager(false)
			fault.PathContains = "/b0"
			clearFault := f.fs.Inject(fault)
			store := f.ListDisks()[1].Store
			f.putRecord(1)
			time.Sleep(5 * time.Minute)
			f.requireStates(Open, Failed, Open)
			assert.ErrorIs(t, f.ListDisks()[1].Cause, store.Err())
			_, isAttached := f.attached.Load(1)
			assert.False(t, isAttached)

			clearFault()
			time.Sleep(2 * maxReopenDelay)
			f.requireStates(Open, Open, Open)
			assert.EqualValues(t, 1, f.ListDisks()[1].FailureCount)
		})
	}
}

func TestRebuildThatFreesSpaceIsNoFailure(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.startManager(false)
		_ = f.ListDisks()[1].Store.Volume.Device.Stop(errors.Join(disk.ErrDamaged, disk.ErrIndexLacksSpace))
		time.Sleep(maxReopenDelay)
		f.requireStates(Open, Open, Open)
		assert.Zero(t, f.ListDisks()[1].FailureCount)
	})
}

func TestDiskThatHangsAtStartDelaysNeitherOthersNorClose(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		defer f.fs.Inject(faultfs.Fault{PathContains: "/a0", Hang: true})()
		f.startManager(false)
		f.requireStates(Opening, Open, Open)
		start := time.Now()
		f.Close()
		assert.Equal(t, closeTimeout, time.Since(start))
	})
}

func TestIsMountRoot(t *testing.T) {
	assert.False(t, IsMountRoot(t.TempDir()))
	assert.False(t, IsMountRoot(t.TempDir()+"/missing"))
	assert.True(t, IsMountRoot("/dev"))
}

func TestCloseEndsCommitThatWaitsForSpace(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.startManager(false)
		store := f.ListDisks()[0].Store
		f.options.Detach = func(int) { _ = store.Sync(t.Context()) }
		defer f.fs.Inject(faultfs.Fault{Operations: hookfs.Write, PathContains: "/a0", Err: syscall.ENOSPC})()
		f.putRecord(0)
		f.Close()
		require.ErrorIs(t, store.Err(), disk.ErrOffline)
	})
}
