package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"skerry/internal/api/adminclient"
	"skerry/internal/config"
)

const (
	developmentConfigFile = "skerry-data/cluster.yaml"
	systemConfigFile      = "/etc/skerry/cluster.yaml"
)

// selectDefaultConfig prefers the file of `skerry dev`, so that a trial on a server cannot act on its cluster.
// It selects a systemFile that this user may not access, so that the error says so.
func selectDefaultConfig(developmentFile, systemFile string) string {
	isAbsent := func(path string) bool {
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist)
	}
	// A working directory that this user cannot search, as after runuser in root's home, has no usable trial.
	_, directoryErr := os.Stat(filepath.Dir(developmentFile))
	if (directoryErr != nil || isAbsent(developmentFile)) && !isAbsent(systemFile) {
		return systemFile
	}
	return developmentFile
}

type configFlag struct {
	Config string `short:"c" env:"SKERRY_CONFIG" default:"${config}" placeholder:"FILE" help:"Cluster configuration (default: ${default})."`
}

func (f configFlag) loadConfig() (*config.Config, error) {
	cluster, err := config.Load(f.Config)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; pass --config, or create a cluster with `skerry dev` or `skerry init`", err)
	}
	return cluster, err
}

// localServerFlags select a server that runs on this machine.
type localServerFlags struct {
	configFlag
	Name string `placeholder:"server<i>" help:"Server name or host (default: this machine's host name)."`
}

func (f localServerFlags) loadServer() (cluster *config.Config, index int, err error) {
	if cluster, err = f.loadConfig(); err != nil {
		return nil, 0, err
	}
	if f.Name == "" {
		if f.Name, err = os.Hostname(); err != nil {
			return nil, 0, err
		}
		// With a final dot, a host called server<i> does not select the server of that name.
		if index, err = cluster.FindServer(f.Name + "."); err == nil {
			return cluster, index, nil
		}
		if err := cluster.RefuseAmbiguousNames(f.Name); err != nil {
			return nil, 0, fmt.Errorf("--name: %w", err)
		}
	}
	if index, err = cluster.FindServer(f.Name); err != nil {
		return nil, 0, fmt.Errorf("--name: %w", err)
	}
	return cluster, index, nil
}

// adminFlags are shared by the commands that call the admin API.
type adminFlags struct {
	configFlag
	Endpoint string        `env:"SKERRY_ENDPOINT" placeholder:"URL" help:"A server or load balancer to use instead of --config, with the key in SKERRY_ACCESS_KEY and SKERRY_SECRET_KEY."`
	JSON     bool          `help:"Print JSON."`
	Timeout  time.Duration `default:"1m" help:"Time limit of each request."`
}

// session is the connection of one admin command.
type session struct {
	*adminclient.Client
	cluster *config.Config
}

func (f adminFlags) openSession(ctx context.Context) (*session, error) {
	if f.Endpoint != "" {
		return f.connectToEndpoint(ctx)
	}
	cluster, err := f.loadConfig()
	if err != nil {
		return nil, err
	}
	client, err := adminclient.NewClient(cluster)
	return &session{Client: client, cluster: cluster}, err
}

func (f adminFlags) connectToEndpoint(ctx context.Context) (*session, error) {
	accessKey, secretKey, err := readEnvironmentKey()
	if err != nil {
		return nil, err
	}
	if accessKey == "" {
		return nil, errors.New("--endpoint needs SKERRY_ACCESS_KEY and SKERRY_SECRET_KEY")
	}
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	client, err := adminclient.Connect(ctx, f.Endpoint, config.Credentials{AccessKey: accessKey, SecretKey: secretKey})
	if err != nil {
		return nil, err
	}
	return &session{Client: client, cluster: client.Config()}, nil
}

// sendRequest returns the result of one admin request.
func sendRequest[Result any](ctx context.Context, flags adminFlags, request func(context.Context, *session) (Result, error)) (result Result, err error) {
	s, err := flags.openSession(ctx)
	if err != nil {
		return result, err
	}
	defer s.Close()
	ctx, cancel := context.WithTimeout(ctx, flags.Timeout)
	defer cancel()
	return request(ctx, s)
}

// runRequest prints the result of one admin request.
func runRequest[Result any](ctx context.Context, flags adminFlags, format func(Result) string, request func(context.Context, *session) (Result, error)) error {
	result, err := sendRequest(ctx, flags, request)
	if err != nil {
		return err
	}
	return printResult(flags, result, format)
}

func printResult[Result any](flags adminFlags, result Result, format func(Result) string) error {
	if flags.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	_, err := fmt.Print(format(result))
	return err
}
