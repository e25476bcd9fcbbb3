package admission

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/testutil/virtualtime"
)

const weakSecret = "password"

func buildLogin(remoteAddress, forwardedFor string) *http.Request {
	return &http.Request{RemoteAddr: remoteAddress, Header: http.Header{"X-Forwarded-For": {forwardedFor}}}
}

func TestGuessesAreLimitedAndDelayOtherClientsByOneInterval(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const proxy = "192.0.2.1:1000"
		controller := NewController(Options{})
		ctx, stop := context.WithCancel(t.Context())
		var guessers, logins sync.WaitGroup
		var guessCount atomic.Int64
		for index := range 300 {
			guessers.Go(func() {
				for ctx.Err() == nil {
					if controller.AdmitLogin(ctx, buildLogin(proxy, strconv.Itoa(index)+",198.51.100.1"), weakSecret, false) == nil {
						guessCount.Add(1)
					}
				}
			})
		}
		time.Sleep(time.Second + failedLoginInterval/2)
		assert.EqualValues(t, time.Second/failedLoginInterval+1, guessCount.Load())

		measureLogin := func(request *http.Request, secret string) time.Duration {
			startTime := time.Now()
			assert.NoError(t, controller.AdmitLogin(t.Context(), request, secret, true))
			return time.Since(startTime)
		}
		for range 500 {
			logins.Go(func() {
				assert.LessOrEqual(t, measureLogin(buildLogin(proxy, "198.51.100.2"), weakSecret), failedLoginInterval)
			})
		}
		logins.Wait()
		assert.Zero(t, measureLogin(buildLogin("192.0.2.2:1000", ""), weakSecret), "another address")
		assert.Zero(t, measureLogin(buildLogin(proxy, "198.51.100.1"), strings.Repeat("x", minUnguessableLength)), "a generated secret")
		assert.Greater(t, measureLogin(buildLogin(proxy, "198.51.100.1"), weakSecret), time.Second, "a correct guess must not overtake the wrong ones")
		stop()
		guessers.Wait()
		time.Sleep(2 * failedLoginInterval)
		controller.logins.mutex.Lock()
		defer controller.logins.mutex.Unlock()
		assert.Empty(t, controller.logins.queues)
	})
}

func TestDisconnectedGuesserLearnsOneResultPerInterval(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{})
		ctx, disconnect := context.WithCancel(t.Context())
		disconnect()
		assert.NoError(t, controller.AdmitLogin(ctx, buildLogin("[2001:db8::1]:1000", ""), weakSecret, false))
		for _, isMatch := range []bool{false, true} {
			assert.ErrorIs(t, controller.AdmitLogin(ctx, buildLogin("[2001:db8::2]:1001", "forged"), weakSecret, isMatch), context.Canceled)
		}
		time.Sleep(2 * failedLoginInterval)
	})
}
