package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"skerry/internal/cluster/clock"
	"skerry/internal/cluster/transport/transportpb"
	"skerry/internal/format"
)

const (
	handshakeTimeout = 5 * time.Second
	// unknownPeer stands for the dialer of an accepted connection.
	unknownPeer = -1
)

// errNoData marks a handshake in which the other side sent nothing, as in a TCP health check.
var errNoData = errors.New("no data received")

// securedConn is a connection whose peer is authenticated and compatible.
type securedConn struct {
	peer      int
	processID uint64
	protocol  format.Protocol
	// versions are known to both sides after the handshake.
	versions format.Versions
	// isAnnouncement is set if the side with the higher index dialed; see announceAddress.
	isAnnouncement bool
	socket         *socket
	tls            *tls.Conn
}

// performHandshake secures conn, or closes it. dialedPeer is unknownPeer for an
// accepted connection.
func (t *Transport) performHandshake(conn net.Conn, dialedPeer int) (*securedConn, error) {
	socket, err := newSocket(conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	secured, err := t.secureSocket(socket, dialedPeer)
	if !stop() {
		err = ctx.Err()
	}
	if err == nil {
		return secured, nil
	}
	_ = conn.Close()
	if !socket.received.Load() {
		return nil, fmt.Errorf("handshake: %w: %w", errNoData, err)
	}
	return nil, fmt.Errorf("handshake: %w", err)
}

func (t *Transport) secureSocket(socket *socket, dialedPeer int) (*securedConn, error) {
	isDialer := dialedPeer != unknownPeer
	conn := &securedConn{socket: socket}
	var sent *transportpb.Hello
	if isDialer {
		conn.tls = t.authenticator.newClient(socket)
		sent = t.newHello(dialedPeer)
	} else {
		conn.tls = t.authenticator.newServer(socket)
		sent = t.newHello(t.options.Self)
	}
	received, err := exchangeHellos(conn.tls, sent)
	if err != nil {
		return nil, err
	}
	if conn.protocol, err = t.checkHello(sent, received); err != nil {
		return nil, err
	}
	conn.peer = int(received.SenderIndex)
	conn.processID = received.ProcessId
	conn.versions = getFormatVersions(sent).Merge(getFormatVersions(received))
	conn.isAnnouncement = sent.AcceptorIndex == min(sent.SenderIndex, received.SenderIndex)
	if isDialer {
		err = readAdmission(conn)
	} else {
		err = t.admitDialer(conn)
	}
	if err != nil {
		return nil, err
	}

	peer := t.getPeer(conn.peer)
	peer.announcedAddress.Store(&received.Address)
	peer.failedHandshakeCount.Store(0)
	t.options.Formats.RaiseVersions(conn.versions)
	if conn.isAnnouncement {
		return conn, nil
	}
	err = t.clusterClock.CheckContinuity(t.ctx, conn.tls, conn.peer, t.RequestClockSample)
	if errors.Is(err, clock.ErrRestored) {
		t.cancel(err)
	}
	return conn, err
}

// exchangeHellos writes before it reads, so both sides can report a mismatch.
func exchangeHellos(conn *tls.Conn, sent *transportpb.Hello) (*transportpb.Hello, error) {
	err := writeHandshakeMessage(conn, sent)
	if _, isMismatch := errors.AsType[*tls.CertificateVerificationError](err); isMismatch {
		return nil, fmt.Errorf("peer has a different cluster secret: %w", err)
	}
	if err != nil {
		return nil, err
	}
	received := &transportpb.Hello{}
	return received, readHandshakeMessage(conn, received)
}

func (t *Transport) admitDialer(conn *securedConn) error {
	admission := &transportpb.Admission{}
	refusal := t.checkUniqueProcess(t.getPeer(conn.peer), conn.processID, conn.socket.RemoteAddr())
	if refusal != nil {
		admission.Refusal = refusal.Error()
	}
	return errors.Join(refusal, writeHandshakeMessage(conn.tls, admission))
}

func readAdmission(conn *securedConn) error {
	admission := &transportpb.Admission{}
	if err := readHandshakeMessage(conn.tls, admission); err != nil {
		return err
	}
	if admission.Refusal != "" {
		return errors.New(admission.Refusal)
	}
	return nil
}
