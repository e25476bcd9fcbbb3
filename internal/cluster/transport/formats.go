package transport

import (
	"errors"

	"skerry/internal/format"
)

var errOutdatedHandshake = errors.New("reconnecting to announce a later format version")

// FormatTracker connects handshakes to the format versions of the server.
type FormatTracker interface {
	GetVersions() format.Versions
	// RaiseVersions returns before the first message of a peer with these versions is handled.
	RaiseVersions(format.Versions)
}

// newestFormat is the FormatTracker of a cluster that needs no upgrade.
type newestFormat struct{}

func (newestFormat) GetVersions() format.Versions {
	return format.Versions{Disk: format.Newest, Cluster: format.Newest}
}

func (newestFormat) RaiseVersions(format.Versions) {}

// GetFormatVersion returns the cluster's active format version, as far as this server knows it.
func (t *Transport) GetFormatVersion() format.Version { return t.options.Formats.GetVersions().Cluster }

// RenewHandshakes closes each connection in whose handshake neither side knew versions, so that no
// peer receives another message before it has learned them. This happens when two servers connect
// before either has opened a disk. Calls must not be concurrent.
func (t *Transport) RenewHandshakes(versions format.Versions) {
	t.requiredVersions.Store(&versions)
	for _, peer := range t.listPeers() {
		if s := peer.session.Load(); s != nil && !s.isLocal() {
			s.closeIfOutdated()
		}
	}
}

func (s *session) closeIfOutdated() {
	if required := s.transport.requiredVersions.Load(); required != nil && !s.conn.versions.Includes(*required) {
		s.close(errOutdatedHandshake)
	}
}
