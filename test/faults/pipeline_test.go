package faults

import (
	"bytes"
	"encoding/json"
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cli/bench"
	"skerry/internal/cluster/topology"
	"skerry/internal/testutil/faultfs"
	"skerry/test/cluster"
)

var (
	pipelineServerCount = flag.Int("pipeline.servers", 8, "number of servers in TestPipeline")
	pipelineDiskCount   = flag.Int("pipeline.disks", 1, "disks per server in TestPipeline")
	pipelineKeyCount    = flag.Int("pipeline.keys", 1000, "number of index files in TestPipeline")
	pipelineFileSize    = flag.String("pipeline.file-size", "2MiB", "size of the 16 large files in TestPipeline")
	pipelineRate        = flag.Int("pipeline.rate", 100, "operations per second in TestPipeline")
	pipelinePause       = flag.Duration("pipeline.pause", 7*time.Second, "length of the pause and the link outage in TestPipeline")

	pipelineHidesDisconnects = flag.Bool("pipeline.hide-disconnects", true,
		"remove abortonclose from the proxy of half of the clients in TestPipeline, so that it does not tell a server that they have left")
)

const (
	// faultFreeDuration is the length of the load before and after the pause.
	faultFreeDuration = 4 * time.Second
	badSectorsPerFile = 8
)

// The workload `pipeline` runs through HAProxy while one server is paused and one disk of the same set is rebuilt.
// As many sources as the parity permits have unreadable sectors. Half of the clients reach the proxy over a
// link that is down for as long as the pause, and then delivers the requests that they have abandoned.
func TestPipelineBehindProxyDuringPauseAndRebuild(t *testing.T) {
	f := startFixture(t, cluster.Options{ServerCount: *pipelineServerCount, DisksPerServer: *pipelineDiskCount, InjectsFaults: true}, recoveryTimeout)
	replacements := []string{"maxconn 400", "maxconn 9000"}
	shippedEndpoint := f.StartHAProxy(replacements...)
	link := cluster.StartLink(t, shippedEndpoint, cluster.LinkOptions{})
	endpoint := shippedEndpoint
	if *pipelineHidesDisconnects {
		endpoint = f.StartHAProxy(append(replacements, "option abortonclose", "")...)
	}
	f.startPipeline(endpoint, "--phase", "load")()
	f.waitUntilHealthy()

	members := f.config.Topology.Sets[0].Disks
	replaced := members[0]
	paused := members[len(members)-1].Server
	pausedEndpoint := f.startProxyForServer(paused)
	// Sources are asked in order. With the replaced disk, ParityCount disks have lost data.
	for _, source := range members[1:f.config.Topology.Geometry.ParityCount] {
		f.AddBadSectors(source.Server, f.selectUsedSectors(source)...)
	}
	writes := f.prepareStaleWrites("paused/", pausedEndpoint, replaced.Server)
	delayedWrites := f.prepareStaleWrites("delayed/", link.Endpoint, replaced.Server)

	waitForReport := f.startPipeline(endpoint+","+link.Endpoint, "--phase", "run", "--rate", strconv.Itoa(*pipelineRate), "--warm-up", "0s",
		"--duration", (*pipelinePause + 2*faultFreeDuration).String())
	time.Sleep(faultFreeDuration)
	f.pauseAndWait(paused)
	pauseTime := time.Now()
	restoreLink := link.Cut()
	f.ReplaceDisk(replaced.Server, replaced.Disk)
	var clients sync.WaitGroup
	clients.Go(writes.sendAndOverwrite)
	clients.Go(delayedWrites.sendAndOverwrite)
	clients.Wait()
	time.Sleep(*pipelinePause - time.Since(pauseTime))
	f.Resume(paused)
	restoreLink()

	report := waitForReport()
	f.Logf("the pause began %v after the load", pauseTime.Sub(report.StartTime))
	assert.Zero(f, report.WrongAnswers, "%q", report.WrongAnswerExamples)
	assert.Zero(f, report.AuditFailures)
	writes.requireNoEffect()
	f.Logf("healthy %v after the replacement; %d reads met a bad sector", time.Since(pauseTime), f.CountFailedReads())
	delayedWrites.requireNoEffect()
	assert.Positive(f, f.CountFailedReads())
}

// startPipeline starts `skerry bench`. The result waits for it, and requires exit code 0.
func (f *fixture) startPipeline(endpoint string, arguments ...string) (waitForReport func() bench.Report) {
	reportPath := filepath.Join(f.ArtifactDir(), "pipeline.json")
	command := exec.CommandContext(f.Context(), f.Binary, append([]string{
		"bench", "pipeline", "--endpoint", endpoint, "--output", reportPath, "--file-size", *pipelineFileSize,
		"--keys", strconv.Itoa(*pipelineKeyCount), "--manifests", strconv.Itoa(*pipelineKeyCount / 100),
	}, arguments...)...)
	command.Env = append(os.Environ(), "SKERRY_ACCESS_KEY="+f.AccessKey, "SKERRY_SECRET_KEY="+f.SecretKey)
	var output strings.Builder
	command.Stdout = &output
	command.Stderr = &output
	require.NoError(f, command.Start())
	return func() (report bench.Report) {
		err := command.Wait()
		f.Log(output.String())
		require.NoError(f, err)
		if slices.Contains(arguments, "run") {
			content, err := os.ReadFile(reportPath)
			require.NoError(f, err)
			require.NoError(f, json.Unmarshal(content, &report))
		}
		return report
	}
}

// selectUsedSectors returns random sectors with data from each of a disk's files of records and shards.
func (f *fixture) selectUsedSectors(member topology.DiskRef) (sectors []faultfs.Sector) {
	diskPath := f.DiskPath(member.Server, member.Disk)
	for path := range f.listFileSizes(member.Server) {
		relativePath, isOnDisk := strings.CutPrefix(path, diskPath+"/")
		directory, _, isInDirectory := strings.Cut(relativePath, "/")
		if !isOnDisk || !isInDirectory || directory == "index" {
			continue
		}
		usedSize := measureUsedSize(path)
		for range min(badSectorsPerFile, usedSize/(16*faultfs.SectorSize)) {
			sectors = append(sectors, faultfs.Sector{Path: path, Offset: rand.Int64N(usedSize)})
		}
	}
	return sectors
}

// measureUsedSize ignores the zeros at the end of a preallocated file, and reads only its first 16 MiB.
func measureUsedSize(path string) int64 {
	file, err := os.Open(path)
	if err != nil {
		return 0 // The server has removed it.
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, 16<<20))
	return int64(len(bytes.TrimRight(content, "\x00")))
}
