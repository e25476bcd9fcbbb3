package tablestore_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

const accountedKeyCount = 600

// measureByLastDigit has ten accounts. The size of a record is its token.
func measureByLastDigit(key string, newest revisioned.Record) (account string, bytes int64) {
	if newest.Flags&revisioned.Tombstone != 0 {
		return "", 0
	}
	return key[len(key)-1:], int64(newest.Revision.Token)
}

func enableAccounts(options *disk.Options) { options.MeasureRecord = measureByLastDigit }

func requireAccountsEqualScan(f *testdisk.Fixture) {
	// The scan comes second, because it sorts the overlay's keys as a side effect.
	actual, err := f.ReadAccounts(f.T.Context())
	require.NoError(f.T, err)
	expected := map[string]disk.Totals{}
	require.NoError(f.T, f.Scan("", "", func(key string, records []revisioned.Record) (string, bool) {
		if name, bytes := measureByLastDigit(key, records[len(records)-1]); name != "" {
			expected[name] = disk.Totals{KeyCount: expected[name].KeyCount + 1, Bytes: expected[name].Bytes + bytes}
		}
		return "", true
	}))
	require.Equal(f.T, expected, actual)
}

func changeRandomKey(f *testdisk.Fixture, random *rand.Rand, token int) {
	index := random.IntN(accountedKeyCount)
	revision := revisioned.Revision{Token: uint64(token)}
	var err error
	switch choice := random.IntN(100); {
	case choice < 55:
		err = f.PutKey(index, token)
	case choice < 70:
		_, err = f.Put(testdisk.FormatKey(index), revisioned.Record{Revision: revision}, nil, nil) // stays unmarked
	case choice < 85:
		err = f.PutTombstone(index, token)
	case choice < 99:
		err = f.Remove(testdisk.FormatKey(index), revision)
	default:
		f.OpenImage(f.CloneDurableFiles())
	}
	require.NoError(f.T, err)
	time.Sleep(time.Millisecond)
}

func TestAccountsEqualAScanThroughCrashesAndIndexLoss(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		requireAccountsEqualScan(f)
		for token := 1; token <= 900; token++ {
			changeRandomKey(f, random, token)
			switch token {
			case 300:
				f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
			case 500:
				testdisk.WaitForMaintenance()
			case 700:
				require.NoError(t, f.DiscardRecords())
			}
			requireAccountsEqualScan(f)
		}
	}, enableAccounts)
}

func TestRecordsOfFormatVersion1AreCountedDuringChanges(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := testdisk.New(t)        // Like format version 1, it keeps no accounts.
		f.Options.SegmentSize *= 16 // Compaction would add checkpoints, each of which counts keys.
		f.PutKeys(accountedKeyCount, 1)
		f.Reopen()
		require.Zero(t, f.EncodeAccounts(), "the summary must have the encoding of format version 1")
		enableAccounts(&f.Options)
		f.Reopen()
		random := rand.New(rand.NewPCG(3, 4))
		for token := 2; token < 200; token++ {
			changeRandomKey(f, random, token)
		}
		f.Reopen()
		require.NotEmpty(t, f.GetFirstUncountedKey(), "counting must be in progress")
		_, err := f.ReadAccounts(t.Context())
		require.ErrorIs(t, err, tablestore.ErrAccountsIncomplete)
		testdisk.WaitForMaintenance()
		requireAccountsEqualScan(f)
	})
}
