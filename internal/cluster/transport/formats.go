package transport

import (
	"errors"
	"math"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/format/rpc"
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

// versionNews is the latest argument of InformPeers.
type versionNews struct {
	announced    format.Versions
	requiredDisk format.Version
}

// InformPeers sends announced to each peer that may not know it. It closes each connection whose peer has not confirmed the
// disk version requiredDisk, so that this peer receives no other message before it has learned that version from a handshake.
// That happens when two servers connect before either has opened a disk. Calls must not be concurrent, and never block.
func (t *Transport) InformPeers(announced format.Versions, requiredDisk format.Version) {
	t.versionNews.Store(&versionNews{announced: announced, requiredDisk: requiredDisk})
	for _, peer := range t.listPeers() {
		if s := peer.session.Load(); s != nil && !s.isLocal() {
			s.informIfOutdated()
		}
	}
}

func (s *session) informIfOutdated() {
	news, known := s.transport.versionNews.Load(), s.getKnownVersions()
	switch {
	case news == nil:
	case known.Disk < news.requiredDisk:
		s.close(errOutdatedHandshake)
	case !known.Includes(news.announced):
		payload := wire.AppendUvarint(wire.AppendUvarint(nil, uint64(news.announced.Disk)), uint64(news.announced.Cluster))
		s.transport.Go(s.peer.index, Control, rpc.AnnounceFormats, 0, func(_ Payload, err error) {
			if err != nil {
				s.close(errOutdatedHandshake)
			} else {
				s.addKnownVersions(news.announced)
			}
		}, payload)
	}
}

// getKnownVersions returns the versions that both sides have exchanged in the handshake or since.
func (s *session) getKnownVersions() format.Versions {
	if known := s.knownVersions.Load(); known != nil {
		return *known
	}
	return s.conn.versions
}

// addKnownVersions is called by the read loop.
func (s *session) addKnownVersions(versions format.Versions) {
	s.knownVersions.Store(new(s.getKnownVersions().Merge(versions)))
}

func (t *Transport) handleVersionAnnouncement(request *Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	versions := format.Versions{Disk: format.Version(d.Int(math.MaxUint8)), Cluster: format.Version(d.Int(math.MaxUint8))}
	if err := errors.Join(d.Err(), versions.Validate()); err != nil {
		request.Fail(err)
		return
	}
	request.session.addKnownVersions(versions)
	t.goroutines.Go(func() {
		t.options.Formats.RaiseVersions(versions)
		request.Reply()
	})
}
