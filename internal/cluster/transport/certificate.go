package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"math/big"
	"net"
	"slices"
	"time"
)

const certificateName = "peer.skerry.invalid"

// verificationTime replaces the wall clock, so that a wrong clock cannot isolate a server.
var verificationTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// deriveCertificate derives the cluster's self-signed certificate from secret. Ed25519
// signatures are deterministic, so all servers derive the same certificate, and
// they trust no other.
func deriveCertificate(secret []byte) (*tls.Certificate, error) {
	if len(secret) == 0 {
		return nil, errors.New("cluster secret is empty")
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "skerry peer certificate v1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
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
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: certificate}, nil
}

// authenticator secures connections with any cluster secret that both sides have. The dialer lists
// the fingerprints of its certificates as ALPN protocols, the acceptor presents a matching
// certificate, and the dialer answers with the same one.
type authenticator struct {
	certificates []*tls.Certificate // in order of preference
	fingerprints []string           // of certificates
	template     *tls.Config
}

func newAuthenticator(secret, previousSecret []byte) (*authenticator, error) {
	trusted := x509.NewCertPool()
	a := &authenticator{template: &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		RootCAs:                     trusted,
		ClientCAs:                   trusted,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  certificateName,
		Time:                        func() time.Time { return verificationTime },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}
	secrets := [][]byte{secret}
	if previousSecret != nil {
		secrets = append(secrets, previousSecret)
	}
	for _, secret := range secrets {
		certificate, err := deriveCertificate(secret)
		if err != nil {
			return nil, err
		}
		trusted.AddCert(certificate.Leaf)
		digest := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
		a.certificates = append(a.certificates, certificate)
		a.fingerprints = append(a.fingerprints, hex.EncodeToString(digest[:8]))
	}
	return a, nil
}

func (a *authenticator) newServer(conn net.Conn) *tls.Conn {
	config := a.template.Clone()
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		for index, fingerprint := range a.fingerprints {
			if slices.Contains(hello.SupportedProtos, fingerprint) {
				return a.certificates[index], nil
			}
		}
		// The dialer fails to verify it, and reports the different secret.
		return a.certificates[0], nil
	}
	return tls.Server(conn, config)
}

func (a *authenticator) newClient(conn net.Conn) *tls.Conn {
	config := a.template.Clone()
	config.NextProtos = a.fingerprints
	selected := a.certificates[0]
	config.VerifyConnection = func(state tls.ConnectionState) error {
		for _, certificate := range a.certificates {
			if slices.Equal(certificate.Leaf.RawSubjectPublicKeyInfo, state.PeerCertificates[0].RawSubjectPublicKeyInfo) {
				selected = certificate
			}
		}
		return nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return selected, nil }
	return tls.Client(conn, config)
}
