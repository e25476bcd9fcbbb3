package httpserver

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createChainCertificate(t *testing.T, name, issuer string, lifetime time.Duration, hosts ...string) []byte {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, DNSNames: hosts, NotAfter: time.Now().Add(lifetime)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, publicKey, privateKey)
	require.NoError(t, err)
	return encoded
}

func TestRenewalNeedsAValidIssuerAndACommonName(t *testing.T) {
	createCertificate := func(name, issuer string, lifetime time.Duration) []byte {
		return createChainCertificate(t, name, issuer, lifetime, name)
	}
	loader := &certificateLoader{logger: slog.New(slog.DiscardHandler)}
	installChain := func(host string, issuers ...[]byte) error {
		leaf, err := x509.ParseCertificate(createCertificate(host, "intermediate", 24*time.Hour))
		require.NoError(t, err)
		return loader.installKeyPair(keyPairResult{certificate: tls.Certificate{Leaf: leaf, Certificate: append([][]byte{leaf.Raw}, issuers...)}})
	}
	intermediate := createCertificate("intermediate", "root", time.Hour)
	require.NoError(t, installChain("node.test", intermediate))
	assert.ErrorContains(t, installChain("node.test", createCertificate("intermediate", "root", -time.Hour)), "expired")
	assert.ErrorContains(t, installChain("other.test", intermediate), "names")
	assert.ErrorContains(t, installChain("node.test"), "lacks the intermediate")
	assert.NoError(t, installChain("node.test", intermediate, createCertificate("root", "older-root", -time.Hour)))
	assert.ErrorContains(t, describeCertificate(loader.certificate).CheckValidity(time.Now().Add(2*time.Hour)), "expired")
}

func TestRenewalNeedsTheOwnHostAndValidUpperIntermediates(t *testing.T) {
	loader := &certificateLoader{host: "node1.test", logger: slog.New(slog.DiscardHandler)}
	installChain := func(host string, issuers ...[]byte) error {
		leaf, err := x509.ParseCertificate(createChainCertificate(t, "leaf", "lower", time.Hour, host, "balancer.test"))
		require.NoError(t, err)
		return loader.installKeyPair(keyPairResult{certificate: tls.Certificate{Leaf: leaf, Certificate: append([][]byte{leaf.Raw}, issuers...)}})
	}
	lower := createChainCertificate(t, "lower", "upper", time.Hour)
	upper, expiredUpper := createChainCertificate(t, "upper", "root", time.Hour), createChainCertificate(t, "upper", "root", -time.Hour)
	require.NoError(t, installChain("node1.test", createChainCertificate(t, "lower", "root", time.Hour)))
	assert.ErrorContains(t, installChain("node2.test", lower, upper), `"node1.test"`)
	assert.ErrorContains(t, installChain("node1.test", lower, expiredUpper), "CN=upper")
	assert.NoError(t, installChain("node1.test", lower, expiredUpper, upper))
	assert.ErrorContains(t, installChain("node1.test", lower, expiredUpper), "CN=upper")
	assert.NoError(t, installChain("node1.test", lower, upper, createChainCertificate(t, "root", "older-root", -time.Hour)))
}
