package fair

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var startTime = time.Unix(1e9, 0)

// pushEntries pushes one entry of the given cost for each letter of owners, which names its owner.
func pushEntries(q *Queue[rune], owners string, cost int64) {
	for _, letter := range owners {
		q.Push(Owner(letter), cost, letter, startTime)
	}
}

func popEntries(q *Queue[rune], count int) (owners string) {
	for range count {
		owners += string(q.Pop(startTime).Value)
	}
	return owners
}

func TestBackloggedOwnersGetEqualCost(t *testing.T) {
	var q Queue[rune]
	pushEntries(&q, strings.Repeat("a", 1000), 1)
	pushEntries(&q, strings.Repeat("b", 100), 4)
	assert.Equal(t, 20, strings.Count(popEntries(&q, 100), "b"))
}

func TestCorrectedCostChangesTheShare(t *testing.T) {
	var q Queue[rune]
	pushEntries(&q, "aaaaabbbbb", 1)
	q.CorrectCost('b', 3, startTime)
	assert.Equal(t, "aaaba", popEntries(&q, 5))
}

func TestOwnerBelowItsShareOvertakesUpToMaxCredit(t *testing.T) {
	q := Queue[rune]{MaxCredit: 3}
	pushEntries(&q, strings.Repeat("a", 1000), 1)
	popEntries(&q, 500)
	pushEntries(&q, strings.Repeat("b", 100), 1)
	assert.Equal(t, "bbbbbabab", popEntries(&q, 9))
}

func TestUseWithoutContentionIsFree(t *testing.T) {
	q := Queue[rune]{MaxCredit: 100}
	pushEntries(&q, strings.Repeat("a", 100), 1)
	popEntries(&q, 100)
	pushEntries(&q, "bbbbbbaaa", 1)
	assert.Equal(t, "ababab", popEntries(&q, 6))
}

func TestRemovedEntryIsNeitherServedNorCharged(t *testing.T) {
	var q Queue[rune]
	abandoned := q.Push('a', 100, 'x', startTime)
	pushEntries(&q, "aabb", 1)
	require.True(t, q.Remove(abandoned))
	assert.False(t, q.Remove(abandoned))
	assert.Equal(t, "baba", popEntries(&q, q.Len()))
	assert.Nil(t, q.Peek())
}

func TestUsageCoversOnlyRecentWork(t *testing.T) {
	var q Queue[rune]
	pushEntries(&q, "a", 60)
	expired := q.Push('b', 1, 'b', startTime)
	now := startTime.Add(time.Second)
	q.Expire(expired, now)
	q.Pop(now)
	q.RecordStart('a', 60, now)
	assert.Equal(t, []Usage{
		{Owner: 'a', CostRate: 20, StartRate: 2.0 / 6, MeanWait: time.Second / 2},
		{Owner: 'b', RefusalRate: 1.0 / 6},
	}, q.ListUsage(now))
	assert.Len(t, q.ListUsage(startTime.Add(9*time.Second)), 2)
	assert.Empty(t, q.ListUsage(startTime.Add(10*time.Second)))
}
