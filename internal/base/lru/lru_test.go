package lru

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictsLeastRecentlyUsedByCost(t *testing.T) {
	var evicted []string
	cache := New[int](10, func(value string) { evicted = append(evicted, value) })
	cache.Set(1, "replaced", 9)
	cache.Set(1, "a", 4)
	require.Equal(t, "b", cache.GetOrSet(2, "b", 4))
	require.Equal(t, "a", cache.GetOrSet(1, "ignored", 100))
	cache.Set(3, "c", 4)
	require.Equal(t, []string{"a", "c"}, cache.Values())
	_, found := cache.Get(2)
	require.False(t, found)

	cache.SetCost(2, 100)
	cache.SetCost(3, 100)
	require.Equal(t, []string{"b", "a"}, evicted)
	require.Equal(t, []string{"c"}, cache.Values(), "the newest entry stays even above the limit")
}
