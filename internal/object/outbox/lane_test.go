package outbox

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
)

// Random submissions, progress and failed commits must neither overflow the record, nor drop or renumber what a commit has acknowledged.
func TestHeadKeepsWhatItHasAcknowledgedWithinARecord(t *testing.T) {
	targets := []string{"first", "second"}
	for seed := range uint64(4) {
		random, l := rand.New(rand.NewPCG(seed, 0)), newLane(nil, 0)
		var lastID uint64
		acknowledged, durableIntents := map[string][]uint64{}, map[uint64]bool{}
		for range 60 {
			for range random.IntN(20) {
				lastID++
				encoded := binary.BigEndian.AppendUint64(make([]byte, 0, maxSubmissionBytes), lastID)[:8+random.IntN(maxSubmissionBytes-8)]
				s := submission{intentID: lastID, intent: [][]byte{encoded}, waitsForCommit: random.IntN(2) == 0}
				if random.IntN(2) == 0 {
					s = submission{intentID: 1 + random.Uint64N(lastID), entries: []entry{{queue: targets[random.IntN(2)], encoded: encoded}}, waitsForCommit: true}
				}
				_ = l.accept(s, nil) // A refusal is no acknowledgment.
			}
			next := l.prepareCommit()
			if next == nil || random.IntN(5) == 0 {
				continue
			}
			encoded := next.head.encode()
			require.LessOrEqual(t, len(encoded), record.MaxDataSize)
			stored, err := decodeHead(encoded)
			require.NoError(t, err)
			for _, served := range l.finishCommit(next) {
				if durableIntents[served.intentID] = len(served.intent) > 0; len(served.entries) > 0 {
					acknowledged[served.entries[0].queue] = append(acknowledged[served.entries[0].queue], binary.BigEndian.Uint64(served.entries[0].encoded))
				}
			}
			for _, queued := range stored.queues[intentQueue].events {
				delete(durableIntents, binary.BigEndian.Uint64(queued))
			}
			for id, isOpen := range durableIntents {
				_, isInMemory := l.intents[id]
				require.True(t, !isOpen || !isInMemory || stored.intents[id] != nil, "seed=%d intentID=%d", seed, id)
			}
			for target, q := range stored.queues {
				if target != intentQueue {
					require.Len(t, acknowledged[target], int(q.end))
					for index, queued := range q.events {
						require.Equal(t, acknowledged[target][q.getStart()+uint64(index)], binary.BigEndian.Uint64(queued))
					}
				}
				position := q.getStart() + random.Uint64N(uint64(len(q.events))+1)
				l.recordProgress(target, []progress{{delivered: position}, {spilled: position}, {}}[random.IntN(3)])
			}
		}
		require.NotEmpty(t, acknowledged)
	}
}
