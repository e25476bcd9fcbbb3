package sweep

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/wire"
)

func FuzzSchedule(f *testing.F) {
	f.Add(schedule{pass: pass{stage: stageExtents, logPosition: 1, nextName: "a", pageEnd: "b", endName: "c", cost: 2}, logEnd: 3}.encode())
	f.Add(schedule{pass: pass{stage: stageShards, shardCursor: "a"}}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wire.NewDecoder(input)
		if decoded := decodeSchedule(d); d.Err() == nil {
			assert.Equal(t, decoded, decodeSchedule(wire.NewDecoder(decoded.encode())))
		}
	})
}
