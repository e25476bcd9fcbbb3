package disk_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

var seedCount = flag.Int("disk.seeds", 12, "number of model seeds, and of flipped bytes per file")

const modelKeyCount = 40

type modelRecord struct {
	Token     uint64
	Flags     revisioned.Flags
	Header    string
	ShardHash uint64
}

// modelState is a direct implementation of the documented semantics. Its slices are immutable.
type modelState struct {
	Records map[string][]modelRecord
	Value   string
}

func (m modelState) update(key string, modify func([]modelRecord) []modelRecord) modelState {
	records := modify(slices.Clone(m.Records[key]))
	slices.SortFunc(records, func(a, b modelRecord) int { return cmp.Compare(a.Token, b.Token) })
	for index, record := range slices.Backward(records) {
		if record.Flags&revisioned.Marked != 0 {
			records = records[index:]
			break
		}
	}
	m.Records = maps.Clone(m.Records)
	if m.Records[key] = records; len(records) == 0 {
		delete(m.Records, key)
	}
	return m
}

func (m modelState) put(key string, added modelRecord) modelState {
	return m.update(key, func(records []modelRecord) []modelRecord {
		for index, held := range records {
			if held.Token == added.Token {
				if added.Flags&revisioned.NoShard == 0 {
					records[index] = added
				}
				records[index].Flags |= (held.Flags | added.Flags) & revisioned.Marked
				return records
			}
		}
		return append(records, added)
	})
}

func (m modelState) mark(key string, token uint64) modelState {
	return m.update(key, func(records []modelRecord) []modelRecord {
		for index := range records {
			if records[index].Token == token {
				records[index].Flags |= revisioned.Marked
			}
		}
		return records
	})
}

func (m modelState) remove(key string, upTo uint64) modelState {
	return m.update(key, func(records []modelRecord) []modelRecord {
		return slices.DeleteFunc(records, func(record modelRecord) bool { return record.Token <= upTo })
	})
}

// modelRun applies random operations to a Store and to the model.
type modelRun struct {
	*testdisk.Fixture
	random *rand.Rand
	step   int
	// states has one element per mutation since Open. A crash must keep states[durableIndex].
	states       []modelState
	durableIndex atomic.Int64
	// cursor was the head of the change log when the model was cursorState.
	cursor      disk.Cursor
	cursorState modelState
}

func (m *modelRun) getCurrentState() modelState { return m.states[len(m.states)-1] }

func (m *modelRun) applyRandomMutation() (err error) {
	m.step++
	state, key := m.getCurrentState(), testdisk.FormatKey(m.random.IntN(1+m.random.IntN(modelKeyCount)))
	revision := revisioned.Revision{Token: uint64(m.step)}
	if held := state.Records[key]; len(held) > 0 && m.random.IntN(2) == 0 {
		revision.Token = held[m.random.IntN(len(held))].Token - uint64(m.random.IntN(50)/49)
	}
	switch choice := m.random.IntN(20); {
	case choice < 11:
		flags := []revisioned.Flags{0, 0, 0, revisioned.Marked, revisioned.Marked, revisioned.Tombstone, revisioned.NoShard, revisioned.NoShard | revisioned.Marked}[m.random.IntN(8)]
		var shard []byte
		if flags&(revisioned.NoShard|revisioned.Tombstone) == 0 {
			shard = testbytes.Generate(m.step, m.random.IntN(6000))
		}
		header, index := fmt.Sprint("header", m.step), int64(len(m.states))
		_, err = m.Put(key, revisioned.Record{Revision: revision, Flags: flags, Header: []byte(header)}, shard, func(err error) {
			if err == nil {
				m.durableIndex.Store(index)
			}
		})
		state = state.put(key, modelRecord{revision.Token, flags, header, xxh3.Hash(shard)})
	case choice < 17:
		err, state = m.Mark(key, revision), state.mark(key, revision.Token)
	case choice < 19:
		err, state = m.Remove(key, revision), state.remove(key, revision.Token)
	default:
		state.Value = fmt.Sprint("value", m.step)
		err = m.SetState("name", []byte(state.Value))
	}
	if err == nil {
		m.states = append(m.states, state)
	}
	if errors.Is(err, disk.ErrBusy) {
		return nil
	}
	return err
}

func (m *modelRun) readActualState() (modelState, error) {
	actual := modelState{Records: map[string][]modelRecord{}, Value: string(m.State("name"))}
	var refs []disk.ShardRef
	err := m.Scan("", "", func(key string, records []revisioned.Record) (string, bool) {
		if fetched, err := m.Get(key); err == nil {
			require.True(m.T, slices.EqualFunc(records, fetched, func(a, b revisioned.Record) bool { return a.Revision == b.Revision && a.Flags == b.Flags }))
		}
		for _, record := range records {
			actual.Records[key] = append(actual.Records[key], modelRecord{Token: record.Revision.Token, Flags: record.Flags, Header: string(record.Header)})
			refs = append(refs, disk.ShardRef{Key: key, Record: record})
		}
		return "", true
	})
	m.ReadShards(m.T.Context(), refs, disk.Heal, func(index int, shard []byte, readErr error) {
		if refs[index].Record.Flags&revisioned.NoShard != 0 {
			require.ErrorIs(m.T, readErr, disk.ErrNotFound)
			readErr = nil
		}
		records := actual.Records[refs[index].Key]
		found := slices.IndexFunc(records, func(r modelRecord) bool { return r.Token == refs[index].Record.Revision.Token })
		records[found].ShardHash, err = xxh3.Hash(shard), cmp.Or(err, readErr)
	})
	return actual, err
}

// verifyChanges checks that the change log names every version that is new since m.cursor.
func (m *modelRun) verifyChanges() error {
	position, ok := m.Resolve(m.cursor)
	require.True(m.T, ok)
	reported := map[revisioned.Change]bool{}
	for position != m.Head().Position {
		changes, next, err := m.ReadChanges(m.T.Context(), position, 1+m.random.IntN(50))
		if err != nil {
			return err
		}
		for _, change := range changes {
			reported[revisioned.Change{Key: change.Key, Revision: change.Revision}] = true
		}
		position = next
	}
	for key, records := range m.getCurrentState().Records {
		for _, record := range records {
			wasHeld := slices.ContainsFunc(m.cursorState.Records[key], func(r modelRecord) bool { return r.Token == record.Token })
			require.True(m.T, wasHeld || reported[revisioned.Change{Key: key, Revision: revisioned.Revision{Token: record.Token}}], "key=%s record=%v", key, record)
		}
	}
	return nil
}

func (m *modelRun) runStep() error {
	switch choice := m.random.IntN(200); {
	case choice < 4:
		time.Sleep(time.Duration(m.random.IntN(3000)) * time.Millisecond)
	case choice < 20:
		synctest.Wait()
	case choice < 24:
		actual, err := m.readActualState()
		if err != nil {
			return err
		}
		require.Equal(m.T, m.getCurrentState(), actual)
		return m.verifyChanges()
	}
	return m.applyRandomMutation()
}

// runUntilCrash fails the device at a random system call, cuts the power, and checks that the
// recovered state is a prefix of the mutations that includes every acknowledged one.
func (m *modelRun) runUntilCrash() {
	fault := faultfs.NewIOError(hookfs.Write | hookfs.Sync | hookfs.Create | hookfs.Modify | hookfs.Remove)
	fault.SkipCount = m.random.Int64N(1000)
	m.Faults.Inject(fault)
	const maxCallDelay = time.Millisecond
	m.Faults.Inject(faultfs.Fault{Delay: time.Duration(m.random.IntN(2)) * maxCallDelay})
	for range 400 {
		if err := m.runStep(); err != nil {
			require.ErrorIs(m.T, err, fault.Err)
			break
		}
	}
	durableIndex := m.durableIndex.Load()
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.random.IntN(3), RNG: m.random}
	image := m.Memory.CrashClone(crash)
	_ = m.Close()
	time.Sleep(maxCallDelay) // Close does not wait for a directory listing, which must not outlive the bubble.
	rebuildsIndex := m.random.IntN(4) == 0 && m.GetUsage().LogReproducesIndex
	if rebuildsIndex {
		require.NoError(m.T, image.RemoveAll(path.Join(cmp.Or(m.Volume.GetFlashDirectory(), m.Options.Directory), volume.IndexDirectory)))
	}

	// A second crash interrupts the recovery.
	m.SetFilesystem(image)
	fault.SkipCount = m.random.Int64N(100)
	m.Faults.Inject(fault)
	if store, err := disk.Open(m.Options); err == nil {
		m.Store = store
	}
	m.OpenImage(image.CrashClone(crash))

	actual, err := m.readActualState()
	require.NoError(m.T, err)
	if !slices.ContainsFunc(m.states[durableIndex:], func(state modelState) bool { return reflect.DeepEqual(state, actual) }) {
		require.Equal(m.T, m.states[durableIndex], actual, "the recovered state is no prefix")
	}
	m.states = []modelState{actual}
	m.durableIndex.Store(0)
	if rebuildsIndex || m.random.IntN(3) == 0 {
		m.cursor, m.cursorState = m.Head(), actual
	}
	require.NoError(m.T, m.verifyChanges())
}

func TestModel(t *testing.T) { runModel(t, *seedCount) }

func TestModelWithEncryption(t *testing.T) { runModel(t, *seedCount, testdisk.UseMasterKey) }

func runModel(t *testing.T, seedCount int, configure ...func(*disk.Options)) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			testdisk.RunInEachLogLayout(t, func(t *testing.T, f *testdisk.Fixture) {
				m := &modelRun{
					Fixture: f,
					random:  rand.New(rand.NewPCG(seed, 0)),
					states:  []modelState{{Records: map[string][]modelRecord{}}},
				}
				m.cursor = m.Head()
				for range 8 {
					m.runUntilCrash()
				}
			}, func(options *disk.Options) {
				options.CheckpointKeyCount = 16
				for _, apply := range configure {
					apply(options)
				}
			})
		})
	}
}

func TestModelWithFlash(t *testing.T) {
	runModel(t, *seedCount/3, testdisk.UseFlash, testdisk.UseMasterKey)
}
