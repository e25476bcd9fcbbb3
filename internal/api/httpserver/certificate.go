package httpserver

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/maintenance/health"
)

const (
	certificateReloadInterval = time.Second
	// certificateReloadTimeout bounds how long a hung filesystem delays handshakes, once.
	certificateReloadTimeout = time.Second
	// certificateStartTimeout is longer, because the server cannot start without the files.
	certificateStartTimeout = 5 * time.Second
)

// certificateLoader rereads a key pair when it is used, at most once per
// certificateReloadInterval. It keeps the last valid pair while the files are
// invalid, as they are between the replacement of the first and the second.
type certificateLoader struct {
	certificateFile, keyFile string
	host                     string
	logger                   *slog.Logger

	mutex       sync.Mutex // protects the fields below
	certificate *tls.Certificate
	checkedAt   time.Time
	reloadErr   error
	pendingRead chan keyPairResult // nil unless a read has exceeded certificateReloadTimeout
}

type keyPairResult struct {
	certificate tls.Certificate
	err         error
}

// newCertificateLoader accepts an expired certificate, because the server's peers still need its disks.
func newCertificateLoader(certificateFile, keyFile, host string, logger *slog.Logger) (*certificateLoader, error) {
	loader := &certificateLoader{certificateFile: certificateFile, keyFile: keyFile, host: host, logger: logger}
	certificate, err := clock.CallWithTimeout(certificateStartTimeout, func() (tls.Certificate, error) { return tls.LoadX509KeyPair(certificateFile, keyFile) })
	if err := loader.installKeyPair(keyPairResult{certificate: certificate, err: err}); err != nil {
		return nil, err
	}
	if err := describeCertificate(loader.certificate).CheckValidity(time.Now()); err != nil {
		logger.Error("clients will reject the TLS certificate", "file", certificateFile, "cause", err)
	}
	return loader, nil
}

// describeCertificate returns the period in which both the leaf and its issuer are valid.
func describeCertificate(certificate *tls.Certificate) health.Certificate {
	description := health.Certificate{NotBefore: certificate.Leaf.NotBefore, NotAfter: certificate.Leaf.NotAfter}
	issuer := findIntermediateIssuer(certificate)
	if issuer != nil && issuer.NotBefore.After(description.NotBefore) {
		description.NotBefore = issuer.NotBefore
	}
	if issuer != nil && issuer.NotAfter.Before(description.NotAfter) {
		description.NotAfter = issuer.NotAfter
	}
	return description
}

// parseChain returns the leaf, followed by the other certificates that can be parsed.
func parseChain(certificate *tls.Certificate) []*x509.Certificate {
	chain := []*x509.Certificate{certificate.Leaf}
	for _, encoded := range certificate.Certificate[1:] {
		if parsed, err := x509.ParseCertificate(encoded); err == nil {
			chain = append(chain, parsed)
		}
	}
	return chain
}

// findIntermediateIssuer returns the chain's longest valid issuer of the leaf, or nil. It ignores a root and
// all higher certificates, which may be cross-signed roots: clients use their own copies of those.
func findIntermediateIssuer(certificate *tls.Certificate) (issuer *x509.Certificate) {
	for _, candidate := range parseChain(certificate)[1:] {
		if !bytes.Equal(candidate.RawSubject, certificate.Leaf.RawIssuer) || bytes.Equal(candidate.RawSubject, candidate.RawIssuer) {
			continue
		}
		if issuer == nil || candidate.NotAfter.After(issuer.NotAfter) {
			issuer = candidate
		}
	}
	return issuer
}

// coversAnyName reports whether certificate is valid for a host name or address of other.
func coversAnyName(certificate, other *x509.Certificate) bool {
	return slices.ContainsFunc(other.DNSNames, func(name string) bool { return certificate.VerifyHostname(name) == nil }) ||
		slices.ContainsFunc(other.IPAddresses, func(address net.IP) bool { return certificate.VerifyHostname(address.String()) == nil })
}

func (l *certificateLoader) readKeyPair() keyPairResult {
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	return keyPairResult{certificate: certificate, err: err}
}

// readKeyPairWithTimeout does not wait, or start another read, while an earlier one is pending.
func (l *certificateLoader) readKeyPairWithTimeout() keyPairResult {
	if isHung := l.pendingRead != nil && len(l.pendingRead) == 0; !isHung {
		l.pendingRead = nil
		results := make(chan keyPairResult, 1)
		go func() { results <- l.readKeyPair() }()
		select {
		case result := <-results:
			return result
		case <-time.After(certificateReloadTimeout):
			l.pendingRead = results
		}
	}
	return keyPairResult{err: fmt.Errorf("the filesystem did not respond within %v", certificateReloadTimeout)}
}

func (l *certificateLoader) installKeyPair(result keyPairResult) error {
	l.checkedAt = time.Now()
	if result.err != nil {
		return fmt.Errorf("load TLS certificate %q with key %q: %w", l.certificateFile, l.keyFile, result.err)
	}
	certificate := result.certificate
	if l.certificate != nil && !slices.EqualFunc(l.certificate.Certificate, certificate.Certificate, bytes.Equal) {
		if err := l.checkRenewal(&certificate); err != nil {
			return fmt.Errorf("load TLS certificate %q: %w", l.certificateFile, err)
		}
		l.logger.Info("reloaded the TLS certificate", "not_after", certificate.Leaf.NotAfter)
	}
	l.certificate = &certificate
	return nil
}

// checkRenewal returns the reason why a client that accepts the current certificate may reject certificate.
func (l *certificateLoader) checkRenewal(certificate *tls.Certificate) error {
	if err := describeCertificate(certificate).CheckValidity(l.checkedAt); err != nil {
		return err
	}
	current, renewed := l.certificate.Leaf, certificate.Leaf
	if hasNames := coversAnyName(current, current); hasNames && !coversAnyName(renewed, current) && !coversAnyName(current, renewed) {
		return errors.New("it has none of the current certificate's names; restart the server to use it")
	}
	if current.VerifyHostname(l.host) == nil && renewed.VerifyHostname(l.host) != nil {
		return fmt.Errorf("it lacks this server's name %q; restart the server to use it", l.host)
	}
	if bytes.Equal(current.RawIssuer, renewed.RawIssuer) && findIntermediateIssuer(l.certificate) != nil && findIntermediateIssuer(certificate) == nil {
		return fmt.Errorf("it lacks the intermediate certificate %q; append that, or restart the server", renewed.Issuer)
	}
	return checkUpperIntermediates(parseChain(l.certificate), parseChain(certificate), l.checkedAt)
}

// checkUpperIntermediates refuses an intermediate of renewed that has no valid version at now. It accepts one for an
// authority that clients already accept without a valid version in current, which is therefore a cross-signed root.
func checkUpperIntermediates(current, renewed []*x509.Certificate, now time.Time) error {
	hasValidVersion := func(chain []*x509.Certificate, subject []byte) bool {
		return slices.ContainsFunc(chain, func(candidate *x509.Certificate) bool {
			return bytes.Equal(candidate.RawSubject, subject) && !now.Before(candidate.NotBefore) && !now.After(candidate.NotAfter)
		})
	}
	for _, authority := range renewed[1:] {
		subject := authority.RawSubject
		if bytes.Equal(subject, authority.RawIssuer) || hasValidVersion(renewed, subject) {
			continue
		}
		isCurrentIssuer := slices.ContainsFunc(current, func(issued *x509.Certificate) bool { return bytes.Equal(issued.RawIssuer, subject) })
		isRoot := slices.ContainsFunc(current, func(root *x509.Certificate) bool {
			return bytes.Equal(root.RawSubject, subject) && bytes.Equal(root.RawIssuer, subject)
		})
		if !isRoot && (!isCurrentIssuer || hasValidVersion(current, subject)) {
			return fmt.Errorf("its intermediate certificate %q is expired or not yet valid; replace that, or remove it if it is a cross-signed root", authority.Subject)
		}
	}
	return nil
}

// reload returns the certificate in use, and the reason if that is not the one in the files.
func (l *certificateLoader) reload() (certificate *tls.Certificate, reloadErr error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.checkedAt) >= certificateReloadInterval {
		err := l.installKeyPair(l.readKeyPairWithTimeout())
		if err != nil && l.reloadErr == nil {
			l.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
		l.reloadErr = err
	}
	return l.certificate, l.reloadErr
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	certificate, _ := l.reload() // DescribeCertificate reports the error.
	return certificate, nil
}

// DescribeCertificate returns the certificate that the next client would get, or nil without HTTPS.
func (s *Server) DescribeCertificate() *health.Certificate {
	if s.certificates == nil {
		return nil
	}
	certificate, reloadErr := s.certificates.reload()
	description := describeCertificate(certificate)
	if reloadErr != nil {
		description.ReloadError = reloadErr.Error()
	}
	return &description
}
