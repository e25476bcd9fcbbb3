package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/rpc"
)

// ConfigCheckRequest describes a configuration file that a command is about to edit.
type ConfigCheckRequest struct {
	// Fingerprints is config.Config.ListCoveredFingerprints of the file.
	Fingerprints []string `json:"fingerprints"`
	ServerCount  int      `json:"server_count"`
	// OldestFingerprint is its config.Config.FingerprintOldestSecrets, or empty if the edit removes the previous secrets.
	OldestFingerprint string `json:"oldest_fingerprint,omitempty"`
}

// CheckConfig refuses a file that lacks a member or a member's secret. The operator copies an edited
// file to every host, which would destroy the only copies of that secret.
func (s *CommandServer) CheckConfig(ctx context.Context, request ConfigCheckRequest) (struct{}, error) {
	if err := s.requireMembership(); err != nil {
		return struct{}{}, err
	}
	layout := s.options.Layout.Current()
	fingerprints, failures := callAllServers[string](ctx, s, rpc.DescribeSecrets, noArguments{})
	uncheckedDiskCounts := map[int]int{} // by set
	for _, server := range layout.ListMembers() {
		name := s.getServerName(server)
		switch {
		case server >= request.ServerCount:
			return struct{}{}, fmt.Errorf("%w: the configuration file lacks %s; use the file of that server", ErrInvalidRequest, name)
		case failures[server] == nil && !slices.Contains(request.Fingerprints, fingerprints[server]):
			return struct{}{}, fmt.Errorf("%w: the configuration file lacks a secret that %s uses; one of their files is outdated", ErrInvalidRequest, name)
		case failures[server] != nil && layout.Servers[server].State.IsServing():
			// An encryption key that only the unreachable servers have must cost no more disks than the parity covers.
			for _, set := range layout.ListServerSets(server) {
				uncheckedDiskCounts[set]++
				if uncheckedDiskCounts[set] > layout.Geometry.ParityCount {
					return struct{}{}, fmt.Errorf("too few servers of set %d answer to confirm that the configuration file is current: %w",
						set, joinFailures(s.listFailures(failures)))
				}
			}
		}
	}
	if request.OldestFingerprint != "" && !slices.Contains(s.options.Config.ListCoveredFingerprints(), request.OldestFingerprint) {
		return struct{}{}, fmt.Errorf("%w: secrets.previous of the configuration file has a secret that %s no longer accepts; use the file of that server",
			ErrInvalidRequest, s.getLocalName())
	}
	return struct{}{}, nil
}

// RetirementRequest asks whether the previous secrets may be removed from a configuration.
type RetirementRequest struct {
	// Fingerprint is config.Config.FingerprintSecrets of that configuration.
	Fingerprint string `json:"fingerprint"`
	// PreviousFingerprint is its config.Config.FingerprintPreviousSecrets.
	PreviousFingerprint string `json:"previous_fingerprint"`
	// StoppedServers need not answer. They must get the new configuration before they start.
	StoppedServers []string `json:"stopped_servers,omitempty"`
}

// RetirementReport is the result of PrepareRetirement.
type RetirementReport struct {
	// ServerCount is the number of servers that have confirmed the new secrets.
	ServerCount int `json:"server_count"`
}

// PrepareRetirement succeeds once no server, disk or stored access key needs a previous secret.
// It then has revoked the previous root key.
func (s *CommandServer) PrepareRetirement(ctx context.Context, request RetirementRequest) (RetirementReport, error) {
	if err := s.requireMembership(); err != nil {
		return RetirementReport{}, err
	}
	if request.PreviousFingerprint == "" {
		return RetirementReport{}, fmt.Errorf("%w: previous_fingerprint is missing; use the binary of the servers' release", ErrInvalidRequest)
	}
	report, err := s.confirmNewSecrets(ctx, request)
	if err != nil {
		return report, err
	}
	// The following steps use this server's previous secrets, which must therefore be the ones to retire.
	if s.options.Config.FingerprintPreviousSecrets() != request.PreviousFingerprint {
		return report, fmt.Errorf("%s runs with other values of secrets.previous than this file has; restart it with this file first", s.getLocalName())
	}
	if s.options.Config.PreviousEncryptionKey != nil {
		// A disk changes to the new key when it opens. Any other might become unreadable.
		for disk := range s.GetStatus(ctx).AllDisks() {
			if !disk.State.IsInService() {
				return report, fmt.Errorf("%s on %s is %s, and may still need the previous encryption key; bring it back or replace it first",
					disk.Path, disk.Server, disk.State)
			}
		}
	}
	if s.options.Config.PreviousClusterSecret != nil {
		if err := s.options.Keys.ReencryptTable(ctx); err != nil {
			return report, err
		}
	}
	return report, s.options.Keys.RevokePreviousRootKey(ctx)
}

// confirmNewSecrets includes the removed servers that still run, because they accept clients and can write the key table.
func (s *CommandServer) confirmNewSecrets(ctx context.Context, request RetirementRequest) (RetirementReport, error) {
	var report RetirementReport
	mayBeStopped := map[int]bool{}
	for index, server := range s.options.Layout.Current().Servers {
		mayBeStopped[index] = server.State == topology.Retired
	}
	for _, name := range request.StoppedServers {
		index, err := s.findServer(name)
		if err != nil {
			return report, err
		}
		mayBeStopped[index] = true
	}
	fingerprints, failures := runOnServers(ctx, s, func(int) bool { return true }, func(ctx context.Context, server int) (string, error) {
		return callServer[string](ctx, s, server, rpc.DescribeSecrets, noArguments{})
	})
	var outdated, outdatedRemoved []string
	for index, err := range failures {
		name := s.getServerName(index)
		switch {
		case err != nil && mayBeStopped[index]:
		case err != nil:
			// If it still ran with only the old secret, it could later encrypt the keys under that alone.
			return report, fmt.Errorf("%s did not answer (%w); start it, or confirm with --stopped %s that it is not running", name, err, name)
		case fingerprints[index] == request.Fingerprint:
			report.ServerCount++
		case s.options.Layout.Current().Servers[index].State == topology.Retired:
			outdatedRemoved = append(outdatedRemoved, name)
		default:
			outdated = append(outdated, name)
		}
	}
	if len(outdated) > 0 {
		return report, fmt.Errorf("restart these servers with the new configuration first: %s", strings.Join(outdated, ", "))
	}
	if len(outdatedRemoved) > 0 {
		return report, fmt.Errorf("switch off these removed servers first, which still use the previous secrets: %s", strings.Join(outdatedRemoved, ", "))
	}
	return report, nil
}

func (s *CommandServer) describeSecrets(context.Context, noArguments) (string, error) {
	return s.options.Config.FingerprintSecrets(), nil
}
