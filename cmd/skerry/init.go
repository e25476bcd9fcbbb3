package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"skerry/internal/cli/launch"
	"skerry/internal/cli/report"
	"skerry/internal/cluster/topology"
	"skerry/internal/config"
)

const (
	defaultServerCount    = 8
	defaultDisksPerServer = 4
)

var errZeroPort = errors.New("--base-port 0 is invalid: every server needs a fixed port")

type racksFlag struct {
	Racks []string `placeholder:"PATTERN" help:"Rack labels, such as 'rack{1...4}'. The servers are divided among them in order, in equal parts."`
}

func (f racksFlag) labelGroups(localGroups []config.ServerGroup) error {
	if err := config.LabelLocalGroups(localGroups, f.Racks); err != nil {
		return fmt.Errorf("--racks: %w", err)
	}
	return nil
}

// clusterFlags describe a new cluster. A nil field was not given.
type clusterFlags struct {
	Dir      string `default:"skerry-data" placeholder:"DIR" help:"Directory for cluster.yaml and local disks (default: ${default})."`
	Servers  *int   `placeholder:"8" help:"Number of local servers."`
	Disks    *int   `placeholder:"4" help:"Number of disks per local server."`
	BasePort *int   `placeholder:"9000" help:"S3 port of server0. Each server also uses the next port for its peers."`
	Parity   *int   `placeholder:"M" help:"Disks that each set can lose (default and maximum: a quarter of the set)."`
	racksFlag

	Encryption bool `default:"true" negatable:"" env:"SKERRY_ENCRYPTION" help:"Encrypt the disks of a new cluster (default: yes)."`
}

func getOrDefault[Value int | float64](flag *Value, defaultValue Value) Value {
	if flag == nil {
		return defaultValue
	}
	return *flag
}

func (f clusterFlags) getConfigPath() string { return filepath.Join(f.Dir, config.FileName) }

// createCluster creates a local cluster unless file already lists servers.
func (f clusterFlags) createCluster(file config.File, options launch.CreateOptions) (*config.Config, error) {
	if f.Parity != nil && *f.Parity < 1 {
		return nil, fmt.Errorf("--parity %d is invalid: the nearest valid parity is 1", *f.Parity)
	}
	file.RequireEncryption = f.Encryption
	if getOrDefault(f.BasePort, config.DefaultS3Port) == 0 {
		return nil, errZeroPort
	}
	var err error
	if file.Secrets.AccessKey, file.Secrets.SecretKey, err = readEnvironmentKey(); err != nil {
		return nil, err
	}
	if file.Servers == nil {
		options.FormatDisks = true
		serverCount, diskCount := getOrDefault(f.Servers, defaultServerCount), getOrDefault(f.Disks, defaultDisksPerServer)
		if _, err := topology.ChooseGeometry(serverCount, diskCount, 0); err != nil {
			return nil, err
		}
		file.Servers = config.ListLocalGroups(serverCount, diskCount, getOrDefault(f.BasePort, config.DefaultS3Port))
		if err := f.labelGroups(file.Servers); err != nil {
			return nil, err
		}
	}
	if f.Parity != nil {
		if err := f.checkParity(file); err != nil {
			return nil, err
		}
		file.Layout.Parity = *f.Parity
	}
	return launch.CreateCluster(f.getConfigPath(), file, options)
}

// checkParity refuses a parity above the default of file's servers. Only clusters of earlier releases
// have one: no protocol gives it all guarantees, as docs/protocol.md shows.
func (f clusterFlags) checkParity(file config.File) error {
	cluster, err := file.Generate(f.Dir)
	if err != nil {
		return err
	}
	if geometry := cluster.Topology.Geometry; *f.Parity > geometry.ParityCount {
		return fmt.Errorf("--parity %d exceeds a quarter of a set of %d disks, so the set could not restart safely with %d disks missing; "+
			"the nearest valid parity is %d", *f.Parity, geometry.DiskCount, *f.Parity, geometry.ParityCount)
	}
	return nil
}

const hostStartSteps = "Copy the file to every new host with mode 0600, and run there:\n" +
	"  skerry disk format --config FILE\n  skerry server --config FILE"

// hostFlags describe servers on real hosts.
type hostFlags struct {
	Hosts  []string `and:"hosts" placeholder:"PATTERN" help:"Real hosts, such as 'node{01...48}.example.org', instead of local servers."`
	Mounts []string `and:"hosts" placeholder:"PATTERN" help:"Mount points on each of --hosts, such as '/mnt/disk{1...12}'."`
}

func (f hostFlags) validateHosts(hasLocalFlags bool) error {
	if len(f.Hosts) > 0 && hasLocalFlags {
		return errors.New("--hosts and --mounts replace --servers and --disks; pass only one pair")
	}
	for _, mount := range f.Mounts {
		if !filepath.IsAbs(mount) {
			return fmt.Errorf("--mounts %q is not an absolute path", mount)
		}
	}
	return nil
}

func (f hostFlags) listHostGroups(s3Port int, racks []string) ([]config.ServerGroup, error) {
	if s3Port == 0 {
		return nil, errZeroPort
	}
	return []config.ServerGroup{{Hosts: f.Hosts, S3Port: s3Port, PeerPort: s3Port + 1, Disks: f.Mounts, Racks: racks}}, nil
}

type initCommand struct {
	clusterFlags
	hostFlags
	TLSCertificate string `and:"tls" type:"path" placeholder:"FILE" help:"PEM certificate chain of the S3 port, at this path on each server."`
	TLSKey         string `and:"tls" type:"path" placeholder:"FILE" help:"PEM private key of --tls-certificate."`
	AllowHTTP      bool   `help:"Serve S3 without TLS outside loopback."`
}

func (c *initCommand) Validate() error {
	return c.validateHosts(c.Servers != nil || c.Disks != nil)
}

func (c *initCommand) Run() error {
	file := config.File{S3: config.S3{TLSCertificate: c.TLSCertificate, TLSKey: c.TLSKey, AllowHTTP: c.AllowHTTP}}
	nextSteps := fmt.Sprintf("Start all servers:  skerry dev --dir %s\nStart one server:   skerry server --config %s --name server0",
		c.Dir, c.getConfigPath())
	if len(c.Hosts) > 0 {
		groups, err := c.listHostGroups(getOrDefault(c.BasePort, config.DefaultS3Port), c.Racks)
		if err != nil {
			return err
		}
		file.Servers = groups
		nextSteps = hostStartSteps
	}
	cluster, err := c.createCluster(file, launch.CreateOptions{})
	if err != nil {
		return err
	}
	layout := cluster.Topology
	if load := layout.FindHighestRackLoad(layout.ListServingSets()); load.DiskCount > 0 {
		nextSteps = report.DescribeRackLoad(load, layout.Geometry.ParityCount) + "\n\n" + nextSteps
	}
	fmt.Printf("Created %s: %s.\nThe root access key is %s; its secret key is in that file.\n\n%s\n",
		c.getConfigPath(), report.DescribeTopology(cluster.Topology), cluster.AccessKey, nextSteps)
	return nil
}
