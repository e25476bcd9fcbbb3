package bench

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testETag = `"etag"`

func newSharedRegister(process uint32) *register {
	return newRegister(writerID{run: 7, process: process}, false)
}

func writeVersion(t *testing.T, r *register) stamp {
	start, version := r.beginWrite()
	require.NoError(t, r.completeWrite(start, stamp{version: version}, testETag))
	return stamp{version: version}
}

func readVersion(r *register, s stamp) error {
	return r.completeRead(r.beginRead(), s, testETag)
}

func TestRegisterAllowsUnansweredWriteToTakeEffectOnce(t *testing.T) {
	r := newSharedRegister(0)
	_, unanswered := r.beginWrite()
	acknowledged := writeVersion(t, r)
	require.NoError(t, readVersion(r, acknowledged))
	require.NoError(t, readVersion(r, stamp{version: unanswered}))
	assertWrongAnswer(t, readVersion(r, acknowledged), "stale")
	writeVersion(t, r)
	assertWrongAnswer(t, readVersion(r, stamp{version: unanswered}), "stale")
}

func TestRegisterDetectsStaleVersionsOfOtherWriters(t *testing.T) {
	r, other := newSharedRegister(0), newSharedRegister(1)
	first, second := writeVersion(t, other), writeVersion(t, other)
	overlappingRead := r.beginRead()
	require.NoError(t, readVersion(r, first))
	require.NoError(t, readVersion(r, second))
	require.NoError(t, r.completeRead(overlappingRead, first, testETag))
	assertWrongAnswer(t, readVersion(r, first), "stale")
	assertWrongAnswer(t, readVersion(r, stamp{version: versionID{writerID{run: 6}, 1}}), "stale")
	assertWrongAnswer(t, readVersion(r, stamp{version: versionID{r.writer, 1}}), "never written")
}

func TestRegisterDetectsIfMatchOnOverwrittenVersion(t *testing.T) {
	r := newSharedRegister(0)
	overwritten := writeVersion(t, r)
	writeVersion(t, r)
	start, version := r.beginWrite()
	assertWrongAnswer(t, r.completeWrite(start, stamp{version: version, parent: overwritten.version}, testETag), "If-Match succeeded on")
}

func TestRegisterPrunesOnlyResolvedVersions(t *testing.T) {
	r := newSharedRegister(0)
	pruned := writeVersion(t, r)
	_, unanswered := r.beginWrite()
	for range 2 * pruneInterval {
		writeVersion(t, r)
	}
	assert.LessOrEqual(t, len(r.versions), pruneInterval)
	assertWrongAnswer(t, readVersion(r, pruned), "stale")
	assert.NoError(t, readVersion(r, stamp{version: unanswered}))
}

// startOperation starts a random operation on the atomic value current, and
// returns its remaining steps: taking effect and, unless lost, the answer.
func startOperation(random *rand.Rand, r *register, current *stamp) []func() error {
	var read, written stamp
	var readStart, writeStart snapshot
	var isApplied bool
	readSteps := []func() error{
		func() error { readStart = r.beginRead(); return nil },
		func() error { read = *current; return nil },
		func() error { return r.completeRead(readStart, read, testETag) },
	}
	writeSteps := []func() error{
		func() error {
			writeStart, written.version = r.beginWrite()
			written.parent = read.version
			return nil
		},
		func() error {
			if isApplied = read == (stamp{}) || read == *current; isApplied {
				*current = written
			}
			return nil
		},
		func() error {
			if isApplied {
				return r.completeWrite(writeStart, written, testETag)
			}
			return r.rejectWrite(readStart, written)
		},
	}
	if random.IntN(20) == 0 {
		writeSteps = writeSteps[:1+random.IntN(2)]
	}
	return [][]func() error{readSteps, writeSteps, slices.Concat(readSteps, writeSteps)}[random.IntN(3)]
}

func TestRegisterAcceptsRandomLinearizableHistories(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		registers := []*register{newSharedRegister(0), newSharedRegister(1), newSharedRegister(2)}[:1+seed%3]
		registers[0].isOnlyWriter = len(registers) == 1
		current := stamp{version: versionID{writerID{run: 6}, 1}}
		pendingSteps := make([][]func() error, 1+random.IntN(12))
		activity := newZipf(len(pendingSteps), 2) // Some clients are much slower than others.
		for range 2000 {
			client := activity.sampleIndex(random)
			if len(pendingSteps[client]) == 0 {
				pendingSteps[client] = startOperation(random, registers[client%len(registers)], &current)
			}
			require.NoError(t, pendingSteps[client][0](), "seed=%d", seed)
			pendingSteps[client] = pendingSteps[client][1:]
		}
	}
}
