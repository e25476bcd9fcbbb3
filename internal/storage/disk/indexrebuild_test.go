package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/volume"
)

// BenchmarkIndexRebuild opens a disk with -disk.records records and no index.
func BenchmarkIndexRebuild(b *testing.B) {
	f := newBenchmarkFixture(b)
	loadRecords(f, b, 0, *benchmarkRecordCount, 16)
	require.NoError(b, f.Close())
	startCPUTime := getProcessCPUTime(b)
	for b.Loop() {
		require.NoError(b, f.Options.FS.RemoveAll(f.Volume.ResolvePath(volume.IndexDirectory)))
		f.Open()
		require.NoError(b, f.Close())
	}
	recordCount := float64(*benchmarkRecordCount)
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(b.N)/recordCount, "cpu-ns/record")
	b.ReportMetric(float64(f.Stats().WrittenBytes)/recordCount, "written-bytes/record")
}
