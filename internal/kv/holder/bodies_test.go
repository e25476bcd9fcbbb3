package holder

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/versioned"
	"skerry/internal/kv/record"
	"skerry/internal/testutil/testbytes"
)

func TestBodyCacheReturnsTheWholeDataOfAVersionOrNothing(t *testing.T) {
	const dataSize, keyCount = 100_000, 2000 // more than the cache holds
	keyCacheBytes, bodies := divideCache(maxKeyCacheBytes + minBodyCacheBytes)
	defer bodies.releaseMemory()
	require.EqualValues(t, maxKeyCacheBytes, keyCacheBytes)
	data := testbytes.Generate(0, dataSize+keyCount)
	newValue := func(index int, token uint64) *record.Value {
		return &record.Value{Version: versioned.Version{Token: token}, Data: data[index:][:dataSize], DataSize: dataSize}
	}
	for index := range keyCount {
		bodies.storeData(fmt.Sprint(index), newValue(index, 2))
	}
	hitCount := 0
	for index := range keyCount {
		require.Nil(t, bodies.findData(fmt.Sprint(index), newValue(index, 4)))
		expected := newValue(index, 2)
		if actual := bodies.findData(fmt.Sprint(index), expected); actual != nil {
			require.True(t, bytes.Equal(expected.Data, actual))
			hitCount++
		}
	}
	require.InEpsilon(t, minBodyCacheBytes/dataSize, hitCount, 0.33)
}
