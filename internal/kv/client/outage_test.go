package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyProbesWaitForALongOutage(t *testing.T) {
	var o outage
	now := time.Now()
	const callsPerSecond = 10
	countRoles := func(seconds int) map[outageRole]int {
		counts := map[outageRole]int{}
		for range seconds * callsPerSecond {
			now = now.Add(time.Second / callsPerSecond)
			counts[o.assignRole(now, false)]++
		}
		return counts
	}
	pauseCalls := func() { now = now.Add(time.Minute) }
	isolateGateway := func() { o.assignRole(now, true) }
	countRoles(10)
	for _, restartOutage := range []func(){o.end, pauseCalls, isolateGateway} {
		restartOutage()
		assert.Equal(t, map[outageRole]int{roleProbe: 4, roleWaiter: 36}, countRoles(4))
		countRoles(1)
		assert.Equal(t, map[outageRole]int{roleProbe: 10, roleRefused: 90}, countRoles(10))
	}
}
