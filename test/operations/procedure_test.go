package operations_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/loopfs"
	"skerry/test/cluster"
	"skerry/test/history"
)

const operationsPage = "docs/operations.md"

// runFunc runs the commands under one heading; see cluster.Procedure.
type runFunc func(prelude string, replacements ...string) (output string)

func TestOperationsPage(t *testing.T) {
	tests := map[string]func(*fixture, runFunc){
		"Replace a disk":             testReplaceDisk,
		"Rehearse a replacement":     testRehearseReplacement,
		"Speed up a rebuild":         testSpeedUpRebuild,
		"Replace a server":           testReplaceServer,
		"Restart servers":            testRestartServers,
		"Lost quorum":                testLostQuorum,
		"Find a slow disk or server": testFindSlowServer,
		"Find a contended key":       testFindContendedKey,
		"Corruption":                 testCorruption,
		"Full disks":                 testAbortUpload,
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(cluster.ReadProcedures(t, operationsPage))), slices.Collect(maps.Keys(tests)))
	for heading, test := range tests {
		t.Run(heading, func(t *testing.T) {
			// After a power failure, this geometry waits for every disk that is not declared lost.
			f := newFixture(t, cluster.New(t, cluster.Options{ServerCount: 5, ParityCount: 2}))
			require.NoError(t, putObject(t.Context(), f.sdk, "sample.bam", 2<<20))
			defer f.startLoad()()
			test(f, func(prelude string, replacements ...string) string {
				return f.RunProcedure(cluster.Procedure{Page: operationsPage, Heading: heading, Prelude: prelude, Replacements: replacements})
			})
		})
	}
}

// startLoad sends requests to all servers until verify is called, which checks every answer and reads every key back.
func (f *fixture) startLoad() (verify func()) {
	recorder := history.NewRecorder(history.Options{Endpoints: f.Endpoints, AccessKey: f.AccessKey, SecretKey: f.SecretKey, Bucket: "load"})
	require.NoError(f.t, recorder.CreateBucket(f.t.Context()))
	ctx, stopClients := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	clients.Go(func() { recorder.RunWorkload(ctx, history.Workload{ClientCount: 4, KeyCount: 32, Rate: 100}) })
	f.WaitUntil(stateTimeout, func() error {
		if keyCount := len(recorder.ListKeys()); keyCount < 16 {
			return fmt.Errorf("the load has used only %d keys", keyCount)
		}
		return nil
	})
	return func() {
		stopClients()
		clients.Wait()
		defer recorder.Close()
		ctx, cancel := context.WithTimeout(f.t.Context(), stateTimeout)
		defer cancel()
		require.NoError(f.t, recorder.ReadBack(ctx))
		require.NoError(f.t, recorder.Check())
	}
}

func (f *fixture) requireAllShards() {
	f.t.Helper()
	require.NotRegexp(f.t, "missing|corrupt|unreachable", f.requireCommand("locate", "genomes/sample.bam", "--verify"))
}

func testReplaceDisk(f *fixture, run runFunc) {
	f.WipeDisk(3, 0)
	assert.Equal(f.t, health.Degraded, f.waitForProblems(health.ProblemDiskOutOfService, 1).State)
	run("umount() { :; }; mkfs.xfs() { :; }; mount() { :; }; chown() { :; }", "/mnt/disk7", f.DiskPath(3, 0))
	f.requireAllShards()
}

func testRehearseReplacement(f *fixture, run runFunc) {
	assert.Contains(f.t, run("ln -s . skerry-data"), "is rebuilding it")
	f.WaitForState("healthy", stateTimeout)
	f.requireAllShards()
}

func testSpeedUpRebuild(f *fixture, run runFunc) {
	configured := f.getStatus().Servers[3].Throttle.Limits
	f.ReplaceDisk(3, 0)
	assert.Contains(f.t, run(""), "limits 50% to 100%")
	assert.Equal(f.t, configured, f.getStatus().Servers[3].Throttle.Limits)
	f.requireAllShards()
}

func testReplaceServer(f *fixture, run runFunc) {
	f.Kill(3)
	require.NoError(f.t, putObject(f.t.Context(), f.sdk, "sample.bam", 3<<20))
	run("", "node04", "server3")
	f.requireAllShards()
}

func TestReplaceServerWithEmptyFilesystems(t *testing.T) {
	f := newFixture(t, cluster.New(t, cluster.Options{}))
	require.NoError(t, putObject(t.Context(), f.sdk, "sample.bam", 2<<20))
	defer f.startLoad()()
	f.Kill(3)
	loopfs.New(t, f.DiskPath(3, 0), 2<<30)
	f.RunProcedure(cluster.Procedure{Page: operationsPage, Heading: "Replace a server", Replacements: []string{"node04", "server3"}})
	defer f.Kill(3) // releases the filesystem
	f.requireAllShards()
}

func testRestartServers(f *fixture, run runFunc) {
	before := f.getStatus()
	run("", "node{01..48}", "server{0..4}")
	for index, server := range f.getStatus().Servers {
		assert.Equal(f.t, health.ServerOnline, server.State, server.Name)
		assert.True(f.t, server.Started.After(before.Servers[index].Started), "%s did not restart", server.Name)
	}
}

func testLostQuorum(f *fixture, run runFunc) {
	f.Kill(f.ListServers()...)
	f.Start(0, 1, 2, 4)
	status := f.waitForProblems(health.ProblemServerUnreachable, 1)
	assert.Equal(f.t, health.NoQuorum, status.Sets[0].Outage)
	f.waitForProblems(health.ProblemDiskOutOfService, 0)
	run("", "/mnt/disk7", f.DiskPath(3, 0))
	f.WaitForState("degraded", stateTimeout)
}

func testFindSlowServer(f *fixture, run runFunc) {
	f.Pause(3)
	defer f.Resume(3)
	f.waitForProblems(health.ProblemServerUnreachable, 1)
	assert.Regexp(f.t, `(?m)^server3 .* 0/4`, run(""))
}

func testFindContendedKey(f *fixture, run runFunc) {
	defer f.startOverwrites("manifest", 16)()
	f.WaitUntil(stateTimeout, func() error {
		_, err := f.sdk.HeadObject(f.t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("manifest")})
		return err
	})
	assert.Regexp(f.t, `(?s)genomes/manifest.*genomes/manifest`, run(""))
}

func testCorruption(f *fixture, run runFunc) {
	assert.Regexp(f.t, `(?s)Started a sweep on 5 disks.*Sweep: +[1-9].* verified`, run(""))
}

func testAbortUpload(f *fixture, run runFunc) {
	requirePrograms(f.t, "aws")
	upload, err := f.sdk.CreateMultipartUpload(f.t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("abandoned")})
	require.NoError(f.t, err)
	prelude := fmt.Sprintf("export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_ENDPOINT_URL=%s AWS_DEFAULT_REGION=us-east-1",
		f.AccessKey, f.SecretKey, f.Endpoints[0])
	assert.Contains(f.t, run(prelude, "KEY", "abandoned", "UPLOAD_ID", *upload.UploadId), *upload.UploadId)
	assert.NotContains(f.t, f.requireCommand("uploads"), bucket)
}
