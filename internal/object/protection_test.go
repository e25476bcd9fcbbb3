package object_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object"
	"skerry/internal/object/s3error"
	"skerry/internal/testutil/testobject"
)

var (
	enabledLock = protocol.ObjectLock{IsEnabled: true}
	legalHold   = protocol.Protection{LegalHold: protocol.LegalHoldOn}
)

func changeProtection(f *testobject.Fixture, key, versionID string, protection protocol.Protection) error {
	return testobject.GetError(f.Writer.Objects.ChangeProtection(f.Ctx, object.ProtectionRequest{Bucket: testobject.Bucket, Key: key, VersionID: versionID, Protection: protection}))
}

func TestRulesSendNoWriteForALockedVersion(t *testing.T) {
	runVersioned(t, func(f *testobject.Fixture, advanceDays func(int)) {
		lock := protocol.ObjectLock{IsEnabled: true, DefaultMode: protocol.Governance, DefaultDays: 5}
		require.NoError(f, f.Writer.Buckets.SetObjectLock(f.Ctx, testobject.Bucket, lock))
		putVersions(f, "key", 4)
		ids := listVersionIDs(f)["key"]
		require.NoError(f, changeProtection(f, "key", ids[2], legalHold))
		requireNoWrite := func() {
			advanceDays(2)
			setRules(f, formatRules("", formatNoncurrentAction(1, 0)))
			defer setRules(f, nil)
			pass := beginPass(f, "key")
			_, err := pass.ExpirePage(f.Ctx)
			require.NoError(f, err)
			require.Zero(f, pass.GetWriteCount())
		}
		requireNoWrite()
		advanceDays(4)
		applyRules(f, formatNoncurrentAction(1, 0))
		require.Equal(f, []string{ids[0], ids[2]}, listVersionIDs(f)["key"])
		requireNoWrite()
		require.NoError(f, changeProtection(f, "key", ids[2], protocol.Protection{LegalHold: protocol.LegalHoldOff}))
		applyRules(f, formatNoncurrentAction(1, 0))
		require.Equal(f, ids[:1], listVersionIDs(f)["key"])
	})
}

func TestRestoredVersionGetsOnlyTheDefaultRetention(t *testing.T) {
	runVersioned(t, func(f *testobject.Fixture, _ func(int)) {
		require.NoError(f, f.Writer.Buckets.SetObjectLock(f.Ctx, testobject.Bucket, enabledLock))
		f.PutObject("key", f.GenerateData(testobject.ExtentSize))
		require.NoError(f, changeProtection(f, "key", "", legalHold))
		lock := protocol.ObjectLock{IsEnabled: true, DefaultMode: protocol.Compliance, DefaultDays: 1}
		require.NoError(f, f.Reader.Buckets.SetObjectLock(f.Ctx, testobject.Bucket, lock))
		info, err := f.Writer.Objects.RestoreVersion(f.Ctx, testobject.Bucket, "key", listVersionIDs(f)["key"][0], revisioned.Revision{})
		require.NoError(f, err)
		assert.Equal(f, protocol.NoLegalHold, info.Protection.LegalHold)
		assert.Equal(f, protocol.Compliance, info.Protection.Mode)
		assert.WithinDuration(f, time.Now().Add(24*time.Hour), info.Protection.GetEndTime(), time.Second)
	})
}

func TestObjectLockAndSuspensionExcludeEachOther(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		counts := map[bool]int{}
		for round := range testobject.RaceRoundCount {
			name := "race" + strconv.Itoa(round)
			require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, name))
			require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, name, protocol.VersioningEnabled))
			results := f.RunRace(testobject.RaceDelay/10,
				func() error { return f.Writer.Buckets.SetObjectLock(f.Ctx, name, enabledLock) },
				func() error { return f.Reader.Buckets.SetVersioning(f.Ctx, name, protocol.VersioningSuspended) })
			versioning, err := f.Reader.Buckets.ReadVersioning(f.Ctx, name, "key")
			require.NoError(f, err)
			isLocked := versioning.Lock.IsEnabled
			require.Equal(f, isLocked, versioning.Mode == protocol.VersioningEnabled)
			if counts[isLocked]++; !isLocked {
				results[0], results[1] = results[1], results[0]
			}
			require.NoError(f, results[0])
			require.ErrorIs(f, results[1], s3error.ErrInvalidBucketState)
		}
		require.Len(f, counts, 2)
	})
}

func TestNoLockIsStoredWhileASetIsSuspended(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		buckets := f.Writer.Buckets
		require.NoError(f, buckets.SetVersioning(f.Ctx, testobject.Bucket, protocol.VersioningSuspended))
		attach := f.Cluster.DetachSet(1 - f.Writer.Layout.Current().LocateSet(testobject.Bucket, ""))
		require.Error(f, buckets.SetVersioning(f.Ctx, testobject.Bucket, protocol.VersioningEnabled))
		require.Error(f, buckets.SetObjectLock(f.Ctx, testobject.Bucket, enabledLock))
		attach()
		// A server that has learned of the lock would apply it in the other set too, where a write can still replace the null version.
		lock, err := buckets.GetObjectLock(f.Ctx, testobject.Bucket)
		require.NoError(f, err)
		require.False(f, lock.IsEnabled, "the lock was stored before every set had enabled versioning")
		require.NoError(f, buckets.SetObjectLock(f.Ctx, testobject.Bucket, enabledLock))
	})
}

func TestLateChangeOfObjectLockIsRefusedOnlyIfItHasNoEffect(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, testobject.Bucket, protocol.VersioningEnabled))
		for round := range testobject.RaceRoundCount {
			delayed, lock := delayRequest(f), protocol.ObjectLock{IsEnabled: true, DefaultMode: protocol.Governance, DefaultDays: 1 + round}
			// The change of tags makes the other request repeat itself, which is then too late.
			results := f.RunRace(testobject.RaceDelay/3,
				func() error { return f.Writer.Buckets.SetObjectLock(delayed.Ctx, testobject.Bucket, lock) },
				func() error { return f.Reader.Buckets.SetBucketTags(f.Ctx, testobject.Bucket, nil) })
			stored, err := f.Reader.Buckets.GetObjectLock(f.Ctx, testobject.Bucket)
			require.NoError(f, err)
			require.Equal(f, errors.Is(results[0], record.ErrTooLate), stored != lock, "error=%v", results[0])
		}
	})
}
