package credit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/fair"
)

func TestValidGrantsNeverExceedTheSupply(t *testing.T) {
	const supplyBytes = 1 << 20
	for seed := range uint64(50) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(0, 0)
		var l ledger
		for range 500 {
			now = now.Add(time.Duration(random.Int64N(int64(renewalInterval))))
			requested := demands{}
			var demandBytes int64
			for owner := range fair.Owner(random.IntN(4)) {
				requested[owner] = random.Int64N(1 << random.IntN(24))
				demandBytes += requested[owner]
			}
			grantedBytes := l.grantCredit(random.IntN(8), requested, supplyBytes, now)
			require.LessOrEqual(t, grantedBytes, demandHeadroom*demandBytes, "seed=%d", seed)
			var sum int64
			for _, a := range l.accounts {
				require.GreaterOrEqual(t, a.grantedBytes, int64(0), "seed=%d", seed)
				sum += a.grantedBytes
			}
			require.LessOrEqual(t, sum, int64(supplyBytes), "seed=%d", seed)
		}
	}
}

func TestOwnersGetEqualSharesHoweverManySendersTheyUse(t *testing.T) {
	const supplyBytes, heavy, other, light = 1240, 1, 2, 3
	senders := []demands{{heavy: 9000}, {heavy: 9000}, {heavy: 18000}, {other: 700}, {light: 10}}
	var l ledger
	grants := make([]int64, len(senders))
	for range 3 {
		for sender, requested := range senders {
			grants[sender] = l.grantCredit(sender, requested, supplyBytes, time.Unix(0, 0))
		}
	}
	require.Equal(t, []int64{150, 150, 300, 600, 40}, grants)
}

func TestGrantOfASilentSenderExpires(t *testing.T) {
	const supplyBytes = 1000
	var l ledger
	requested, startTime := demands{fair.System: supplyBytes}, time.Unix(0, 0)
	require.EqualValues(t, supplyBytes, l.grantCredit(0, requested, supplyBytes, startTime))
	require.Zero(t, l.grantCredit(1, requested, supplyBytes, startTime))
	require.EqualValues(t, supplyBytes, l.grantCredit(1, requested, supplyBytes, startTime.Add(grantLifetime)))
}
