// Package httpserver is the HTTP/1.1 server of the S3 port: its listener, TLS certificate and client
// connections. It bounds the connections without locking out new clients, and tells a handler what only
// the socket knows: when a request arrived, and whether its client has disconnected.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/stall"
)

const (
	// DefaultMaxConnections is the default of Options.MaxConnections.
	DefaultMaxConnections = 16384
	// maxHeaderBytes leaves room for a percent-encoded 1,024-byte prefix, marker and delimiter.
	maxHeaderBytes = 32 << 10
	// headerTimeout also limits the TLS handshake.
	headerTimeout = 20 * time.Second
	// idleTimeout exceeds the idle timeouts of the SDK connection pools, so that clients close first.
	idleTimeout = 2 * time.Minute
	// UploadTimeout is the time a client has to send a body. A handler extends it while the body progresses.
	UploadTimeout = time.Minute
	// downloadTimeout limits the time in which a client accepts no byte. It is long because a
	// client's kernel accepts more only after a slow program has read up to 2 MiB.
	downloadTimeout = 15 * time.Minute
)

// abortTimeout keeps a handler that hangs from blocking the end of the process.
const abortTimeout = 2 * time.Second

// Options configures New.
type Options struct {
	// Handler receives paths uncleaned. It must not be an http.ServeMux, which redirects keys such as "a//b".
	Handler http.Handler
	// CertificateFile and KeyFile enable HTTPS. Changes to them apply without a restart.
	CertificateFile, KeyFile string
	// Host is the server's own name or address. A changed certificate must cover it if the current one does.
	Host string
	// MaxConnections bounds open connections. At the limit, a new one replaces the longest idle one.
	MaxConnections int
	// Stalls dates the requests. It is required.
	Stalls *stall.Monitor
	Logger *slog.Logger
}

// Server is an HTTP/1.1 server with limits on headers, connections, idle time and slow clients.
type Server struct {
	server       *http.Server
	certificates *certificateLoader // nil without HTTPS
	tlsConfig    *tls.Config
	listener     *limitedListener // Serve sets its Listener
	// connections counts the goroutines that serve one.
	connections sync.WaitGroup
}

// New returns a Server, or an error if the certificate cannot be loaded.
func New(options Options) (*Server, error) {
	logger := cmp.Or(options.Logger, slog.Default())
	s := &Server{
		listener: newLimitedListener(nil, cmp.Or(options.MaxConnections, DefaultMaxConnections)),
		server: &http.Server{
			Handler:           options.Handler,
			MaxHeaderBytes:    maxHeaderBytes,
			ReadHeaderTimeout: headerTimeout,
			ReadTimeout:       UploadTimeout,
			IdleTimeout:       idleTimeout,
			ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
				return attachConnection(ctx, conn, options.Stalls)
			},
			ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		},
	}
	s.server.ConnState = s.countConnection
	if options.CertificateFile != "" || options.KeyFile != "" {
		loader, err := newCertificateLoader(options.CertificateFile, options.KeyFile, options.Host, logger)
		if err != nil {
			return nil, err
		}
		s.certificates = loader
		s.tlsConfig = &tls.Config{
			GetCertificate: loader.getCertificate,
			MinVersion:     tls.VersionTLS12,
			NextProtos:     []string{"http/1.1"},
			// Each record costs a system call, and clients need whole responses.
			DynamicRecordSizingDisabled: true,
		}
	}
	return s, nil
}

// Serve accepts connections from a plain TCP listener. Call it only once. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	s.listener.Listener = listener
	listener = s.listener
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ListUnsentResponses returns the numbers of the requests whose response is partly in this
// machine's kernel, where a reboot would lose it. Their handlers may have returned.
func (s *Server) ListUnsentResponses() (requestNumbers []uint64) {
	for _, conn := range s.listener.listConnections() {
		if number := conn.requestNumber.Load(); number > 0 && conn.countUnsentBytes() > 0 {
			requestNumbers = append(requestNumbers, number)
		}
	}
	return requestNumbers
}

// Shutdown stops accepting connections and waits for active requests and unsent responses until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.listener.cancelSends()
	if err := s.server.Shutdown(ctx); err != nil {
		return err
	}
	for interval := firstUnsentPollInterval; len(s.ListUnsentResponses()) > 0; interval = min(2*interval, unsentPollInterval) {
		if !clock.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
	return nil
}

// Close closes the listener and all connections immediately. It waits up to abortTimeout for their handlers, which write the audit lines.
func (s *Server) Close() error {
	s.listener.cancelSends()
	err := s.server.Close()
	ended := make(chan struct{})
	go func() {
		s.connections.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(abortTimeout):
	}
	return err
}

func (s *Server) countConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.connections.Add(1)
	case http.StateClosed, http.StateHijacked:
		s.connections.Done()
	default:
	}
}
