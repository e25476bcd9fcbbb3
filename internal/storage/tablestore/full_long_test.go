//go:build !race

// These tests compact an index hundreds of times, which takes minutes with the race detector.

package tablestore_test

import (
	"testing"

	"skerry/internal/testutil/virtualtime"
)

func runWithEachRecordSize(t *testing.T, test func(*testing.T, recordSizes)) {
	for name, sizes := range map[string]recordSizes{
		"long keys":      {keySize: 1000, headerSize: 60},
		"large metadata": {keySize: 1000, headerSize: 2000, shardSize: 50},
		"small shards":   {keySize: 100, headerSize: 60, shardSize: 1500},
	} {
		t.Run(name, func(t *testing.T) { virtualtime.Test(t, func(t *testing.T) { test(t, sizes) }) })
	}
}

func TestFullDiskRestartsAndRegainsItsSpace(t *testing.T) {
	runWithEachRecordSize(t, checkRestartOfFullDisk)
}

func TestDiskWithoutSpaceForIndexCompactionRegainsItsSpace(t *testing.T) {
	runWithEachRecordSize(t, checkDiskWithoutSpaceForIndexCompaction)
}
