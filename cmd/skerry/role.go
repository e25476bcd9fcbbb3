package main

import (
	"context"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/cli/report"
	"skerry/internal/object/access/policy"
)

type roleCommand struct {
	Create roleCreateCommand `cmd:"" help:"Create a role that keys or web identities can assume."`
	List   roleListCommand   `cmd:"" help:"List roles."`
	Delete roleDeleteCommand `cmd:"" help:"Delete a role, and end its temporary credentials."`
}

type roleCreateCommand struct {
	adminFlags
	Name        string        `arg:"" help:"The name of the role."`
	Policy      string        `required:"" placeholder:"FILE" help:"IAM policy document that says what the role may do."`
	Trust       string        `required:"" placeholder:"FILE" help:"IAM trust policy that says who may assume the role."`
	MaxDuration time.Duration `default:"1h" placeholder:"DURATION" help:"Longest lifetime of a temporary credential, up to 12h (default: ${default})."`
	Description string        `placeholder:"TEXT" help:"What the role is for."`
}

func (c *roleCreateCommand) Run(ctx context.Context) (err error) {
	request := admin.RoleRequest{RoleName: admin.RoleName{Name: c.Name}, MaxDuration: c.MaxDuration, Description: c.Description}
	if request.Policy, err = readPolicyFile("--policy", c.Policy, policy.Parse); err != nil {
		return err
	}
	if request.Trust, err = readPolicyFile("--trust", c.Trust, policy.ParseTrust); err != nil {
		return err
	}
	return runRequest(ctx, c.adminFlags, report.FormatCreatedRole, func(ctx context.Context, s *session) (admin.Role, error) {
		return s.CreateRole(ctx, request)
	})
}

type roleListCommand struct {
	adminFlags
}

func (c *roleListCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatRoles, func(ctx context.Context, s *session) ([]admin.Role, error) {
		return s.ListRoles(ctx)
	})
}

type roleDeleteCommand struct {
	adminFlags
	Name string `arg:"" help:"The role to delete."`
}

func (c *roleDeleteCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatDeletedRole, func(ctx context.Context, s *session) (admin.RoleName, error) {
		return s.DeleteRole(ctx, admin.RoleName{Name: c.Name})
	})
}
