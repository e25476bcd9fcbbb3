package operations_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/adminclient"
	"skerry/internal/config"
	"skerry/internal/maintenance/diskcopy"
	"skerry/internal/maintenance/health"
	"skerry/test/cluster"
)

const replacedServer = 3

func (f *fixture) loadConfig() *config.Config {
	loaded, err := config.Load(f.ConfigFile)
	require.NoError(f.t, err)
	return loaded
}

func (f *fixture) editConfig(original, replacement string) {
	content, err := os.ReadFile(f.ConfigFile)
	require.NoError(f.t, err)
	require.Contains(f.t, string(content), original)
	require.NoError(f.t, os.WriteFile(f.ConfigFile, []byte(strings.Replace(string(content), original, replacement, 1)), 0o600))
}

// newReplacementFixture has a configuration that gives replacedServer other disks and another peer port.
func newReplacementFixture(t *testing.T) *fixture {
	f := newFixture(t, cluster.New(t, cluster.Options{DisksPerServer: 2}))
	require.NoError(t, putObject(t.Context(), f.sdk, "sample.bam", 20<<20))
	f.editConfig("server3/disk", "successor/disk")
	f.editConfig(fmt.Sprint("peer_port: ", f.loadConfig().Servers[replacedServer].S3Port+1), fmt.Sprint("peer_port: ", cluster.ReservePorts(t, 1)))
	return f
}

func (f *fixture) newCopySource() *adminclient.CopySource {
	client, err := adminclient.NewClient(f.loadConfig())
	require.NoError(f.t, err)
	f.t.Cleanup(client.Close)
	return client.NewCopySource("server3", f.Endpoints[replacedServer])
}

func (f *fixture) startSuccessor() {
	require.Equal(f.t, 1, f.WaitForExit(replacedServer))
	f.Start(replacedServer)
}

func TestServerMovesToNewHardwareWithoutARebuild(t *testing.T) {
	f := newReplacementFixture(t)
	verifyHistory := f.startLoad()
	assert.Contains(t, f.requireCommand("disk", "copy", "--name", "server3"), "Start server3 here now")
	f.startSuccessor()
	f.WaitForState("healthy", stateTimeout)
	for _, disk := range f.getStatus().Servers[replacedServer].Disks {
		assert.Contains(t, disk.Path, "successor")
		assert.Zero(t, disk.CorruptCount)
	}
	containers, err := filepath.Glob(filepath.Join(f.Directory, "server3/disk*/extents/*/*"))
	require.NoError(t, err)
	copiedCount := 0
	for _, path := range containers {
		if _, err := os.Stat(strings.Replace(path, "server3/disk", "successor/disk", 1)); err == nil {
			copiedCount++
		}
	}
	assert.Positive(t, copiedCount, "a rebuild would have put sample.bam into a container with another name")
	f.requireAllShards()

	t.Log("every write now needs the copies")
	f.Kill(1)
	verifyHistory()

	t.Log("the previous machine cannot start again")
	f.Kill(replacedServer)
	f.editConfig("successor/disk", "server3/disk")
	f.Start(replacedServer)
	assert.Equal(t, 1, f.WaitForExit(replacedServer))
	log, err := os.ReadFile(f.LogPath(replacedServer))
	require.NoError(t, err)
	assert.Equal(t, 2, strings.Count(string(log), "has moved server3 to another machine"))
}

func TestPreviousMachineWithEmptiedDisksYieldsToItsSuccessor(t *testing.T) {
	f := newReplacementFixture(t)
	successor := f.loadConfig().Servers[replacedServer]
	_, port, err := net.SplitHostPort(successor.PeerAddress)
	require.NoError(t, err)
	successorPort, previousPort := "peer_port: "+port, fmt.Sprint("peer_port: ", successor.S3Port+1)
	f.requireCommand("disk", "copy", "--name", "server3")
	require.Equal(t, 1, f.WaitForExit(replacedServer))

	f.editConfig("successor/disk", "server3/disk")
	f.editConfig(successorPort, previousPort)
	for _, path := range f.loadConfig().Servers[replacedServer].Disks {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Mkdir(path, 0o700))
	}
	f.Start(replacedServer)
	require.Equal(t, 1, f.WaitForExit(replacedServer), "with empty disks")
	f.requireCommand("disk", "format", "--name", "server3")
	f.Start(replacedServer)
	require.Equal(t, 1, f.WaitForExit(replacedServer), "with formatted disks")
	log, err := os.ReadFile(f.LogPath(replacedServer))
	require.NoError(t, err)
	assert.Equal(t, 3, strings.Count(string(log), "has moved server3 to another machine"))

	t.Log("the successor may take the previous address")
	f.editConfig("server3/disk", "successor/disk")
	f.Start(replacedServer)
	f.WaitForState("healthy", stateTimeout)
	f.requireAllShards()
}

func TestInterruptedDiskCopyResumes(t *testing.T) {
	f := newReplacementFixture(t)
	source := f.newCopySource()
	machine := f.loadConfig().Servers[replacedServer].Machine

	t.Log("disks that were closed return to service, which ends the right to replace them")
	suspension, err := source.SuspendDisks(t.Context(), diskcopy.SuspendRequest{Disks: []int{0, 1}})
	require.NoError(t, err)
	f.waitForProblems(health.ProblemDiskOutOfService, 2)
	_, err = source.SuspendDisks(t.Context(), diskcopy.SuspendRequest{Disks: []int{0}})
	require.ErrorContains(t, err, "another copy")
	request := diskcopy.ResumeRequest{Token: suspension.Token, Machine: machine}
	require.NoError(t, source.ResumeDisks(t.Context(), request))
	f.WaitForState("healthy", stateTimeout)
	request.Replacements = append(request.Replacements, suspension.Disks[0].DiskReplacement)
	require.ErrorContains(t, source.ResumeDisks(t.Context(), request), "returned to service")

	t.Log("a copy of one disk ends just after the layout has changed")
	target, err := diskcopy.NewTarget(source, machine, []int{1})
	require.NoError(t, err)
	require.NoError(t, target.ReplaceDisks(t.Context()))
	target.Close()
	assert.Contains(t, f.requireCommand("disk", "copy", "--name", "server3"), machine.Disks[0]+" has no copy")
	f.startSuccessor()
	f.requireCommand("disk", "replace", "server3", machine.Disks[0])
	f.WaitForState("healthy", stateTimeout)
	f.requireAllShards()
}

func TestDiskCopyRefusesWrongInput(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	_, err := f.runCommand("disk", "copy", "--name", "server3")
	assert.ErrorContains(t, err, `name="identity"`, "the paths hold the server's present disks")

	source := f.newCopySource()
	for _, name := range []string{"", "identity", "log/..", "log/../../../cluster.yaml", f.ConfigFile} {
		_, err = source.OpenDiskFile(t.Context(), 0, name)
		assert.ErrorContains(t, err, "is not a file of a disk")
	}
	_, err = source.OpenDiskFile(t.Context(), 0, "log/absent")
	assert.ErrorIs(t, err, os.ErrNotExist)
	_, err = source.SuspendDisks(t.Context(), diskcopy.SuspendRequest{Disks: []int{0, 1}})
	assert.ErrorContains(t, err, "outside 0 to 0")
	f.WaitForState("healthy", stateTimeout)

	f.Kill(replacedServer)
	_, err = f.runCommand("disk", "copy", "--name", "server3")
	assert.ErrorContains(t, err, "needs it running")
}

func TestStatusNamesTheRacksThatMustNotFail(t *testing.T) {
	c := cluster.Initialize(t, cluster.Options{})
	f := &fixture{Cluster: c, t: t}
	for _, server := range f.loadConfig().Servers {
		port := fmt.Sprint("s3_port: ", server.S3Port)
		f.editConfig(port, port+", racks: rack-of-"+server.Name)
	}
	c.Start(c.ListServers()...)
	c.WaitForState("healthy", stateTimeout)
	assert.Contains(t, f.requireCommand("status", "--wait-healthy", "1m"), "survives the loss of any one of 4")
	c.Kill(2)
	assert.Equal(t, []string{"rack-of-server0", "rack-of-server1", "rack-of-server3"}, f.getStatus().Racks.CriticalRacks)

	for racks, expected := range map[string]string{"rack{1...3}": "is not survived. It holds 6 disks", "rack{1...6}": "at most 3 disks"} {
		output, err := c.RunCommand("init", "--dir", t.TempDir(), "--hosts", "node{01...48}.invalid", "--mounts", "/mnt/disk{1...12}",
			"--racks", racks, "--allow-http")
		require.NoError(t, err)
		assert.Contains(t, string(output), expected)
	}
}
