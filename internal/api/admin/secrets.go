package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"skerry/internal/format/rpc"
)

// RetirementRequest asks whether the previous secrets may be removed from a configuration.
type RetirementRequest struct {
	// Fingerprint is config.Config.FingerprintSecrets of that configuration.
	Fingerprint string `json:"fingerprint"`
	// StoppedServers need not answer. They must get the new configuration before they start.
	StoppedServers []string `json:"stopped_servers,omitempty"`
}

// RetirementReport is the result of PrepareRetirement.
type RetirementReport struct {
	// ServerCount is the number of servers that have confirmed the new secrets.
	ServerCount int `json:"server_count"`
}

// PrepareRetirement succeeds once no server, disk or stored access key needs a previous secret.
func (s *CommandServer) PrepareRetirement(ctx context.Context, request RetirementRequest) (RetirementReport, error) {
	var report RetirementReport
	isStopped := map[int]bool{}
	for _, name := range request.StoppedServers {
		index, err := s.findServer(name)
		if err != nil {
			return report, err
		}
		isStopped[index] = true
	}
	var outdated []string
	fingerprints, failures := callAllServers[string](ctx, s, rpc.DescribeSecrets, noArguments{})
	for index, err := range failures {
		name := s.getServerName(index)
		switch {
		case err != nil && isStopped[index], errors.Is(err, errRetired):
		case err != nil:
			// If it still ran with only the old secret, it could later encrypt the keys under that alone.
			return report, fmt.Errorf("%s did not answer (%w); start it, or confirm with --stopped %s that it is not running", name, err, name)
		case fingerprints[index] != request.Fingerprint:
			outdated = append(outdated, name)
		default:
			report.ServerCount++
		}
	}
	if len(outdated) > 0 {
		return report, fmt.Errorf("restart these servers with the new configuration first: %s", strings.Join(outdated, ", "))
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
	if s.options.Config.PreviousClusterSecret == nil {
		return report, nil
	}
	return report, s.options.Keys.ReencryptTable(ctx)
}

func (s *CommandServer) describeSecrets(context.Context, noArguments) (string, error) {
	return s.options.Config.FingerprintSecrets(), nil
}
