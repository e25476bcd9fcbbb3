// Command checkhistory runs a random S3 workload against a cluster while the
// operator injects faults, reads every key back, and checks the history. It
// exits with status 1 on a violation or an unreadable key. SIGINT and SIGTERM
// end the workload early. For HTTPS with a private CA, set SSL_CERT_FILE.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"skerry/internal/config"
	"skerry/test/history"
	"skerry/test/history/versions"
)

type command struct {
	Config    string   `placeholder:"FILE" help:"Cluster configuration. Supplies the endpoints and credentials."`
	Endpoint  []string `placeholder:"URL" help:"S3 URLs, with ranges such as http://node{0...15}:9000; overrides --config."`
	AccessKey string   `env:"SKERRY_ACCESS_KEY" help:"Access key; overrides --config."`
	SecretKey string   `env:"SKERRY_SECRET_KEY" help:"Secret key; overrides --config."`
	Bucket    string   `default:"skerry-history" help:"Bucket, which is created. Each run uses a new prefix."`

	Duration        time.Duration `default:"1m" help:"Length of the workload."`
	Clients         uint16        `default:"32" help:"Concurrent clients."`
	Keys            uint32        `default:"256" help:"Keys that the clients share."`
	Rate            float64       `default:"1000" help:"Maximum requests per second; 0 is unlimited."`
	Versions        bool          `help:"Enable versioning on the bucket, and also read, copy, remove and list versions."`
	Seed            uint64        `help:"Seed of the workload; random by default."`
	Timeout         time.Duration `default:"3s" help:"Timeout of each request."`
	RecoveryTimeout time.Duration `default:"3m" help:"Time for the bucket creation, and for the final read of all keys."`
}

func main() {
	var c command
	parser := kong.Parse(&c, kong.Description("Record a history of S3 requests and check it for linearizability."))
	parser.FatalIfErrorf(c.checkCluster())
}

func (c *command) resolveOptions() (options history.Options, err error) {
	cluster := &config.Config{}
	if c.Config != "" {
		if cluster, err = config.Load(c.Config); err != nil {
			return options, err
		}
	}
	options = history.Options{
		AccessKey: cmp.Or(c.AccessKey, cluster.AccessKey), SecretKey: cmp.Or(c.SecretKey, cluster.SecretKey),
		Region: cluster.S3.Region, Bucket: c.Bucket, Prefix: fmt.Sprintf("%016x/", rand.Uint64()), Timeout: c.Timeout,
	}
	for _, server := range cluster.Servers {
		options.Endpoints = append(options.Endpoints, server.S3URL)
	}
	if len(c.Endpoint) > 0 {
		options.Endpoints, err = config.Patterns(c.Endpoint).Expand()
	}
	if err == nil && (len(options.Endpoints) == 0 || options.AccessKey == "" || options.SecretKey == "") {
		err = errors.New("expected --config, or --endpoint with --access-key and --secret-key")
	}
	return options, err
}

func (c *command) checkCluster() error {
	options, err := c.resolveOptions()
	if err != nil {
		return err
	}
	recorder := history.NewRecorder(options)
	defer recorder.Close()
	if err := c.runWithRecoveryTimeout(recorder.CreateBucket); err != nil {
		return fmt.Errorf("create bucket=%q: %w", c.Bucket, err)
	}
	if c.Versions {
		if err := c.runWithRecoveryTimeout(func(ctx context.Context) error { return recorder.SetVersioning(ctx, versions.Enabled) }); err != nil {
			return fmt.Errorf("enable versioning on bucket=%q: %w", c.Bucket, err)
		}
	}
	workload := history.Workload{Seed: cmp.Or(c.Seed, rand.Uint64()), ClientCount: int(c.Clients), KeyCount: int(c.Keys), Rate: c.Rate, UsesVersions: c.Versions}
	fmt.Printf("workload: bucket=%s prefix=%s seed=%d duration=%v\n", c.Bucket, options.Prefix, workload.Seed, c.Duration)
	ctx, restoreSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	recorder.RunWorkload(ctx, workload)
	cancel()
	restoreSignals()

	readErr := c.runWithRecoveryTimeout(recorder.ReadBack)
	fmt.Print(recorder.FormatSummary())
	if err := errors.Join(readErr, recorder.Check()); err != nil {
		return err
	}
	fmt.Println("PASS: every key is readable, all content is correct, and the history is linearizable")
	return nil
}

func (c *command) runWithRecoveryTimeout(step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.RecoveryTimeout)
	defer cancel()
	return step(ctx)
}
