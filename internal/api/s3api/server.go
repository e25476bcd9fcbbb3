package s3api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"skerry/internal/base/stall"
)

const (
	// DefaultMaxConnections is the default of ServerOptions.MaxConnections.
	DefaultMaxConnections = 16384
	// maxHeaderBytes leaves room for a percent-encoded 1,024-byte prefix, marker and delimiter.
	maxHeaderBytes = 32 << 10
	// headerTimeout also limits the TLS handshake.
	headerTimeout = 20 * time.Second
	// idleTimeout exceeds the idle timeouts of the SDK connection pools, so that clients close first.
	idleTimeout = 2 * time.Minute
	// uploadStallTimeout is the time a client has to send each uploadProgressBytes of a body.
	uploadStallTimeout  = time.Minute
	uploadProgressBytes = 64 << 10
	// downloadStallTimeout limits the time in which a client accepts no byte. It is long because a
	// client's kernel accepts more only after a slow program has read up to 2 MiB.
	downloadStallTimeout = 15 * time.Minute
)

// ServerOptions configures NewServer.
type ServerOptions struct {
	// Handler receives paths uncleaned. It must not be an http.ServeMux, which redirects keys such as "a//b".
	Handler http.Handler
	// CertificateFile and KeyFile enable HTTPS. Changes to them apply without a restart.
	CertificateFile, KeyFile string
	// MaxConnections bounds open connections. At the limit, a new one replaces the longest idle one.
	MaxConnections int
	// Stalls dates the requests. It is required.
	Stalls *stall.Monitor
	Logger *slog.Logger
}

// Server is an HTTP/1.1 server with limits on headers, connections, idle time and slow clients.
type Server struct {
	server         *http.Server
	certificates   *certificateLoader // nil without HTTPS
	tlsConfig      *tls.Config
	maxConnections int
}

// NewServer returns a Server, or an error if the certificate cannot be loaded.
func NewServer(options ServerOptions) (*Server, error) {
	logger := cmp.Or(options.Logger, slog.Default())
	s := &Server{
		maxConnections: cmp.Or(options.MaxConnections, DefaultMaxConnections),
		server: &http.Server{
			Handler:           options.Handler,
			MaxHeaderBytes:    maxHeaderBytes,
			ReadHeaderTimeout: headerTimeout,
			ReadTimeout:       uploadStallTimeout, // extended while an S3 upload progresses
			IdleTimeout:       idleTimeout,
			ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
				return attachConnection(ctx, conn, options.Stalls)
			},
			ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		},
	}
	if options.CertificateFile != "" || options.KeyFile != "" {
		loader, err := newCertificateLoader(options.CertificateFile, options.KeyFile, logger)
		if err != nil {
			return nil, err
		}
		s.certificates = loader
		s.tlsConfig = &tls.Config{
			GetCertificate: loader.getCertificate,
			MinVersion:     tls.VersionTLS12,
			NextProtos:     []string{"http/1.1"},
			// Records are batched into one write, so small ones would only cost CPU.
			DynamicRecordSizingDisabled: true,
		}
	}
	return s, nil
}

// Serve accepts connections from a plain TCP listener. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	listener = newLimitedListener(listener, s.maxConnections)
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting connections and waits for active requests until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error { return s.server.Shutdown(ctx) }

// Close closes the listener and all connections immediately.
func (s *Server) Close() error { return s.server.Close() }
