package localdisk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

func TestInterruptedFormatIsResumed(t *testing.T) {
	for _, failedPath := range []string{"extents/3", "catalog", "identity"} {
		runWithDisks(t, func(t *testing.T, f *fixture) {
			f.emptyDirectory("/b0")
			fault := faultfs.NewIOError(hookfs.Modify)
			fault.PathContains = failedPath
			clearFault := f.fs.Inject(fault)
			_, err := f.server.FormatDisks(f.fs)
			require.Error(t, err)
			clearFault()
			f.startManager(true)
			f.requireStates(Open, Open, Open)
		})
	}
}

func TestDiskThatLostItsIdentityIsNotFormattedAutomatically(t *testing.T) {
	runWithDisks(t, func(t *testing.T, f *fixture) {
		f.startManager(true)
		f.putRecord(1)
		f.Close()
		require.NoError(t, f.fs.Remove("/b0/identity"))
		f.startManager(true)
		f.requireStates(Open, Unformatted, Open)
	})
}
