package transport

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
)

func encodeBundle(parts ...string) (encoded []byte) {
	for _, part := range parts {
		encoded = wire.AppendString(encoded, part)
	}
	return encoded
}

func TestBundleRepliesInTheOrderOfItsRequests(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		results := c.startCall(peer, Small, methodHoldBundle, time.Second, encodeBundle("a", "", "ccc"))
		requests := []heldRequest{<-c.held, <-c.held, <-c.held}
		for _, request := range slices.Backward(requests) {
			time.Sleep(10 * time.Millisecond)
			require.Empty(t, results)
			require.NoError(t, request.Context().Err())
			request.ReplyOwned(append(request.body, '!'))
			request.Reply([]byte("ignored"))
			request.Fail(errors.New("ignored"))
		}
		require.Equal(t, callResult{reply: encodeBundle("a!", "!", "ccc!")}, <-results)
	})
}

func TestFailureOfOneRequestFailsItsBundle(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		results := c.startCall(peer, Small, methodHoldBundle, time.Second, encodeBundle("a", "b"))
		(<-c.held).Fail(errcode.Malformed)
		(<-c.held).Reply()
		require.ErrorIs(t, (<-results).err, errcode.Malformed)
	})
}

func TestMalformedBundleReachesNoHandler(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, c *testCluster, peer int) {
		for _, encoded := range [][]byte{nil, encodeBundle("a", "bb")[:4]} {
			require.ErrorContains(t, (<-c.startCall(peer, Small, methodHoldBundle, time.Second, encoded)).err, wire.ErrMalformed.Error())
			require.Empty(t, c.held)
		}
	})
}

func TestTasksOfABundleShareOneGoroutine(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *testCluster) {
		listener, err := c.network.Listen("other")
		require.NoError(t, err)
		server, goroutineCount := newEchoServer(t, Options{Addresses: []string{"other"}, Listener: listener, Secret: []byte("secret")}), 0
		server.Handle(methodHold, func(r *Request) {
			if body := r.Payload.Keep(); !r.ShareTask(func() { r.Reply(body) }) {
				r.Reply([]byte("alone"))
			}
		})
		server.HandleBundles(methodHoldBundle, methodHold, func(task func()) {
			goroutineCount++
			go task()
		})
		reply, err := server.Call(t.Context(), 0, Small, methodHoldBundle, encodeBundle("a", "b"))
		require.NoError(t, err)
		require.Equal(t, encodeBundle("a", "b"), reply)
		reply, err = server.Call(t.Context(), 0, Small, methodHold)
		require.NoError(t, err)
		require.Equal(t, "alone", string(reply))
		synctest.Wait()
		require.Equal(t, 1, goroutineCount)
	})
}
