package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
	"skerry/internal/object/access/policy"
)

type keyCommand struct {
	Create keyCreateCommand `cmd:"" help:"Generate an access key and print its secret, once."`
	List   keyListCommand   `cmd:"" help:"List access keys."`
	Revoke keyRevokeCommand `cmd:"" help:"Delete an access key."`
	Reset  keyResetCommand  `cmd:"" help:"Discard all stored keys after their cluster secret was lost."`
}

type keyCreateCommand struct {
	adminFlags
	Role        string         `default:"read-write" enum:"read-only,read-write,monitor,admin" help:"One of ${enum}."`
	Bucket      []string       `placeholder:"NAME" help:"Restrict the key to these buckets."`
	Description string         `placeholder:"TEXT" help:"What the key is for."`
	Policy      string         `placeholder:"FILE" help:"Restrict the key by this IAM policy document."`
	ExpiresIn   *time.Duration `placeholder:"DURATION" help:"Lifetime of the key, such as 12h or 30d (default: unlimited)."`
}

func (c *keyCreateCommand) Run(ctx context.Context) (err error) {
	request := admin.KeyRequest{Role: c.Role, Buckets: c.Bucket, Description: c.Description}
	if c.ExpiresIn != nil {
		request.Expires = time.Now().Add(*c.ExpiresIn)
	}
	if c.Policy != "" {
		if request.Policy, err = readPolicyFile("--policy", c.Policy, policy.Parse); err != nil {
			return err
		}
	}
	return runRequest(ctx, c.adminFlags, report.FormatCreatedKey, func(ctx context.Context, s *session) (admin.Key, error) {
		return s.CreateKey(ctx, request)
	})
}

// readPolicyFile returns the compact form of the document that flag names.
func readPolicyFile(flag, path string, parse func([]byte) (*policy.Policy, error)) ([]byte, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	parsed, err := parse(document)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed.Document(), nil
}

type keyListCommand struct {
	adminFlags
}

func (c *keyListCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatKeys, func(ctx context.Context, s *session) ([]admin.Key, error) {
		return s.ListKeys(ctx)
	})
}

type keyRevokeCommand struct {
	adminFlags
	AccessKey string `arg:"" help:"The key to delete."`
}

func (c *keyRevokeCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatRevokedKey, func(ctx context.Context, s *session) (admin.KeyID, error) {
		return s.RevokeKey(ctx, admin.KeyID{AccessKey: c.AccessKey})
	})
}

type keyResetCommand struct {
	adminFlags
	confirmationFlag
}

func (c *keyResetCommand) Run(ctx context.Context) error {
	if err := c.confirmPlan(ctx, "This deletes every access key that the configured cluster secret cannot decrypt."); err != nil {
		return err
	}
	return runRequest(ctx, c.adminFlags, report.FormatKeys, func(ctx context.Context, s *session) ([]admin.Key, error) {
		return s.ResetKeys(ctx)
	})
}
