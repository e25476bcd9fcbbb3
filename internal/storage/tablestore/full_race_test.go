//go:build race

package tablestore_test

import (
	"testing"

	"skerry/internal/testutil/virtualtime"
)

// This is the quickest case of TestFullDiskRestartsAndRegainsItsSpace, which is omitted with the race detector.
func TestFullDiskWithLargeMetadataRegainsItsSpace(t *testing.T) {
	sizes := recordSizes{keySize: 1000, headerSize: 2000, shardSize: 50}
	virtualtime.Test(t, func(t *testing.T) { checkRestartOfFullDisk(t, sizes) })
}
