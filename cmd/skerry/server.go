package main

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"skerry/internal/base/linebuffer"
	"skerry/internal/server"
)

// maxBufferedLogBytes holds about 20,000 lines of the server's log.
const maxBufferedLogBytes = 4 << 20

type serverCommand struct {
	localServerFlags
	LogLevel  slog.Level `default:"info" placeholder:"LEVEL" help:"debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`

	StopOnStdinClose bool `hidden:"" help:"Drain and exit when standard input closes."`
	// SkipDefaultDrainDelay saves 2 s at each stop of `skerry dev` and of a test cluster. See journal/safe-defaults.md.
	SkipDefaultDrainDelay bool `hidden:"" env:"SKERRY_SKIP_DEFAULT_DRAIN_DELAY" help:"Take an absent s3.drain_delay as 0s."`
}

// Run keeps a blocked or closed standard error from stopping the server, whose control paths all log.
func (c *serverCommand) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE)
	standardError := struct{ io.Writer }{os.Stderr} // Without Close, because main reports errors to it.
	logOutput := linebuffer.StartWriter(linebuffer.Options{Output: standardError, MaxBytes: maxBufferedLogBytes, FormatGap: c.formatLogGap})
	err := c.runServer(ctx, logOutput)
	if isBlocked := logOutput.Close() != nil; isBlocked && err != nil {
		os.Exit(1) // Printing err would block too, and the supervisor would not restart the server.
	}
	return err
}

func (c *serverCommand) runServer(ctx context.Context, logOutput io.Writer) error {
	cluster, self, err := c.loadServer()
	if err != nil {
		return err
	}
	if c.SkipDefaultDrainDelay && cluster.S3.DrainDelay == nil {
		cluster.S3.DrainDelay = new(time.Duration)
	}
	logger := c.newLogger(logOutput).With("server", cluster.Servers[self].Name)
	slog.SetDefault(logger)
	if info, err := os.Stat(c.Config); err == nil && info.Mode().Perm()&0o007 != 0 {
		logger.Warn("the configuration holds secrets but is accessible to all users; run chmod 600", "file", c.Config)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.StopOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the parent has ended.
			cancel()
		}()
	}
	server.TuneRuntime(ctx, cluster.CountColocatedServers(self))
	err = server.Run(ctx, server.Options{
		Config: cluster, Self: self, Version: getVersion(), Logger: logger,
	})
	if err == nil {
		logger.Info("server stopped")
	}
	return err
}

func (c *serverCommand) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func (c *serverCommand) formatLogGap(droppedCount uint64) []byte {
	var line bytes.Buffer
	c.newLogger(&line).Error("log lines were dropped, because standard error did not accept them", "count", droppedCount)
	return line.Bytes()
}
