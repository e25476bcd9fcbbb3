package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"skerry/internal/format/rpc"
)

// requireMembership guards the commands that depend on this server's disks or configuration.
// Its error has the HTTP status 421, upon which the command line tries another server.
func (s *CommandServer) requireMembership() error {
	if s.options.Layout.Current().IsServerRetired(s.options.Transport.Self()) {
		return fmt.Errorf("%s: %w; send the command to another server", s.getLocalName(), errRetired)
	}
	return nil
}

// requireMemberSecrets is requireMembership, except that it accepts a removed server with the members' secrets.
func (s *CommandServer) requireMemberSecrets(ctx context.Context) error {
	refusal := s.requireMembership()
	if refusal == nil {
		return nil
	}
	fingerprints, failures := callAllServers[string](ctx, s, rpc.DescribeSecrets, noArguments{})
	for server, err := range failures {
		if err == nil && fingerprints[server] != s.options.Config.FingerprintSecrets() {
			return refusal
		}
	}
	if !slices.Contains(failures, nil) {
		return refusal
	}
	return nil
}

// refuseCommandsIfOutdated keeps a removed server that a rotation has omitted from encrypting
// the key table under the previous cluster secret alone.
func (s *CommandServer) refuseCommandsIfOutdated(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			if err := s.requireMemberSecrets(r.Context()); err != nil {
				WriteResult(w, noArguments{}, err)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
