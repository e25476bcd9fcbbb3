package disk

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/testutil/virtualtime"
)

const accountedKeyCount = 600

// measureByLastDigit has ten accounts. The size of a record is its token.
func measureByLastDigit(key string, newest Record) (account string, bytes int64) {
	if newest.Flags&Tombstone != 0 {
		return "", 0
	}
	return key[len(key)-1:], int64(newest.Version.Token)
}

func enableAccounts(options *Options) { options.MeasureRecord = measureByLastDigit }

func (f *fixture) requireAccountsEqualScan() {
	// The scan comes second, because it sorts the overlay's keys as a side effect.
	actual, err := f.ReadAccounts(f.t.Context())
	require.NoError(f.t, err)
	expected := map[string]Totals{}
	require.NoError(f.t, f.Scan("", "", func(key string, records []Record) (string, bool) {
		if name, bytes := measureByLastDigit(key, records[len(records)-1]); name != "" {
			expected[name] = Totals{KeyCount: expected[name].KeyCount + 1, Bytes: expected[name].Bytes + bytes}
		}
		return "", true
	}))
	require.Equal(f.t, expected, actual)
}

func (f *fixture) changeRandomKey(random *rand.Rand, token int) {
	index := random.IntN(accountedKeyCount)
	version := Version{Token: uint64(token)}
	var err error
	switch choice := random.IntN(100); {
	case choice < 55:
		err = f.putKey(index, token)
	case choice < 70:
		_, err = f.Put(formatKey(index), Record{Version: version}, nil, nil) // stays unmarked
	case choice < 85:
		err = f.putTombstone(index, token)
	case choice < 99:
		err = f.Remove(formatKey(index), version)
	default:
		f.openImage(f.cloneDurableFiles())
	}
	require.NoError(f.t, err)
	time.Sleep(time.Millisecond)
}

func TestAccountsEqualAScanThroughCrashesAndIndexLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		f.requireAccountsEqualScan()
		for token := 1; token <= 900; token++ {
			f.changeRandomKey(random, token)
			switch token {
			case 300:
				f.openImageWithout(f.resolvePath(indexDirectory))
			case 500:
				waitForMaintenance()
			case 700:
				require.NoError(t, f.DiscardRecords())
			}
			f.requireAccountsEqualScan()
		}
	}, enableAccounts)
}

func TestRecordsOfFormatVersion1AreCountedDuringChanges(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixtureWithFormat(t, format.Version1, enableAccounts)
		f.options.SegmentSize *= 16 // Compaction would add checkpoints, each of which counts keys.
		f.putKeys(accountedKeyCount, 1)
		f.reopen()
		require.Zero(t, f.summary.accounts, "the summary must keep its encoding")
		require.NoError(t, f.RaiseVersions(format.Versions{Disk: format.Version2, Cluster: format.Version2}))
		random := rand.New(rand.NewPCG(3, 4))
		for token := 2; token < 200; token++ {
			f.changeRandomKey(random, token)
		}
		f.reopen()
		require.NotEmpty(t, f.summary.accounts.nextKey, "counting must be in progress")
		_, err := f.ReadAccounts(t.Context())
		require.ErrorIs(t, err, ErrAccountsIncomplete)
		waitForMaintenance()
		f.requireAccountsEqualScan()
	})
}
