package main

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func newEndpointCommand(t *testing.T, endpoint, accessKey, secretKey, arguments string) *exec.Cmd {
	command := newCommand(t, t.TempDir(), strings.Fields(arguments)...)
	command.Env = []string{"SKERRY_ENDPOINT=" + endpoint, "SKERRY_ACCESS_KEY=" + accessKey, "SKERRY_SECRET_KEY=" + secretKey}
	return command
}

func TestWaitsOutlastARefusedConnection(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	key := loadConfig(t, c.ConfigFile).ListRootKeys()[0]
	c.Kill(0)
	for _, arguments := range []string{"status", "status --wait-healthy 10ms"} {
		output, err := newEndpointCommand(t, c.Endpoints[0], key.AccessKey, key.SecretKey, arguments).CombinedOutput()
		require.Error(t, err, arguments)
		require.Contains(t, string(output), "connection refused", arguments)
	}
	var commands []*exec.Cmd
	for _, arguments := range []string{"status --wait-healthy 1m", "can-stop server1 --wait 1m", "cluster wait", "heal --watch"} {
		command := newEndpointCommand(t, c.Endpoints[0], key.AccessKey, key.SecretKey, arguments)
		standardError, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		line, err := bufio.NewReader(standardError).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "connection refused", arguments)
		commands = append(commands, command)
	}
	c.Start(0)
	for _, command := range commands {
		assert.NoError(t, command.Wait(), command.Args)
	}
}

func TestWaitOutlastsAProxyWithoutServers(t *testing.T) {
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 2 {
			http.Error(w, "no server is available", http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, `{"state": "healthy", "reported_by": "server0", "problems": []}`)
	}))
	defer proxy.Close()
	output, err := newEndpointCommand(t, proxy.URL, "key", "secret", "status --wait-healthy 1m").CombinedOutput()
	assert.NoError(t, err, "%s", output)
}

func TestStatusInventsNoValuesForAnOlderRelease(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"state": "healthy", "reported_by": "server0", "set_size": 4, "parity": 1}`)
	}))
	defer server.Close()
	for _, arguments := range []string{"status", "status --json", "heal"} {
		output, err := newEndpointCommand(t, server.URL, "key", "secret", arguments).CombinedOutput()
		assert.Error(t, err, arguments)
		assert.Contains(t, string(output), "server0 reports the state healthy, but its release is too old", arguments)
	}
}
