package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/test/cluster"
)

const layoutPage = "docs/layout.md"

func TestAddedServersReplaceTheInitialOnes(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{ExtraConfig: "heal: {garbage_grace: 1s}\n"}))
	require.NoError(t, putObject(t.Context(), f.sdk, "sample.bam", 2<<20))
	initial := f.ListServers()

	added := f.AddServers(4, 2)
	assert.Equal(t, f.loadConfig().Servers[0].S3Port+2*added[0], f.loadConfig().Servers[added[0]].S3Port)
	assert.Contains(t, f.requireCommand("status"), "waiting until all disks of server4, server5, server6, server7 are in service")
	t.Log("as on a real host, one server formats its disks itself, and one starts without any layout")
	for disk := range 2 {
		f.WipeDisk(added[0], disk)
		f.WipeDisk(added[1], disk)
	}
	f.requireCommand("disk", "format", "--name", "server4")
	f.Start(added...)
	f.waitForProblems(health.ProblemServerUnreachable, 0)
	for disk := range 2 {
		f.requireCommand("disk", "replace", "server5", f.DiskPath(added[1], disk))
	}
	f.WaitUntilSettled(3 * stateTimeout)

	output := f.RunProcedure(cluster.Procedure{Page: layoutPage, Heading: "Remove servers", Replacements: []string{"{0..15}", "{0..3} --yes"}})
	assert.Contains(t, output, "safe to switch off: server0 server1 server2 server3")
	f.Stop(initial...)
	f.Restart(added...)
	f.WaitForState("healthy", stateTimeout)
	f.requireAllShards()
	for _, command := range [][]string{{"peers"}, {"upgrade"}, {"bucket", "usage"}, {"heal", "sweep"}, {"key", "create"}} {
		assert.NotContains(t, f.requireCommand(command...), "server0")
	}
}

func TestImpossibleResizingChangesNothing(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	expectedConfig, err := os.ReadFile(f.ConfigFile)
	require.NoError(t, err)
	for expected, arguments := range map[string][]string{
		"expected --servers":        {"add"},
		"expected 1 to 1024":        {"add", "--servers", "1000000000", "--yes"},
		"add at least 4":            {"add", "--servers", "3", "--yes"},
		"nearest valid topology":    {"add", "--servers", "5", "--yes"},
		"cannot be divided evenly":  {"add", "--servers", "4", "--racks", "a,b,c", "--yes"},
		"needs TLS":                 {"add", "--hosts", "node{1...4}.invalid", "--mounts", "/mnt/disk1", "--yes"},
		"rack a is not survived":    {"add", "--servers", "4", "--racks", "a,b"},
		"not confirmed":             {"add", "--servers", "4"},
		"also name server2 server3": {"remove", "server0", "server1", "--yes"},
		"unknown server":            {"remove", "server9", "--yes"},
		"no active set":             {"remove", "server0", "server1", "server2", "server3", "--yes"},
	} {
		_, err := f.runCommand(append([]string{"cluster"}, arguments...)...)
		assert.ErrorContains(t, err, expected)
	}
	actualConfig, err := os.ReadFile(f.ConfigFile)
	require.NoError(t, err)
	assert.Equal(t, string(expectedConfig), string(actualConfig))
	assert.NoDirExists(t, filepath.Dir(f.DiskPath(4, 0)))
	assert.Contains(t, f.requireCommand("cluster", "wait", "--json"), `"epoch": 1,`)
}

// The plan is declined, because the servers would otherwise dial the hosts.
func TestPlanForRealHosts(t *testing.T) {
	c := cluster.New(t, cluster.Options{ExtraConfig: "s3: {allow_http: true}\n"})
	output := c.RunProcedure(cluster.Procedure{
		Page: layoutPage, Heading: "Add servers", Replacements: []string{"example.org", "invalid"},
		Prelude: `skerry() { echo n | "$SKERRY_TEST_BINARY" "$@" 2>&1 || true; }`,
	})
	assert.Contains(t, output, "This adds 16 servers (server4, server5, ... server19) with 48 sets")
	assert.Contains(t, output, "the loss of any one rack is survived")
	assert.Contains(t, output, "not confirmed")
}
