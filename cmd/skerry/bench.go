package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"skerry/internal/cli/bench"
	"skerry/internal/cli/bench/seeded"
	"skerry/internal/cluster/topology"
	"skerry/internal/config"
)

// benchGCPercent trades memory for fewer collections. The generator's live heap
// is about 20 MiB, so the default would collect many times a second.
const benchGCPercent = 400

type benchCommand struct {
	Run   benchRunCommand   `cmd:"" default:"withargs" help:"Run a workload. The word 'run' is optional."`
	Merge benchMergeCommand `cmd:"" help:"Merge the JSON reports of one run's processes, or print one report."`
}

type benchRunCommand struct {
	Workload string `arg:"" help:"One of pipeline, put, get, get-popular, get-once, head, hot-key, counter, range, range-abandon, list, list-one, list-delimiter, bulk-delete, copy, multipart, download, assume-role."`

	Config        string   `group:"Target" placeholder:"FILE" help:"Cluster configuration. Supplies the endpoints, credentials and erasure sets."`
	Endpoint      []string `group:"Target" placeholder:"URL" help:"S3 URLs, with ranges such as http://node{0...47}:9000."`
	AccessKey     string   `group:"Target" env:"SKERRY_ACCESS_KEY" help:"Access key; overrides --config."`
	SecretKey     string   `group:"Target" env:"SKERRY_SECRET_KEY" help:"Secret key; overrides --config."`
	SessionToken  string   `group:"Target" help:"Session token, if --access-key is temporary."`
	Region        string   `group:"Target" help:"Signing region; by default that of --config, or us-east-1."`
	CACertificate string   `group:"Target" placeholder:"FILE" help:"PEM certificates to trust in addition to the system's."`
	Bucket        string   `group:"Target" default:"skerry-bench" help:"Bucket, which the load phase creates."`
	Prefix        string   `group:"Target" default:"bench" help:"First component of every key."`
	Versioning    bool     `group:"Target" help:"Enable the bucket's versioning in the load phase."`
	SignPayload   bool     `group:"Target" help:"Sign the SHA-256 of each body instead of UNSIGNED-PAYLOAD."`

	Phase           bench.Phase     `group:"Data" default:"all" enum:"all,load,run" help:"Write the data set (load), use an existing one (run), or both (all)."`
	Keys            int             `group:"Data" help:"Number of keys (pipeline: of indexes). The default depends on the workload."`
	Size            bench.SizeRange `group:"Data" placeholder:"SIZE[-MAX]" help:"Object size or log-uniform range, such as 1KiB-64KiB. The default depends on the workload."`
	Manifests       int             `group:"Data" default:"1000" help:"Number of manifests in pipeline."`
	Files           int             `group:"Data" default:"16" help:"Number of large files in pipeline."`
	FileSize        bench.Size      `group:"Data" default:"256MiB" help:"Size of each large file in pipeline."`
	PartSize        bench.Size      `group:"Data" default:"16MiB" help:"Part size of multipart uploads."`
	PartConcurrency uint8           `group:"Data" default:"1" help:"Parts that each multipart upload sends at once."`
	RangeSize       bench.Size      `group:"Data" default:"64KiB" help:"Bytes read by a range request."`
	AuditKeys       int             `group:"Data" default:"20000" help:"Maximum number of created keys to read back after the run."`
	Seed            uint64          `group:"Data" help:"Seed of key popularity and operation order; new for each run by default."`
	ZipfExponent    float64         `group:"Data" placeholder:"FLOAT" help:"Skew of the popularity of the indexes in pipeline and get-popular; 0.99 by default."`
	SeededObjects   int             `group:"Data" placeholder:"INT" help:"Use this many objects that test/harddisk has written to the disks, instead of loaded objects and files."`
	DataSeed        uint64          `group:"Data" help:"Seed of those objects."`
	OnlyDisk        string          `group:"Data" placeholder:"SERVER:PATH" help:"With --phase load and --config, write only the keys that have shards on this disk."`

	Rate          float64       `group:"Load" help:"Operations per second of all processes together, in an open loop. Without it, the loop is closed."`
	Clients       int           `group:"Load" help:"Clients of the closed loop in this process. The default depends on the workload."`
	Duration      time.Duration `group:"Load" default:"30s" help:"Length of the measurement."`
	WarmUp        time.Duration `group:"Load" default:"5s" help:"Verified but unmeasured load before the measurement."`
	MaxOperations int64         `group:"Load" placeholder:"INT" help:"Stop after this many operations, and skip the warm-up."`
	MaxInFlight   int           `group:"Load" default:"8192" help:"Maximum concurrent operations of the open loop."`
	Attempts      int           `group:"Load" default:"3" help:"Maximum attempts per request."`
	Timeout       time.Duration `group:"Load" default:"5s" help:"Timeout of an attempt; restarts after each 4 MiB transferred."`
	ProcessIndex  int           `group:"Load" help:"Index of this process, from 0."`
	ProcessCount  int           `group:"Load" default:"1" help:"Number of processes that run the workload together."`
	StartAt       int64         `group:"Load" placeholder:"SECONDS" help:"Unix time at which the warm-up starts; the same in all processes."`

	Window    []bench.Interval `group:"Report" placeholder:"NAME=START-END" help:"Also report a range of offsets from the end of the warm-up, such as fault=30s-60s."`
	ServerPID []int            `group:"Report" name:"server-pid" placeholder:"PID" help:"Local processes whose CPU time is reported."`
	Trace     string           `group:"Report" placeholder:"FILE" help:"Write a line for each operation: start and latency in microseconds, name, result and key."`
	benchOutput
}

func (c *benchRunCommand) Run(ctx context.Context) (err error) {
	options := bench.Options{
		AccessKey: c.AccessKey, SecretKey: c.SecretKey, SessionToken: c.SessionToken, Bucket: c.Bucket, Prefix: c.Prefix, SignPayload: c.SignPayload,
		EnablesVersioning: c.Versioning,
		Workload:          c.Workload, Phase: c.Phase, Seed: c.Seed, KeyCount: c.Keys, Sizes: c.Size,
		ManifestCount: c.Manifests, FileCount: c.Files, FileSize: c.FileSize,
		PartSize: c.PartSize, PartConcurrency: int(c.PartConcurrency), RangeSize: c.RangeSize, AuditKeyCount: c.AuditKeys,
		Rate: c.Rate, ClientCount: c.Clients, MaxInFlight: c.MaxInFlight, MaxOperations: c.MaxOperations,
		WarmUp: c.WarmUp, Duration: c.Duration, AttemptCount: c.Attempts, Timeout: c.Timeout,
		ProcessIndex: c.ProcessIndex, ProcessCount: c.ProcessCount, Windows: c.Window, ServerPIDs: c.ServerPID,
		Seeded: seeded.Set{Count: c.SeededObjects, Seed: c.DataSeed}, ZipfExponent: c.ZipfExponent,
	}
	if c.StartAt != 0 {
		options.StartTime = time.Unix(c.StartAt, 0)
	}
	if err := c.resolveTarget(ctx, &options); err != nil {
		return err
	}
	if c.Trace != "" {
		file, createErr := os.Create(c.Trace)
		if createErr != nil {
			return createErr
		}
		trace := bufio.NewWriter(file)
		options.Trace = trace
		defer func() { err = errors.Join(err, trace.Flush(), file.Close()) }()
	}
	debug.SetGCPercent(benchGCPercent)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(bench.EstimateThreadCount(options, runtime.GOMAXPROCS(0)))
	}
	report, err := bench.Run(ctx, options, os.Stderr)
	if err != nil || c.Phase == bench.PhaseLoad {
		return err
	}
	return c.writeReport(report)
}

// resolveTarget fills in the target from the flags, or else from --config.
func (c *benchRunCommand) resolveTarget(ctx context.Context, options *bench.Options) (err error) {
	if options.Endpoints, err = config.Patterns(c.Endpoint).Expand(); err != nil {
		return err
	}
	cluster := &config.Config{}
	var layout *topology.Topology
	if c.Config != "" {
		if cluster, err = config.Load(c.Config); err != nil {
			return err
		}
		layout = c.fetchLayout(ctx, cluster)
		options.LocateSet = layout.LocateSet
	}
	if c.OnlyDisk != "" {
		if options.OnlySet, err = findSetOfDisk(cluster, layout, c.OnlyDisk); err != nil {
			return fmt.Errorf("only-disk=%q: %w", c.OnlyDisk, err)
		}
	}
	if len(options.Endpoints) == 0 {
		for id, server := range cluster.Servers {
			if id >= len(layout.Servers) || layout.Servers[id].State != topology.Retired {
				options.Endpoints = append(options.Endpoints, server.S3URL)
			}
		}
	}
	if options.AccessKey == "" {
		options.AccessKey, options.SecretKey = cluster.AccessKey, cluster.SecretKey
	}
	options.Region = cmp.Or(c.Region, cluster.S3.Region, config.DefaultRegion)
	if c.CACertificate != "" {
		options.TLS, err = loadBenchTLS(c.CACertificate)
	}
	return err
}

// fetchLayout returns the initial layout if the cluster reports none.
func (c *benchRunCommand) fetchLayout(ctx context.Context, cluster *config.Config) *topology.Topology {
	const timeout = 5 * time.Second
	flags := adminFlags{configFlag: configFlag{Config: c.Config}, Timeout: timeout}
	layout, err := sendRequest(ctx, flags, func(ctx context.Context, s *session) (*topology.Topology, error) { return s.GetLayout(ctx) })
	if err != nil {
		fmt.Fprintf(os.Stderr, "assuming the initial erasure sets: %v\n", err)
		return cluster.Topology
	}
	return layout
}

// findSetOfDisk returns the erasure set of the disk SERVER:PATH.
func findSetOfDisk(cluster *config.Config, layout *topology.Topology, name string) (*int, error) {
	serverName, path, hasPath := strings.Cut(name, ":")
	if !hasPath || layout == nil {
		return nil, errors.New("expected SERVER:PATH, and --config")
	}
	server, err := cluster.FindServer(serverName)
	if err != nil {
		return nil, err
	}
	disk := slices.Index(cluster.Servers[server].Disks, path)
	if disk < 0 || server >= len(layout.Servers) {
		return nil, fmt.Errorf("server=%s has no disk with path=%q", serverName, path)
	}
	set, _ := layout.LocateDisk(topology.DiskRef{Server: server, Disk: disk})
	return &set, nil
}

func loadBenchTLS(certificateFile string) (*tls.Config, error) {
	certificates, err := os.ReadFile(certificateFile)
	if err != nil {
		return nil, err
	}
	pool, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if !pool.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("ca-certificate=%q contains no PEM certificate", certificateFile)
	}
	return &tls.Config{RootCAs: pool}, nil
}

type benchMergeCommand struct {
	Reports []string `arg:"" name:"report" help:"Files written by --output or --json."`
	benchOutput
}

func (c *benchMergeCommand) Run() error {
	reports := make([]*bench.Report, len(c.Reports))
	for index, path := range c.Reports {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		reports[index] = &bench.Report{}
		if err := json.Unmarshal(encoded, reports[index]); err != nil {
			return fmt.Errorf("decode report %q: %w", path, err)
		}
	}
	merged, err := bench.Merge(reports)
	if err != nil {
		return err
	}
	return c.writeReport(merged)
}

type benchOutput struct {
	JSON    bool   `group:"Report" help:"Print the JSON report instead of tables."`
	Output  string `group:"Report" placeholder:"FILE" help:"Also write the JSON report to FILE."`
	Seconds bool   `group:"Report" help:"Print a row for each second."`
	Sets    bool   `group:"Report" help:"Print a row for each erasure set; the run needs --config."`
}

// writeReport also returns report.Err(), so that a wrong answer fails the command.
func (o *benchOutput) writeReport(report *bench.Report) error {
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	encoded = append(encoded, '\n')
	if o.JSON {
		_, err = os.Stdout.Write(encoded)
	} else {
		_, err = fmt.Print(report.FormatText(bench.TextOptions{Seconds: o.Seconds, Sets: o.Sets}))
	}
	if o.Output != "" {
		err = errors.Join(err, os.WriteFile(o.Output, encoded, 0o644))
	}
	return errors.Join(report.Err(), err)
}
