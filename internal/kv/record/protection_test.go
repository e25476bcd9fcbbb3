package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// clockBounds is a record.SetClock whose bounds are an hour from the true time.
type clockBounds struct{ now time.Time }

func (c *clockBounds) MajorityTime() (time.Time, error) { return c.now.Add(-time.Hour), nil }
func (c *clockBounds) LatestTime() (time.Time, error)   { return c.now.Add(time.Hour), nil }

// storedKey commits the writes of one key through their stored encoding, and is the reader of its rows.
type storedKey struct {
	t          *testing.T
	clock      clockBounds
	head       *record.State
	rows       map[record.VersionID]record.Value
	stampCount uint64
}

func (k *storedKey) ReadRows(ids []record.VersionID) (rows []record.Value, err error) {
	for _, id := range ids {
		row := k.rows[id]
		row.Data = nil
		rows = append(rows, row)
	}
	return rows, nil
}

func (k *storedKey) FindNewestRow(limit record.VersionID, accept func(record.VersionID) bool) (newest record.Value, err error) {
	for id, row := range k.rows {
		if id.Compare(limit) < 0 && id.Compare(newest.Version.ID) > 0 && accept(id) {
			newest = row
		}
	}
	return newest, nil
}

func (k *storedKey) LoadRow(row record.Value) (record.Value, error) {
	return k.rows[row.Version.ID], nil
}

func (k *storedKey) drawStamp() revisioned.Revision {
	k.stampCount++
	return revisioned.Revision{Token: 1, Sequence: k.stampCount}
}

func (k *storedKey) reencode(name string, state *record.State) *record.State {
	decoded, err := record.DecodeState(state.Encode(name, 1))
	require.NoError(k.t, err)
	decoded.SetStoredData(state.JoinData())
	return decoded
}

func (k *storedKey) commitWrite(write record.Write) (record.Result, error) {
	name := recordname.FormatObject("bucket", "key")
	change := record.Change{Write: &write, Now: k.clock.now, Clock: &k.clock, DrawStamp: k.drawStamp}
	next, result, err := record.Apply(k.head, record.History{Base: k.head, Rows: k}, change)
	if err != nil {
		return result, err
	}
	next.Revision = k.drawStamp()
	for _, row := range next.TakeRows(name, k.head) {
		parsed, _ := recordname.Parse(row.Name)
		if delete(k.rows, parsed.VersionID); !row.State.Version.ID.IsZero() {
			k.rows[parsed.VersionID] = k.reencode(row.Name, &row.State).Value
		}
	}
	k.head = k.reencode(name, &next)
	return result, nil
}

func (k *storedKey) findVersion(id record.VersionID) record.Value {
	value, location := k.head.LocateVersion(id)
	if location == record.VersionMayBeInRow {
		return k.rows[value.Version.ID]
	}
	return value
}

type expectedVersion struct {
	id         record.VersionID
	body       string
	protection protocol.Protection
}

// isRetained restates the rule with the lower bound of clockBounds.
func (v *expectedVersion) isRetained(now time.Time, bypassesGovernance bool) bool {
	isRunning := v.protection.UntilMilliseconds > now.Add(-time.Hour).UnixMilli()
	return isRunning && (v.protection.Mode == protocol.Compliance || v.protection.Mode == protocol.Governance && !bypassesGovernance)
}

func drawProtection(random *rand.Rand, now time.Time) (protection protocol.Protection) {
	if mode := protocol.RetentionMode(random.IntN(3)); mode != protocol.NoRetention {
		protection.Retention = protocol.NewRetention(mode, now.Add(time.Duration(random.IntN(48))*time.Hour))
	}
	protection.LegalHold = protocol.LegalHold(random.IntN(3))
	return protection
}

func TestNoWriteRemovesOrShortensAProtectedVersion(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		k := &storedKey{t: t, clock: clockBounds{now: time.Unix(1e9, 0)}, head: record.NewAbsentState(0), rows: map[record.VersionID]record.Value{}}
		_, err := k.commitWrite(record.Write{ETag: "etag", Data: []byte("unversioned")})
		require.NoError(t, err)
		versions := []expectedVersion{{id: record.NullVersionID, body: "unversioned"}}
		for range 100 {
			k.clock.now = k.clock.now.Add(time.Duration(random.IntN(4)) * time.Hour)
			lock := protocol.ObjectLock{IsEnabled: true, DefaultMode: protocol.RetentionMode(random.IntN(3)), DefaultDays: 1}
			write := record.Write{
				Versioning: protocol.Versioning{Mode: protocol.VersioningEnabled, Epoch: 1, Lock: lock}, BypassesGovernance: random.IntN(2) == 0,
			}
			switch operation := random.IntN(4); {
			case operation == 0 || len(versions) == 0:
				versions = append(versions, addRandomVersion(k, random, write))
			case operation == 1:
				changeRandomProtection(k, random, write, &versions[random.IntN(len(versions))])
			case operation == 2:
				changeMetadata(k, write, versions[random.IntN(len(versions))])
			default:
				versions = removeRandomVersions(k, random, write, versions)
			}
			for _, expected := range versions {
				actual := k.findVersion(expected.id)
				require.Equal(t, expected.body, string(actual.Data), "seed=%d", seed)
				require.Equal(t, expected.protection, actual.Version.Protection, "seed=%d", seed)
			}
		}
	}
}

func addRandomVersion(k *storedKey, random *rand.Rand, write record.Write) expectedVersion {
	expected := expectedVersion{body: k.clock.now.String(), protection: drawProtection(random, k.clock.now)}
	write.ETag, write.Data, write.Protection = "etag", []byte(expected.body), expected.protection
	if mode := write.Versioning.Lock.DefaultMode; expected.protection.Mode == protocol.NoRetention && mode != protocol.NoRetention {
		expected.protection.Retention = protocol.NewRetention(mode, k.clock.now.Add(25*time.Hour))
	}
	result, err := k.commitWrite(write)
	require.NoError(k.t, err)
	expected.id = result.Version.ID
	return expected
}

func changeRandomProtection(k *storedKey, random *rand.Rand, write record.Write, target *expectedVersion) {
	requested, former := drawProtection(random, k.clock.now), target.protection
	write.KeepModTime, write.Protection = true, requested
	write.ProtectionChange = &record.ProtectionChange{VersionID: target.id, SetsRetention: random.IntN(2) == 0}
	_, err := k.commitWrite(write)
	isWeaker := requested.Mode != former.Mode || requested.UntilMilliseconds < former.UntilMilliseconds
	if write.ProtectionChange.SetsRetention && isWeaker && target.isRetained(k.clock.now, write.BypassesGovernance) {
		require.ErrorIs(k.t, err, record.ErrProtected)
		return
	}
	require.NoError(k.t, err)
	if write.ProtectionChange.SetsRetention {
		target.protection.Retention = requested.Retention
	}
	if requested.LegalHold != protocol.NoLegalHold {
		target.protection.LegalHold = requested.LegalHold
	}
}

func changeMetadata(k *storedKey, write record.Write, target expectedVersion) {
	version := k.findVersion(target.id).Version
	write.KeepModTime, write.ETag, write.Meta, write.Data = true, "etag", []byte("tags"), []byte(target.body)
	write.Condition.IfVersion = record.VersionRef{ID: version.ID, Stamp: version.Stamp}
	_, err := k.commitWrite(write)
	require.NoError(k.t, err)
}

func removeRandomVersions(k *storedKey, random *rand.Rand, write record.Write, versions []expectedVersion) []expectedVersion {
	start := random.IntN(len(versions))
	end := min(len(versions), start+1+random.IntN(2))
	var expected []record.RemovalOutcome
	for _, version := range versions[start:end] {
		write.Removals = append(write.Removals, record.Removal{ID: version.id})
		outcome := record.RemovedObject
		if version.protection.LegalHold == protocol.LegalHoldOn || version.isRetained(k.clock.now, write.BypassesGovernance) {
			outcome = record.RemovalRefused
		}
		expected = append(expected, outcome)
	}
	result, err := k.commitWrite(write)
	require.Equal(k.t, expected, result.Outcomes)
	if slices.Contains(expected, record.RemovalRefused) {
		require.ErrorIs(k.t, err, record.ErrProtected)
		return versions
	}
	require.NoError(k.t, err)
	return slices.Delete(versions, start, end)
}

func TestProtectionNeedsAnEnabledLock(t *testing.T) {
	k := &storedKey{t: t, head: record.NewAbsentState(0)}
	for _, mode := range []protocol.VersioningMode{protocol.VersioningOff, protocol.VersioningEnabled} {
		_, err := k.commitWrite(record.Write{Versioning: protocol.Versioning{Mode: mode}, Protection: protocol.Protection{LegalHold: protocol.LegalHoldOn}})
		require.ErrorIs(t, err, record.ErrVersioningOutdated)
	}
}
