package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"net"
	"time"

	"skerry/internal/base/wire"
)

const (
	protocolVersion  = 2
	handshakeTimeout = 5 * time.Second
	certificateName  = "peer.skerry.invalid"
	// unknownPeer stands for the dialer of an accepted connection.
	unknownPeer = -1
)

// newTLSConfig derives the cluster's self-signed certificate from secret. Ed25519
// signatures are deterministic, so all servers derive the same certificate, and
// they trust no other. Validity is checked at a fixed time, not the wall clock.
func newTLSConfig(secret []byte) (*tls.Config, error) {
	if len(secret) == 0 {
		return nil, errors.New("cluster secret is empty")
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "skerry peer certificate v1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	verificationTime := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		DNSNames:     []string{certificateName},
		NotBefore:    verificationTime.Add(-time.Hour),
		NotAfter:     verificationTime.Add(time.Hour),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: certificate}},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  certificateName,
		Time:                        func() time.Time { return verificationTime },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// securedConn is a connection whose peer is authenticated and compatible.
type securedConn struct {
	peer      int
	processID uint64
	socket    *socket
	tls       *tls.Conn
}

// performHandshake secures conn, or closes it. dialedPeer is unknownPeer for an
// accepted connection.
func (t *Transport) performHandshake(conn net.Conn, dialedPeer int) (*securedConn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	secured, err := t.exchangeHellos(conn, dialedPeer)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return secured, nil
}

func (t *Transport) exchangeHellos(conn net.Conn, dialedPeer int) (*securedConn, error) {
	socket, err := newSocket(conn)
	if err != nil {
		return nil, err
	}
	newTLSConn, acceptor := tls.Client, dialedPeer
	if dialedPeer == unknownPeer {
		newTLSConn, acceptor = tls.Server, t.options.Self
	}
	tlsConn := newTLSConn(socket, t.tlsConfig)
	// Both sides write before they read, so both can report a mismatch.
	if _, err := tlsConn.Write(encodeHello(&t.options, acceptor)); err != nil {
		if _, mismatch := errors.AsType[*tls.CertificateVerificationError](err); mismatch {
			return nil, fmt.Errorf("peer has a different cluster secret: %w", err)
		}
		return nil, err
	}
	peer, err := readHello(tlsConn, &t.options, acceptor)
	switch {
	case err != nil:
		return nil, err
	case dialedPeer == unknownPeer && peer >= t.options.Self:
		return nil, fmt.Errorf("dialer has server index=%d, expected less than %d", peer, t.options.Self)
	case dialedPeer != unknownPeer && peer != dialedPeer:
		return nil, fmt.Errorf("peer has server index=%d, expected %d", peer, dialedPeer)
	}
	processID, err := t.checkContinuity(tlsConn, t.peers[peer])
	if err != nil {
		return nil, err
	}
	return &securedConn{peer: peer, processID: processID, socket: socket, tls: tlsConn}, nil
}

// encodeHello includes the index of the accepting server, so that a connection
// to a wrong address cannot replace the dialer's connection to that server.
func encodeHello(options *Options, acceptor int) []byte {
	body := wire.AppendInt(nil, protocolVersion)
	body = wire.AppendString(body, options.ClusterID)
	body = append(body, options.TopologyDigest[:]...)
	body = wire.AppendInt(body, options.Self)
	body = wire.AppendInt(body, acceptor)
	return append(binary.LittleEndian.AppendUint16(nil, uint16(len(body))), body...)
}

// readHello checks the peer's hello against options and returns its server index.
func readHello(source io.Reader, options *Options, expectedAcceptor int) (int, error) {
	var size uint16
	if err := binary.Read(source, binary.LittleEndian, &size); err != nil {
		return 0, err
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(source, body); err != nil {
		return 0, err
	}
	decoder := wire.NewDecoder(body)
	if version := decoder.Uvarint(); version != protocolVersion {
		return 0, fmt.Errorf("peer has protocol version=%d, expected %d", version, protocolVersion)
	}
	clusterID := decoder.Text()
	digest := decoder.Fixed(len(options.TopologyDigest))
	peer, acceptor := decoder.Int(math.MaxInt32), decoder.Int(math.MaxInt32)
	switch {
	case decoder.Err() != nil:
		return 0, fmt.Errorf("decode hello: %w", decoder.Err())
	case clusterID != options.ClusterID:
		return 0, fmt.Errorf("peer has cluster ID=%q, expected %q", clusterID, options.ClusterID)
	case !bytes.Equal(digest, options.TopologyDigest[:]):
		return 0, fmt.Errorf("peer has topology digest=%x, expected %x", digest, options.TopologyDigest)
	case acceptor != expectedAcceptor:
		return 0, fmt.Errorf("peer maps the dialed address to server index=%d, expected %d", acceptor, expectedAcceptor)
	}
	return peer, nil
}
