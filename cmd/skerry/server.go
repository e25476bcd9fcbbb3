package main

import (
	"context"
	"io"
	"log/slog"
	"os"

	"skerry/internal/server"
)

type serverCommand struct {
	localServerFlags
	LogLevel  slog.Level `default:"info" placeholder:"LEVEL" help:"debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"text or json."`

	StopOnStdinClose bool `hidden:"" help:"Drain and exit when standard input closes."`
}

func (c *serverCommand) Run(ctx context.Context) error {
	cluster, self, err := c.loadServer()
	if err != nil {
		return err
	}
	logger := c.newLogger().With("server", cluster.Servers[self].Name)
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

func (c *serverCommand) newLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}
