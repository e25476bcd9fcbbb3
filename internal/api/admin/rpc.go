package admin

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/stall"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

// The payloads of this package's methods are JSON, so fields can be added between releases.

const (
	// queryTimeout bounds the wait for a server that answers pings, and silentTimeout the wait for one that does not.
	// A pause that costs a server no lease should not exclude it from a command, and a status should take under a second.
	queryTimeout  = 2 * time.Second
	silentTimeout = 950 * time.Millisecond
	// pollTimeout replaces silentTimeout for the health checks, which a load balancer repeats and times out.
	pollTimeout = 300 * time.Millisecond
	// reconnectTimeout is how long a server may need after a stall to reach its peers again.
	reconnectTimeout      = 2 * time.Second
	reconnectPollInterval = 100 * time.Millisecond
	// maxActiveCalls bounds the admin calls that one server executes at a time.
	maxActiveCalls = 256
)

// StatusTimeout exceeds the longest duration of GetStatus.
const StatusTimeout = maxCombiningDelay + 2*queryTimeout + 2*reconnectTimeout

// errRetired stands for the reply of a server that is not asked, because it was removed.
var errRetired = errors.New("the server was removed from the cluster")

// noArguments is the request or reply of a call that has none.
type noArguments struct{}

// handleMethod executes calls of method off the transport's read loop.
func handleMethod[Request, Reply any](s *CommandServer, method rpc.Method, execute func(context.Context, Request) (Reply, error)) {
	s.options.Transport.Handle(method, func(call *transport.Request) {
		var request Request
		if err := json.Unmarshal(call.Payload.Bytes, &request); err != nil {
			call.Fail(err)
			return
		}
		isStarted := s.startCall(func() {
			ctx, cancel := context.WithCancel(call.Context())
			defer cancel()
			defer context.AfterFunc(s.ctx, cancel)()
			reply, err := execute(ctx, request)
			var encoded []byte
			if err == nil {
				encoded, err = json.Marshal(reply)
			}
			if err != nil {
				call.Fail(err)
				return
			}
			call.Reply(encoded)
		})
		if !isStarted {
			call.Fail(errors.New("the server is stopping or has too many active admin calls"))
		}
	})
}

func callServer[Reply, Request any](ctx context.Context, s *CommandServer, server int, method rpc.Method, request Request) (Reply, error) {
	var reply Reply
	encoded, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	if encoded, err = s.options.Transport.Call(ctx, server, transport.Small, method, encoded); err != nil {
		return reply, err
	}
	err = json.Unmarshal(encoded, &reply)
	return reply, err
}

// callAllServers returns each server's reply and error, by server index.
func callAllServers[Reply, Request any](ctx context.Context, s *CommandServer, method rpc.Method, request Request) ([]Reply, []error) {
	return runOnAllServers(ctx, s, func(ctx context.Context, server int) (Reply, error) {
		return callServer[Reply](ctx, s, server, method, request)
	})
}

// runOnAllServers is runOnServers without the retired servers.
func runOnAllServers[Reply any](ctx context.Context, s *CommandServer, call func(context.Context, int) (Reply, error)) ([]Reply, []error) {
	return runOnServers(ctx, s, func(int) bool { return false }, call)
}

// runOnServers runs call concurrently for every member and for the selected retired servers, and cancels it for one that is silent.
func runOnServers[Reply any](ctx context.Context, s *CommandServer, includesRetired func(server int) bool,
	call func(context.Context, int) (Reply, error),
) ([]Reply, []error) {
	servers := s.options.Layout.Current().Servers
	serverCount := len(servers)
	replies, failures := make([]Reply, serverCount), make([]error, serverCount)
	var calls sync.WaitGroup
	for server := range serverCount {
		if servers[server].State == topology.Retired && !includesRetired(server) {
			failures[server] = errRetired
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		calls.Go(func() {
			defer cancel()
			s.waitUntilSilent(ctx, server, silentTimeout)
		})
		calls.Go(func() {
			defer cancel()
			replies[server], failures[server] = call(ctx, server)
			if failures[server] != nil && ctx.Err() != nil {
				failures[server] = errors.New("connected, but not responding")
			}
		})
	}
	calls.Wait()
	return replies, failures
}

// pollServer is callServer that waits only pollTimeout for a silent server.
func pollServer[Reply any](ctx context.Context, s *CommandServer, server int, method rpc.Method) (Reply, error) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		defer cancel()
		s.waitUntilSilent(ctx, server, pollTimeout)
	})
	return callServer[Reply](ctx, s, server, method, noArguments{})
}

func (s *CommandServer) waitUntilSilent(ctx context.Context, server int, timeout time.Duration) {
	for clock.Sleep(ctx, timeout+2*s.options.Transport.Health().RoundTrip(server)) {
		if s.options.Transport.Health().IsSilent(server) {
			return
		}
	}
}

// repeatWhileReconnecting runs query once, and again if it misses servers just after a stall of this
// one. Its peers have then closed their connections, which is indistinguishable from their outage.
func (s *CommandServer) repeatWhileReconnecting(ctx context.Context, query func() (reachedAll bool)) {
	if query() {
		return
	}
	stalls := s.options.Transport.Clock().Stalls()
	stallEnd := stalls.FindLatestStallEnd(stall.MinDuration)
	if stallEnd == 0 {
		return
	}
	deadline := time.Now().Add(stallEnd + reconnectTimeout - stalls.Now())
	for time.Now().Before(deadline) && clock.Sleep(ctx, reconnectPollInterval) {
		if query() {
			return
		}
	}
}

// ServerFailure names a server that did not execute its part of a request.
type ServerFailure struct {
	Server string `json:"server"`
	Cause  string `json:"cause"`
}

func (s *CommandServer) listFailures(failures []error) []ServerFailure {
	list := []ServerFailure{}
	for server, err := range failures {
		if err != nil && !errors.Is(err, errRetired) {
			list = append(list, ServerFailure{Server: s.getServerName(server), Cause: err.Error()})
		}
	}
	return list
}
