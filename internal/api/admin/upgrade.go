package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/upgrade"
)

// UpgradeStatus describes the format versions of a cluster.
type UpgradeStatus struct {
	// FormatVersion is the lowest active version among the servers that answered.
	FormatVersion format.Version `json:"format_version"`
	// TargetVersion is the highest version that all of them support.
	TargetVersion format.Version `json:"target_version"`
	// IsInterrupted is set if finalizing has reached only some servers or steps.
	IsInterrupted bool            `json:"interrupted"`
	Servers       []ServerFormats `json:"servers"`
	Failures      []ServerFailure `json:"failures"`
}

// ServerFormats describes the versions of one server.
type ServerFormats struct {
	Server  string `json:"server"`
	Release string `json:"version"`
	// FormatVersion and DiskFormatVersion are the fields of format.Versions.
	FormatVersion       format.Version  `json:"format_version"`
	DiskFormatVersion   format.Version  `json:"disk_format_version"`
	NewestFormatVersion format.Version  `json:"newest_format_version"`
	NewestProtocol      format.Protocol `json:"newest_protocol_version"`
}

// GetUpgradeStatus gathers the versions of every server.
func (s *CommandServer) GetUpgradeStatus(ctx context.Context) UpgradeStatus {
	servers, failures := callAllServers[ServerFormats](ctx, s, rpc.DescribeFormats, noArguments{})
	status := UpgradeStatus{FormatVersion: format.Newest, TargetVersion: format.Newest, Failures: s.listFailures(failures)}
	highestDiskVersion := format.Oldest
	for index, server := range servers {
		if failures[index] == nil {
			status.Servers = append(status.Servers, server)
			status.FormatVersion = min(status.FormatVersion, server.FormatVersion)
			status.TargetVersion = min(status.TargetVersion, server.NewestFormatVersion)
			highestDiskVersion = max(highestDiskVersion, server.DiskFormatVersion)
		}
	}
	status.IsInterrupted = highestDiskVersion > status.FormatVersion
	return status
}

func (s *CommandServer) describeFormats(context.Context, noArguments) (ServerFormats, error) {
	versions := s.options.Upgrade.GetVersions()
	return ServerFormats{
		Server:              s.getLocalName(),
		Release:             s.options.Version,
		FormatVersion:       versions.Cluster,
		DiskFormatVersion:   versions.Disk,
		NewestFormatVersion: format.Newest,
		NewestProtocol:      format.NewestProtocol,
	}, nil
}

// CheckFinalizable returns the reason why the upgrade cannot be finalized now, or nil.
func (u UpgradeStatus) CheckFinalizable() error {
	if err := joinFailures(u.Failures); err != nil {
		return fmt.Errorf("finalizing needs all servers: %w", err)
	}
	var olderServers []string
	for _, server := range u.Servers {
		if server.NewestFormatVersion == u.TargetVersion {
			olderServers = append(olderServers, server.Server)
		}
	}
	if len(olderServers) == 0 && len(u.Servers) > 0 {
		// Only the answering server, which is then no member, can have lowered TargetVersion.
		return fmt.Errorf("switch off or upgrade the removed servers first, which support format versions only up to %d", u.TargetVersion)
	}
	if len(olderServers) < len(u.Servers) {
		return fmt.Errorf("upgrade these servers first, which support format versions only up to %d: %s",
			u.TargetVersion, strings.Join(olderServers, ", "))
	}
	return nil
}

// FinalizeRequest names the version that the operator has confirmed.
type FinalizeRequest struct {
	FormatVersion format.Version `json:"format_version"`
}

// FinalizeUpgrade raises the cluster's format version. It keeps no state of its own, and each step
// only raises numbers, so any server can repeat it after a failure, also concurrently.
func (s *CommandServer) FinalizeUpgrade(ctx context.Context, request FinalizeRequest) (UpgradeStatus, error) {
	if err := s.requireMembership(); err != nil {
		return UpgradeStatus{}, err
	}
	status := s.GetUpgradeStatus(ctx)
	if err := status.CheckFinalizable(); err != nil {
		return status, err
	}
	if request.FormatVersion != status.TargetVersion {
		return status, fmt.Errorf("%w: format_version is %d, expected %d", ErrInvalidRequest, request.FormatVersion, status.TargetVersion)
	}
	if err := s.checkRemovedServers(ctx, status.TargetVersion); err != nil {
		return status, err
	}
	s.options.Logger.Info("operator is finalizing an upgrade", "from", status.FormatVersion, "to", status.TargetVersion)
	if err := s.raiseFormatVersion(ctx, status.FormatVersion, status.TargetVersion); err != nil {
		return status, fmt.Errorf("finalizing was interrupted; run it again, and do not roll back: %w", err)
	}
	return s.GetUpgradeStatus(ctx), nil
}

// checkRemovedServers refuses while a connected server does not confirm its support of target, because a removed one still serves clients.
func (s *CommandServer) checkRemovedServers(ctx context.Context, target format.Version) error {
	servers, failures := runOnServers(ctx, s, func(int) bool { return true }, func(ctx context.Context, server int) (ServerFormats, error) {
		return callServer[ServerFormats](ctx, s, server, rpc.DescribeFormats, noArguments{})
	})
	var olderServers []string
	for index, server := range servers {
		if failures[index] == nil && server.NewestFormatVersion < target {
			olderServers = append(olderServers, server.Server)
		}
	}
	for _, stats := range s.options.Transport.PeerStats() {
		// A paused server keeps its connection, so no handshake would check its release later.
		if stats.Connected && stats.Peer < len(failures) && failures[stats.Peer] != nil {
			olderServers = append(olderServers, s.getServerName(stats.Peer)+" (unconfirmed: it is connected, but did not answer)")
		}
	}
	if len(olderServers) > 0 {
		return fmt.Errorf("switch off or upgrade these removed servers first, which do not support format version %d: %s",
			target, strings.Join(olderServers, ", "))
	}
	return nil
}

func (s *CommandServer) raiseFormatVersion(ctx context.Context, current, target format.Version) error {
	// No server may send a new encoding before every server durably refuses a downgrade.
	prepared := format.Versions{Disk: target, Cluster: current}
	active := format.Versions{Disk: target, Cluster: target}
	// This server goes first. A peer that loses all its disks between the two steps then learns
	// the first one again from its handshake with this server.
	if err := s.options.Upgrade.RecordVersions(prepared); err != nil {
		return fmt.Errorf("%s: %w", s.getLocalName(), err)
	}
	for _, step := range []format.Versions{prepared, active} {
		// A removed server still serves clients, and would otherwise write the previous encodings until it reconnects.
		_, failures := runOnServers(ctx, s, s.isConnected, func(ctx context.Context, server int) (noArguments, error) {
			return callServer[noArguments](ctx, s, server, rpc.RecordFormats, step)
		})
		if err := joinFailures(s.listFailures(failures)); err != nil {
			return err
		}
	}
	return nil
}

func (s *CommandServer) isConnected(server int) bool {
	return slices.ContainsFunc(s.options.Transport.PeerStats(), func(stats transport.PeerStats) bool { return stats.Peer == server && stats.Connected })
}

func (s *CommandServer) recordFormats(_ context.Context, versions format.Versions) (noArguments, error) {
	err := s.options.Upgrade.RecordVersions(versions)
	if errors.Is(err, upgrade.ErrNoDisk) && s.options.Layout.Current().IsServerRetired(s.options.Transport.Self()) {
		return noArguments{}, nil // After a restart, a removed server learns the versions from its handshakes.
	}
	return noArguments{}, err
}

func joinFailures(failures []ServerFailure) error {
	var causes []error
	for _, failure := range failures {
		causes = append(causes, fmt.Errorf("%s: %s", failure.Server, failure.Cause))
	}
	return errors.Join(causes...)
}
