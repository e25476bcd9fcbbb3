package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/config"
	"skerry/internal/testutil/testclient"
	"skerry/test/cluster"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { cluster.Main(m) }

func newCommand(t *testing.T, directory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), cluster.FindBinary(t), arguments...)
	command.Dir, command.Env = directory, []string{}
	return command
}

func loadConfig(t *testing.T, path string) *config.Config {
	loaded, err := config.Load(path)
	require.NoError(t, err)
	return loaded
}

// newS3Client keeps no connections, because the tests restart their servers.
func newS3Client(target *config.Config) *testclient.Client {
	return testclient.New(target.Servers[0].S3URL, &http.Transport{DisableKeepAlives: true}, target.AccessKey, target.SecretKey)
}

func TestInitRefusals(t *testing.T) {
	directory := t.TempDir()
	requireRefusal := func(arguments, expected string) {
		output, err := newCommand(t, directory, strings.Fields(arguments)...).CombinedOutput()
		require.Error(t, err, arguments)
		require.Contains(t, string(output), expected)
	}
	requireRefusal("init --servers 20 --disks 3", "20 servers x 4 disks")
	requireRefusal("init --parity 0", "nearest valid parity is 1")
	requireRefusal("init --servers 7 --parity 2", "nearest valid parity is 1")
	requireRefusal("dev --servers 8 --parity 4", "nearest valid parity is 2")
	requireRefusal("init --hosts node{1...48}.invalid --mounts /mnt/disk --allow-http --parity 5", "nearest valid parity is 4")
	requireRefusal("init --hosts node{1...4}.invalid --mounts /mnt/disk", "needs TLS")
	requireRefusal("status", "pass --config")
	require.NoDirExists(t, filepath.Join(directory, "skerry-data"))

	require.NoError(t, newCommand(t, directory, "init", "--servers", "4", "--disks", "1").Run())
	requireRefusal("init", "refusing to overwrite a cluster")
	requireRefusal("dev --servers 8", "created with --servers 4")
	requireRefusal("server --name server4", "expected server0 to server3")
	require.NoError(t, os.Remove(filepath.Join(directory, "skerry-data", config.FileName)))
	requireRefusal("init", "is a disk of cluster")
}

func startDev(t *testing.T, directory string, arguments ...string) (command *exec.Cmd, banner string) {
	command = newCommand(t, directory, append([]string{"dev"}, arguments...)...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(banner, "Ctrl-C"); banner += lines.Text() + "\n" {
		require.True(t, lines.Scan(), "dev ended after printing %q", banner)
	}
	return command, banner
}

func areServersStopped(target *config.Config) bool {
	for _, server := range target.Servers {
		if connection, err := net.Dial("tcp", server.PeerAddress); err == nil {
			_ = connection.Close()
			return false
		}
	}
	return true
}

func TestDevKeepsDataAndLeavesNoProcess(t *testing.T) {
	directory := t.TempDir()
	dev, banner := startDev(t, directory, "--servers", "4", "--disks", "1", "--base-port", strconv.Itoa(cluster.ReservePorts(t, 8)))
	target := loadConfig(t, filepath.Join(directory, "skerry-data", config.FileName))
	assert.Contains(t, banner, target.SecretKey)
	assert.Contains(t, banner, target.Servers[0].S3URL+"/-/console/")
	newS3Client(target).RequireOK(t, http.MethodPut, "/bucket", "")
	newS3Client(target).RequireOK(t, http.MethodPut, "/bucket/key", "content")
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	require.True(t, areServersStopped(target))

	dev, _ = startDev(t, directory)
	assert.Equal(t, "content", newS3Client(target).RequireOK(t, http.MethodGet, "/bucket/key", ""))
	require.NoError(t, dev.Process.Kill())
	require.Error(t, dev.Wait())
	require.Eventually(t, func() bool { return areServersStopped(target) }, waitTimeout, 50*time.Millisecond)
}

func TestDevCreatesNoClusterIfAPortIsInUse(t *testing.T) {
	directory, basePort := t.TempDir(), cluster.ReservePorts(t, 8)
	listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(basePort+7))
	require.NoError(t, err)
	defer listener.Close()
	output, err := newCommand(t, directory, "dev", "--servers", "4", "--base-port", strconv.Itoa(basePort)).CombinedOutput()
	require.Error(t, err)
	assert.Regexp(t, "server3: .*address already in use.*another --base-port", string(output))
	assert.NoDirExists(t, filepath.Join(directory, "skerry-data"))
}

func TestRequestToAStartingServerWaitsForItsPeers(t *testing.T) {
	c := cluster.New(t, cluster.Options{ServerCount: 12, DisksPerServer: 1})
	target := loadConfig(t, c.ConfigFile)
	newS3Client(target).RequireOK(t, http.MethodPut, "/bucket", "")
	content := strings.Repeat("x", 2<<20)
	newS3Client(target).RequireOK(t, http.MethodPut, "/bucket/key", content)
	// The other servers can read the record, but have too few shards.
	lateServers := []int{8, 9, 10, 11}
	c.Stop(0)
	c.Pause(lateServers...)
	c.Start(0)
	var connection net.Conn
	c.WaitUntil(waitTimeout, func() (err error) {
		connection, err = net.Dial("tcp", target.Servers[0].S3BindAddress)
		return err
	})
	defer connection.Close()
	request := newS3Client(target).NewRequest(t, http.MethodGet, "/bucket/key", nil)
	require.NoError(t, request.Write(connection))
	time.Sleep(300 * time.Millisecond)
	c.Resume(lateServers...)
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Len(t, body, len(content))
}

func TestDrainCompletesAnActiveUpload(t *testing.T) {
	c := cluster.New(t, cluster.Options{ServerCount: 4, DisksPerServer: 1})
	target := loadConfig(t, c.ConfigFile)
	newS3Client(target).RequireOK(t, http.MethodPut, "/bucket", "")

	body, bodyWriter := io.Pipe()
	request := newS3Client(target).NewRequest(t, http.MethodPut, "/bucket/key", body)
	request.Header.Set("Expect", "100-continue")
	uploaded := make(chan int, 1)
	go func() {
		defer close(uploaded)
		response, err := (&http.Transport{ExpectContinueTimeout: waitTimeout}).RoundTrip(request)
		if assert.NoError(t, err) {
			defer response.Body.Close()
			uploaded <- response.StatusCode
		}
	}()
	// The first write returns once the server is reading the body.
	_, err := io.WriteString(bodyWriter, "before ")
	require.NoError(t, err)
	go func() {
		assert.Eventually(t, func() bool {
			_, err := c.HTTPClient.Head(c.Endpoints[0] + admin.LivePath)
			return errors.Is(err, syscall.ECONNREFUSED)
		}, waitTimeout, 20*time.Millisecond)
		_, err := io.WriteString(bodyWriter, "after")
		bodyWriter.CloseWithError(err)
	}()
	c.Stop(0)
	require.Equal(t, http.StatusOK, <-uploaded)

	target.Servers = target.Servers[1:]
	assert.Equal(t, "before after", newS3Client(target).RequireOK(t, http.MethodGet, "/bucket/key", ""))
}

func TestOperatorCommandsOverTLS(t *testing.T) {
	c := cluster.New(t, cluster.Options{ServerCount: 4, DisksPerServer: 2, HTTPS: true})
	runCommand := func(expectedExitCode int, arguments, expectedPattern string) []byte {
		t.Helper()
		command := newCommand(t, c.Directory, append(strings.Fields(arguments), "--config", c.ConfigFile)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "skerry %s: %s", arguments, output)
		require.Regexp(t, expectedPattern, string(output))
		return output
	}
	runCommand(0, "status --wait-healthy 1m --json", `"state": "healthy"`)
	runCommand(0, "status --disks", `server3 .*disk1 +1 +online`)
	runCommand(0, "can-stop server0", "safe to stop server0")
	runCommand(0, "load", `(?i)saturated`)
	runCommand(0, "peers", `server2 +3/3`)
	runCommand(0, "peers --links", `server2 +server3`)
	runCommand(0, "uploads", "0 open uploads")
	runCommand(0, "locate s3://bucket/key", "none on any reachable disk")
	runCommand(0, "heal throttle --min 0.5", "50% to 100%")
	runCommand(0, "heal sweep --set 1", "4 disks")
	runCommand(0, "heal compact bucket/key", `(?s)Compacting logs.*on 8 of 8 disks`)
	runCommand(1, "heal compact /key", "names no bucket")

	var key admin.Key
	require.NoError(t, json.Unmarshal(runCommand(0, "key create --role read-only --json", "secret_key"), &key))
	assert.NotContains(t, string(runCommand(0, "key list", key.AccessKey+" +read-only")), key.SecretKey)
	runCommand(0, "locks", `server\d +write .*access key table`)
	runCommand(0, "key revoke "+key.AccessKey, "Revoked")

	runCommand(1, "disk replace server1 server1/disk0", "holds a formatted disk")
	c.WipeDisk(1, 0)
	runCommand(0, "disk replace server1 server1/disk0", "into set 0")
	runCommand(0, "heal --watch", "healthy")

	c.Stop(3)
	runCommand(1, "can-stop server1 --wait 1ms", "cannot be stopped safely")
	c.Start(3)
	runCommand(0, "can-stop server1 --wait 1m", "safe to stop server1")

	c.Pause(0)
	runCommand(0, "status", `(?s)degraded.*server0 +\S+ +unreachable`)
	runCommand(1, "can-stop server1", `server0 \(unreachable\)`)
	runCommand(1, "disk declare-lost server0 server0/disk1", "--yes")
	runCommand(0, "disk declare-lost server0 server0/disk1 --yes", "3 disks of set 1")
	c.Kill(c.ListServers()...)
	runCommand(0, "status --json", `"state": "unavailable"`)
	runCommand(1, "status --wait-healthy 1ms", "still unavailable")
	runCommand(1, "locks", "none of the 4 servers answered")

	c.WipeDisk(2, 1)
	runCommand(0, "disk format --name server2", `^Formatted \S+/server2/disk1\nAll`)
}
