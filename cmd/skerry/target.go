package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
	"skerry/internal/object/event"
)

type targetCommand struct {
	Add    targetAddCommand    `cmd:"" help:"Add a webhook, and print the ARN for the notification rules of buckets."`
	List   targetListCommand   `cmd:"" help:"List targets."`
	Remove targetRemoveCommand `cmd:"" help:"Remove a target, and discard the events that wait for it."`
}

type targetAddCommand struct {
	adminFlags
	Name      string `arg:"" help:"The name of the target."`
	Webhook   string `required:"" placeholder:"URL" help:"Address to which the servers post events."`
	TokenFile string `placeholder:"FILE" help:"File with a bearer token for the webhook."`
	WebhookCA string `name:"webhook-ca" placeholder:"FILE" help:"PEM certificates that verify the webhook, instead of the system's."`
	BatchSize int    `default:"100" placeholder:"N" help:"Most events in one request, up to 1000 (default: ${default})."`
	Replace   bool   `help:"Change the target of this name, and keep its rules and its backlog."`
}

func (c *targetAddCommand) Run(ctx context.Context) (err error) {
	webhook := event.Webhook{URL: c.Webhook, BatchSize: c.BatchSize}
	if webhook.Token, err = readOptionalFile("--token-file", c.TokenFile); err != nil {
		return err
	}
	if webhook.CACertificate, err = readOptionalFile("--webhook-ca", c.WebhookCA); err != nil {
		return err
	}
	if err := webhook.Validate(); err != nil {
		return err
	}
	return runRequest(ctx, c.adminFlags, report.FormatAddedTarget, func(ctx context.Context, s *session) (admin.Target, error) {
		return s.AddTarget(ctx, admin.TargetRequest{TargetName: admin.TargetName{Name: c.Name}, Webhook: webhook, Replace: c.Replace})
	})
}

// readOptionalFile returns the content of path without surrounding white space, or "" if path is empty.
func readOptionalFile(flag, path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("%s: %w", flag, err)
	}
	if isBlank(string(content)) {
		return "", fmt.Errorf("%s: %s is empty", flag, path)
	}
	return strings.TrimSpace(string(content)), nil
}

type targetListCommand struct {
	adminFlags
}

func (c *targetListCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatTargets, func(ctx context.Context, s *session) ([]admin.Target, error) {
		return s.ListTargets(ctx)
	})
}

type targetRemoveCommand struct {
	adminFlags
	Name string `arg:"" help:"The target to remove."`
}

func (c *targetRemoveCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatRemovedTarget, func(ctx context.Context, s *session) (admin.TargetName, error) {
		return s.RemoveTarget(ctx, admin.TargetName{Name: c.Name})
	})
}
