// Command skerry runs and administers an S3-compatible, erasure-coded object store.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"
)

type commandLine struct {
	Version kong.VersionFlag `help:"Print the version."`

	Dev    devCommand    `cmd:"" group:"Run:" help:"Run a local cluster, one process per server, until Ctrl-C."`
	Init   initCommand   `cmd:"" group:"Run:" help:"Create the configuration of a new cluster."`
	Server serverCommand `cmd:"" group:"Run:" help:"Run one server in the foreground."`

	Status  statusCommand  `cmd:"" group:"Inspect:" help:"Show servers, disks, sets, capacity and healing."`
	Locate  locateCommand  `cmd:"" group:"Inspect:" help:"Show where an object's shards are, and their state."`
	Locks   locksCommand   `cmd:"" group:"Inspect:" help:"List held locks with their holders and waiters."`
	Load    loadCommand    `cmd:"" group:"Inspect:" help:"Show which resources are saturated, and by which access key or task."`
	Peers   peersCommand   `cmd:"" group:"Inspect:" help:"Show round trips and queues between servers."`
	Uploads uploadsCommand `cmd:"" group:"Inspect:" help:"Show the space held by open multipart uploads."`

	Bucket  bucketCommand  `cmd:"" group:"Maintain:" help:"Show the usage of buckets, set a quota, or restore earlier versions."`
	CanStop canStopCommand `cmd:"" group:"Maintain:" help:"Check whether servers can be stopped safely."`
	Cluster clusterCommand `cmd:"" group:"Maintain:" help:"Add or remove servers, or wait until their data has moved."`
	Drain   drainCommand   `cmd:"" group:"Maintain:" help:"Withdraw a server from load balancers and wait for its transfers."`
	Disk    diskCommand    `cmd:"" group:"Maintain:" help:"Replace, format or copy a disk, or declare it lost."`
	Heal    healCommand    `cmd:"" group:"Maintain:" help:"Watch, throttle or start healing."`
	Key     keyCommand     `cmd:"" group:"Maintain:" help:"Create, list and revoke access keys."`
	Role    roleCommand    `cmd:"" group:"Maintain:" help:"Create, list and delete roles for temporary credentials."`
	Target  targetCommand  `cmd:"" group:"Maintain:" help:"Add, list and remove the webhooks that receive events."`
	Secret  secretCommand  `cmd:"" group:"Maintain:" help:"Rotate the root key, the cluster secret or the encryption key."`
	Upgrade upgradeCommand `cmd:"" group:"Maintain:" help:"Show the versions of all servers, or finalize an upgrade."`

	Bench benchCommand `cmd:"" group:"Measure:" help:"Generate load against S3 endpoints and verify every answer."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)

	parser := kong.Must(&commandLine{},
		kong.Name("skerry"),
		kong.Description("An S3-compatible, erasure-coded object store. Start with `skerry dev`."),
		kong.Vars{"version": getVersion(), "config": selectDefaultConfig(developmentConfigFile, systemConfigFile)},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindFor(ctx),
		kong.PostBuild(refuseAmbiguousInput),
	)
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parser.Parse(arguments)
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(command.Run())
}

// getVersion returns the module version that the Go toolchain derived from version control.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
