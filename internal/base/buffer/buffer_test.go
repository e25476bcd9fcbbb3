package buffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClassesAreContiguousAndTight(t *testing.T) {
	size := 1
	for expectedIndex := range classCount {
		classIndex, capacity := findClass(size)
		require.Equal(t, expectedIndex, classIndex)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(minSize, size+size/4))

		classIndex, _ = findClass(capacity)
		require.Equal(t, expectedIndex, classIndex)
		size = capacity + 1
	}
	require.Equal(t, maxSize+1, size)
}

func TestPutIgnoresForeignCapacity(t *testing.T) {
	foreign := make([]byte, 1000)
	Put(foreign)
	Put(nil)

	pooled := Get(1000)
	require.Len(t, pooled, 1000)
	require.Equal(t, 1024, cap(pooled))
	require.NotSame(t, &foreign[0], &pooled[0])
}
