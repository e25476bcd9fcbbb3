package s3api

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const certificateReloadInterval = time.Second

// certificateLoader rereads a key pair during handshakes, at most once per
// certificateReloadInterval. It keeps the last valid pair while the files are
// invalid, as they are between the replacement of the first and the second.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex // protects the fields below
	certificate *tls.Certificate
	checkedAt   time.Time
	failing     bool
}

func newCertificateLoader(certificateFile, keyFile string, logger *slog.Logger) (*certificateLoader, error) {
	loader := &certificateLoader{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return loader, loader.loadFiles()
}

func (l *certificateLoader) loadFiles() error {
	l.checkedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load TLS certificate %q with key %q: %w", l.certificateFile, l.keyFile, err)
	}
	if l.certificate != nil && !l.certificate.Leaf.Equal(certificate.Leaf) {
		l.logger.Info("reloaded the TLS certificate", "not_after", certificate.Leaf.NotAfter)
	}
	l.certificate = &certificate
	return nil
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.checkedAt) >= certificateReloadInterval {
		err := l.loadFiles()
		if err != nil && !l.failing {
			l.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
		l.failing = err != nil
	}
	return l.certificate, nil
}
