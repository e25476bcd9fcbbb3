package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/media"
	"skerry/internal/testutil/faultfs"
)

func TestMediaIsMeasuredOnceAndCanBeOverridden(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(100, 1)
		clearFault := f.faults.Inject(faultfs.Fault{Operations: hookfs.Read, Delay: testSeekTime})
		f.requireKeys(100, 1)
		require.Equal(t, media.SSD, f.GetMedia(), "slow reads must not change the decision")
		for _, configured := range []media.Type{media.HDD, media.Auto} {
			f.options.Media = configured
			f.reopen()
			require.Equal(t, configured == media.HDD, f.IsRotating())
		}

		// A copy is on another device.
		f.replaceByImage()
		f.open()
		clearFault()
		f.reopen()
		require.Equal(t, media.HDD, f.GetMedia())
	})
}
