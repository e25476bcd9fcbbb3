package main

import (
	"context"
	"errors"
	"fmt"

	"skerry/internal/api/admin"
	"skerry/internal/config"
)

type secretCommand struct {
	Rotate secretRotateCommand `cmd:"" help:"Write a new secret to the configuration file, and keep accepting the previous one."`
	Retire secretRetireCommand `cmd:"" help:"Remove the previous secrets from the file, once nothing in the cluster needs them."`
}

// secretFlags belong to the commands that edit the configuration file.
type secretFlags struct {
	adminFlags
}

func (f secretFlags) Validate() error {
	if f.Endpoint != "" {
		return errors.New("this command edits the configuration file; pass --config instead of --endpoint")
	}
	return nil
}

// checkConfigIsCurrent refuses a file that would lose a secret or a server, or restore a retired secret, if it were copied to every host.
// addedServerCount is the number of servers that the command appends to it.
func (f adminFlags) checkConfigIsCurrent(ctx context.Context, addedServerCount int) error {
	return f.sendConfigCheck(ctx, func(request *admin.ConfigCheckRequest) { request.ServerCount += addedServerCount })
}

// sendConfigCheck describes the file to a server, after applyEdit has applied the command's change to the description.
func (f adminFlags) sendConfigCheck(ctx context.Context, applyEdit func(*admin.ConfigCheckRequest)) error {
	_, err := sendRequest(ctx, f, func(ctx context.Context, s *session) (struct{}, error) {
		request := admin.ConfigCheckRequest{
			Fingerprints: s.cluster.ListCoveredFingerprints(), OldestFingerprint: s.cluster.FingerprintOldestSecrets(), ServerCount: len(s.cluster.Servers),
		}
		applyEdit(&request)
		return s.CheckConfig(ctx, request)
	})
	if err != nil {
		return fmt.Errorf("compare %s with the running servers: %w", f.Config, err)
	}
	return nil
}

// secretEdit is the result of a command that has changed the configuration file.
type secretEdit struct {
	File     string `json:"file"`
	NextStep string `json:"next_step"`
}

func (f secretFlags) printEdit(lastStep string) error {
	edit := secretEdit{File: f.Config, NextStep: "Copy it to every host, then restart the servers one at a time. " + lastStep}
	return printResult(f.adminFlags, edit, func(edit secretEdit) string {
		return fmt.Sprintf("Updated the secrets in %s.\n%s\n", edit.File, edit.NextStep)
	})
}

type secretRotateCommand struct {
	secretFlags
	Secret string `arg:"" enum:"root-key,cluster-secret,encryption-key" help:"One of ${enum}."`
}

func (c *secretRotateCommand) Run(ctx context.Context) error {
	if err := c.checkConfigIsCurrent(ctx, 0); err != nil {
		return err
	}
	if c.Secret == "root-key" {
		if err := config.EditSecrets(c.Config, (*config.Secrets).RotateRootKey); err != nil {
			return err
		}
		return c.printEdit("Then give the new root key to its clients, and run `skerry secret retire`.")
	}
	if c.Secret == "encryption-key" {
		return c.rotateEncryptionKey()
	}
	if err := config.EditSecrets(c.Config, (*config.Secrets).RotateClusterSecret); err != nil {
		return err
	}
	return c.printEdit("Then run `skerry secret retire`.")
}

func (c *secretRotateCommand) rotateEncryptionKey() error {
	lastStep := "Then run `skerry secret retire`."
	err := config.EditSecrets(c.Config, func(secrets *config.Secrets) error {
		if secrets.EncryptionKey == "" {
			lastStep = "Disks that are replaced from then on are encrypted."
		}
		return secrets.RotateEncryptionKey()
	})
	if err != nil {
		return err
	}
	return c.printEdit("Back it up first: the disks will be unreadable without the new key. " + lastStep)
}

type secretRetireCommand struct {
	secretFlags
	Stopped []string `placeholder:"SERVER" help:"Servers that are not running, and will get the new file before they start."`
}

func (c *secretRetireCommand) Run(ctx context.Context) error {
	if err := c.sendConfigCheck(ctx, func(request *admin.ConfigCheckRequest) { request.OldestFingerprint = "" }); err != nil {
		return err
	}
	err := config.EditSecrets(c.Config, func(secrets *config.Secrets) error {
		if secrets.Previous == (config.PreviousSecrets{}) {
			return fmt.Errorf("%s has no previous secret; start with `skerry secret rotate`", c.Config)
		}
		secrets.Previous = config.PreviousSecrets{}
		_, err := sendRequest(ctx, c.adminFlags, c.prepareRetirement)
		return err
	})
	if err != nil {
		return err
	}
	return c.printEdit("Any previous root key is revoked: store its lifecycle rules again. Each server rejects the other previous secrets after its restart.")
}

func (c *secretRetireCommand) prepareRetirement(ctx context.Context, s *session) (admin.RetirementReport, error) {
	if err := s.cluster.RefuseAmbiguousNames(c.Stopped...); err != nil {
		return admin.RetirementReport{}, err
	}
	return s.PrepareRetirement(ctx, admin.RetirementRequest{
		Fingerprint: s.cluster.FingerprintSecrets(), PreviousFingerprint: s.cluster.FingerprintPreviousSecrets(), StoppedServers: c.Stopped,
	})
}
