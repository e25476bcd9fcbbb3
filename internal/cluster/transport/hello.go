package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"skerry/internal/cluster/transport/transportpb"
	"skerry/internal/format"
)

// handshakeMarker precedes each handshake message, and never changes. Releases that cannot
// negotiate send their only protocol version at this offset, so both sides report the mismatch.
const handshakeMarker = byte(3)

func writeHandshakeMessage(destination io.Writer, message proto.Message) error {
	body, err := proto.MarshalOptions{}.MarshalAppend([]byte{handshakeMarker}, message)
	if err != nil {
		return err
	}
	_, err = destination.Write(append(binary.LittleEndian.AppendUint16(nil, uint16(len(body))), body...))
	return err
}

func readHandshakeMessage(source io.Reader, message proto.Message) error {
	var size uint16
	if err := binary.Read(source, binary.LittleEndian, &size); err != nil {
		return err
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(source, body); err != nil {
		return err
	}
	if size == 0 {
		return fmt.Errorf("%w: empty handshake message", errProtocol)
	}
	if body[0] != handshakeMarker {
		return fmt.Errorf("peer runs a release with protocol version %d, which cannot negotiate; "+
			"stop all servers before upgrading from it", body[0])
	}
	return proto.Unmarshal(body[1:], message)
}

func (t *Transport) newHello(acceptor int) *transportpb.Hello {
	versions := t.options.Formats.GetVersions()
	return &transportpb.Hello{
		OldestProtocol: uint32(format.OldestProtocol),
		NewestProtocol: uint32(format.NewestProtocol),
		ClusterId:      t.options.ClusterID,
		TopologyDigest: t.options.TopologyDigest[:],
		SenderIndex:    uint32(t.options.Self),
		AcceptorIndex:  uint32(acceptor),
		ProcessId:      t.clusterClock.ProcessID(),
		Address:        t.options.Addresses[t.options.Self],
		DiskFormat:     uint32(versions.Disk),
		ClusterFormat:  uint32(versions.Cluster),
		NewestFormat:   uint32(format.Newest),
	}
}

func getFormatVersions(hello *transportpb.Hello) format.Versions {
	return format.Versions{Disk: format.Version(hello.DiskFormat), Cluster: format.Version(hello.ClusterFormat)}
}

// checkHello returns the connection's protocol version, or the reason why the two servers cannot
// work together. The peer reaches the same result from the same two messages.
func (t *Transport) checkHello(sent, received *transportpb.Hello) (format.Protocol, error) {
	protocol, err := format.NegotiateProtocol(format.Protocol(received.OldestProtocol), format.Protocol(received.NewestProtocol))
	isDialer := sent.AcceptorIndex != sent.SenderIndex
	switch {
	case err != nil:
		return 0, err
	case received.ClusterId != sent.ClusterId:
		return 0, fmt.Errorf("peer has cluster ID=%q, expected %q", received.ClusterId, sent.ClusterId)
	case !bytes.Equal(received.TopologyDigest, sent.TopologyDigest):
		return 0, fmt.Errorf("peer has topology digest=%x, expected %x", received.TopologyDigest, sent.TopologyDigest)
	case received.AcceptorIndex != sent.AcceptorIndex:
		return 0, fmt.Errorf("peer maps the dialed address to server index=%d, expected %d", received.AcceptorIndex, sent.AcceptorIndex)
	case isDialer && received.SenderIndex != sent.AcceptorIndex:
		return 0, fmt.Errorf("peer has server index=%d, expected %d", received.SenderIndex, sent.AcceptorIndex)
	case received.SenderIndex == sent.SenderIndex || int(received.SenderIndex) >= t.CountServers():
		return 0, fmt.Errorf("dialer has server index=%d, which is not a peer of this server", received.SenderIndex)
	case format.Version(max(sent.ClusterFormat, received.ClusterFormat)) < format.OldestWritable:
		return 0, fmt.Errorf("peer has format version %d, and %w", received.ClusterFormat, format.ErrNotMigrated)
	case received.NewestFormat < sent.DiskFormat:
		return 0, fmt.Errorf("peer supports format versions up to %d, and the cluster was finalized at %d; upgrade the peer",
			received.NewestFormat, sent.DiskFormat)
	}
	if err := getFormatVersions(received).Validate(); err != nil {
		return 0, fmt.Errorf("peer uses %w", err)
	}
	return protocol, nil
}
