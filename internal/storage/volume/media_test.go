package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/media"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestMediaIsMeasuredOnceAndCanBeOverridden(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(100, 1)
		clearFault := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, Delay: testdisk.SeekTime})
		f.RequireKeys(100, 1)
		require.Equal(t, media.SSD, f.Volume.GetMedia(), "slow reads must not change the decision")
		for _, configured := range []media.Type{media.HDD, media.Auto} {
			f.Options.Media = configured
			f.Reopen()
			require.Equal(t, configured == media.HDD, f.IsRotating())
		}

		// A copy is on another device.
		replaceByImage(f)
		f.Open()
		clearFault()
		f.Reopen()
		require.Equal(t, media.HDD, f.Volume.GetMedia())
	})
}
