package holder

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testbytes"
)

func TestBodyCacheReturnsTheWholeDataOfARevisionOrNothing(t *testing.T) {
	// The ratio of one cache is 0.66 to 0.72, depending on its random seeds.
	const cacheCount = 12
	var ratioSum float64
	for range cacheCount {
		ratioSum += measureUsableRatio(t, func(*bodyCache) {})
	}
	require.InEpsilon(t, 1, ratioSum/cacheCount, 0.33)
}

// Without random seeds, the limit applies to a single cache.
func TestOneBodyCacheUsesTwoThirdsOfItsSize(t *testing.T) {
	ratio := measureUsableRatio(t, func(bodies *bodyCache) {
		bodies.hashName = func(name string) (first, second uint64) {
			digest := sha256.Sum256([]byte(name))
			return binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:])
		}
	})
	t.Logf("ratio=%f", ratio)
	require.InEpsilon(t, 1, ratio, 0.33)
}

// measureUsableRatio overfills a new cache, verifies every answer, and returns the part of its size that the hits fill.
func measureUsableRatio(t *testing.T, configure func(*bodyCache)) float64 {
	const dataSize, keyCount = 100_000, 2000 // more than the cache holds
	keyCacheBytes, bodies := divideCache(maxKeyCacheBytes + minBodyCacheBytes)
	defer bodies.releaseMemory()
	configure(bodies)
	require.EqualValues(t, maxKeyCacheBytes, keyCacheBytes)
	data := testbytes.Generate(0, dataSize+keyCount)
	newValue := func(index int, token uint64) *record.Value {
		return &record.Value{Revision: revisioned.Revision{Token: token}, Data: data[index:][:dataSize], DataSize: dataSize}
	}
	for index := range keyCount {
		bodies.storeData(record.Key{Name: fmt.Sprint(index)}, newValue(index, 2))
	}
	hitCount := 0
	for index := range keyCount {
		require.Nil(t, bodies.findData(record.Key{Name: fmt.Sprint(index)}, newValue(index, 4)))
		expected := newValue(index, 2)
		require.Nil(t, bodies.findData(record.Key{Set: 1, Name: fmt.Sprint(index)}, expected))
		if actual := bodies.findData(record.Key{Name: fmt.Sprint(index)}, expected); actual != nil {
			require.True(t, bytes.Equal(expected.Data, actual))
			hitCount++
		}
	}
	return float64(hitCount*dataSize) / minBodyCacheBytes
}
