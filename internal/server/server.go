package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/api/httpserver"
	"skerry/internal/config"
	"skerry/internal/maintenance/upgrade"
	"skerry/internal/storage/localdisk"
	"skerry/internal/storage/pagecache"
)

// replacedStopTimeout leaves the time to answer the request that replaced the disks.
const replacedStopTimeout = time.Second

// Options configures Run.
type Options struct {
	Config *config.Config
	// Self is the server's index in Config.Servers.
	Self    int
	Version string
	Logger  *slog.Logger
}

// Run serves until ctx ends, then drains the server and returns nil.
func Run(ctx context.Context, options Options) error {
	self := options.Config.Servers[options.Self]
	lowestDiskVersion, err := upgrade.CheckDisks(vfs.Default, self.Disks)
	if err != nil {
		return err
	}
	replacedErr := fmt.Errorf("`skerry disk copy` has moved %s to another machine; disable it on this one", self.Name)
	if DescribeDisks(options.Config, options.Self).IsReplaced(vfs.Default) {
		return replacedErr
	}
	// Binding first keeps a second process of the same server away from the disks.
	s3Listener, err := net.Listen("tcp", self.S3BindAddress)
	if err != nil {
		return fmt.Errorf("S3 port of %s: %w", self.Name, err)
	}
	defer s3Listener.Close()
	peerListener, err := net.Listen("tcp", self.PeerBindAddress)
	if err != nil {
		return fmt.Errorf("peer port of %s: %w", self.Name, err)
	}
	defer peerListener.Close()

	nodeOptions := NodeOptions{
		Config: options.Config, Self: options.Self, Version: options.Version, Logger: options.Logger,
		Listener: peerListener, IsMountRoot: localdisk.IsMountRoot, MachineID: readMachineID(),
	}
	resources, err := readHostResources()
	if err != nil {
		return err
	}
	maxConnections, err := chooseConnectionLimit(resources, options)
	if err != nil {
		return err
	}
	resources.applyDefaults(&nodeOptions)
	if err := pagecache.CheckResidencyQueries(); err != nil {
		options.Logger.Error("cached reads will wait behind the seeks of hard disks; add mincore to SystemCallFilter", "cause", err)
	}
	if nodeOptions.AuditOutputs, err = openAuditOutputs(options.Config.Audit, self.Name, options.Logger); err != nil {
		return err
	}
	node, err := NewNode(nodeOptions)
	if err != nil {
		return err
	}
	defer node.Close()
	if err := upgrade.RequireMigration(ctx, node.Gate, lowestDiskVersion, options.Logger); err != nil {
		return err
	}
	httpServer, err := newHTTPServer(node, options, maxConnections)
	if err != nil {
		return err
	}
	node.Admin.SetCertificateSource(httpServer.DescribeCertificate)
	node.Admin.SetUnsentResponseSource(httpServer.ListUnsentResponses)
	// Early clients wait in the listen backlog. Without peers, a transfer would fail with 503.
	node.Admin.WaitForQuorum(ctx)
	var loads sync.WaitGroup
	loads.Go(func() { node.Keys.WaitUntilLoaded(ctx) })
	node.Quotas.WaitUntilLoaded(ctx)
	loads.Wait()
	served := make(chan error, 1)
	go func() { served <- httpServer.Serve(s3Listener) }()
	options.Logger.Info("server started", "version", options.Version, "s3", self.S3URL, "peer", self.PeerAddress)
	select {
	case err := <-served:
		return errors.Join(err, httpServer.Close())
	case <-node.Transport.Done():
		return errors.Join(node.Transport.Err(), httpServer.Close())
	case <-node.Disks.Replaced():
		// The new machine cannot connect to the peers until this process has ended.
		stopHTTPServer(httpServer, replacedStopTimeout, options.Logger)
		return replacedErr
	case <-node.Replaced():
		stopHTTPServer(httpServer, replacedStopTimeout, options.Logger) // The copy may still await its last response.
		return fmt.Errorf("%w, or give it another peer address than %s to rebuild the server here", replacedErr, self.PeerAddress)
	case <-ctx.Done():
		drainServer(node, httpServer, options)
		return <-served
	}
}

// readMachineID returns "" on a system without machine-id(5).
func readMachineID() string {
	content, _ := os.ReadFile("/etc/machine-id")
	return strings.TrimSpace(string(content))
}

// chooseConnectionLimit lowers s3.max_connections to the descriptors that are left for clients.
func chooseConnectionLimit(resources hostResources, options Options) (int, error) {
	servers := options.Config.Servers
	availableCount, err := resources.countClientDescriptors(len(servers[options.Self].Disks), len(servers)-1)
	if err != nil {
		return 0, err
	}
	configuredCount := options.Config.S3.MaxConnections
	if configuredCount > availableCount {
		options.Logger.Warn("the limit of open files is too low for s3.max_connections", "configured", configuredCount, "effective", availableCount)
	}
	serverBytes := resources.computeServerMemory(options.Config.CountColocatedServers(options.Self))
	defaultCount := min(max(int(serverBytes/memoryPerConnection), minDefaultConnections), httpserver.DefaultMaxConnections)
	return min(cmp.Or(configuredCount, defaultCount), availableCount), nil
}

func newHTTPServer(node *Node, options Options, maxConnections int) (*httpserver.Server, error) {
	settings := options.Config.S3
	return httpserver.New(httpserver.Options{
		Handler:         node.NewHTTPHandler(options.Config, options.Logger),
		CertificateFile: settings.TLSCertificate, KeyFile: settings.TLSKey, Host: options.Config.Servers[options.Self].Host,
		MaxConnections: maxConnections, Stalls: node.Transport.Clock().Stalls(), Logger: options.Logger,
	})
}

// drainServer withdraws readiness, hands over the locks, and completes the
// active requests. The disks serve their peers throughout.
func drainServer(node *Node, httpServer *httpserver.Server, options Options) {
	time.Sleep(time.Until(node.Admin.StartDraining(context.Background())))
	stopHTTPServer(httpServer, options.Config.S3.DrainTimeout, options.Logger)
}

func stopHTTPServer(httpServer *httpserver.Server, timeout time.Duration, logger *slog.Logger) {
	requestContext, cancelRequests := context.WithTimeout(context.Background(), timeout)
	defer cancelRequests()
	if err := httpServer.Shutdown(requestContext); err != nil {
		logger.Warn("aborted the requests that exceeded s3.drain_timeout",
			"timeout", timeout, "cause", errors.Join(err, httpServer.Close()))
	}
}
