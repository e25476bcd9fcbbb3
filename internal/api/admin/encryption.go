package admin

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/rpc"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/localdisk"
	"skerry/internal/storage/volume"
)

// require_encryption excludes plaintext only from the disks of one server. A server reports
// encryption only once all members have confirmed that. No disk becomes unencrypted again, so each
// disk records the confirmation, and a later start does not need all members.

const (
	encryptionStateName = "encryption-confirmed"

	minEncryptionCheckInterval = 100 * time.Millisecond
	maxEncryptionCheckInterval = time.Second
	// encryptionCheckTimeout lets a request outlast the start of a server.
	encryptionCheckTimeout = 2 * time.Second
)

// encryptionReport is the reply of rpc.DescribeEncryption.
type encryptionReport struct {
	// IsConfirmed means that all members have once reported no plaintext.
	IsConfirmed bool `json:"confirmed"`
	// MayHoldPlaintext means that the server lacks require_encryption, or has an unencrypted disk or a plaintext directory on flash.
	MayHoldPlaintext bool `json:"may_hold_plaintext"`
	// IsOpening means that a disk is opening, or cannot examine its flash because it is not open.
	IsOpening bool `json:"opening"`
}

func (s *CommandServer) describeEncryption(context.Context, noArguments) (encryptionReport, error) {
	report := encryptionReport{IsConfirmed: s.isEncryptionConfirmed.Load(), MayHoldPlaintext: !s.options.Config.RequireEncryption}
	hasFlash := s.options.Config.Servers[s.options.Transport.Self()].FlashDirectory != ""
	for _, local := range s.options.Disks.ListDisks() {
		report.IsOpening = report.IsOpening || local.State == localdisk.Opening || hasFlash && local.Store == nil
		// The operator may remove require_encryption again to get a refused disk back.
		report.MayHoldPlaintext = report.MayHoldPlaintext || errors.Is(local.Cause, volume.ErrNotEncrypted)
		if local.Store != nil {
			report.IsConfirmed = report.IsConfirmed || local.Store.State(encryptionStateName) != nil
			report.MayHoldPlaintext = report.MayHoldPlaintext || len(local.Store.Volume.ListPlaintextFlashDirectories()) > 0
		}
	}
	return report, nil
}

// IsEncrypted reports whether it is known that no server stores plaintext. It does no I/O.
func (s *CommandServer) IsEncrypted() bool {
	return s.options.Config.RequireEncryption && s.isEncryptionConfirmed.Load()
}

// CheckEncryption is IsEncrypted after a query of the members. It fails if the result depends on one that does not answer.
func (s *CommandServer) CheckEncryption(ctx context.Context) (isEncrypted bool, err error) {
	if !s.options.Config.RequireEncryption {
		return false, nil
	}
	for deadline := time.Now().Add(encryptionCheckTimeout); !s.IsEncrypted(); {
		result := s.encryptionCheck.getResult(ctx, s.confirmEncryption)
		switch {
		case ctx.Err() != nil:
			return false, ctx.Err()
		case *result == nil:
			return s.IsEncrypted(), nil
		case time.Now().After(deadline):
			return false, *result
		}
		clock.Sleep(ctx, minEncryptionCheckInterval)
	}
	return true, nil
}

// confirmEncryption sets isEncryptionConfirmed if it can. It returns an error if the replies decide nothing.
func (s *CommandServer) confirmEncryption() error {
	reports, failures := callAllServers[encryptionReport](s.ctx, s, rpc.DescribeEncryption, noArguments{})
	mayHoldPlaintext := false
	for server, report := range reports {
		if report.IsConfirmed {
			s.isEncryptionConfirmed.Store(true)
			return nil
		}
		mayHoldPlaintext = mayHoldPlaintext || report.MayHoldPlaintext
		if report.IsOpening {
			failures[server] = errors.New("a disk is not open, so it has not examined its flash")
		}
	}
	if mayHoldPlaintext {
		return nil
	}
	err := joinFailures(s.listFailures(failures))
	if err == nil {
		s.isEncryptionConfirmed.Store(true)
	}
	return err
}

// StartEncryptionCheck obtains the confirmation before a request needs it, and records it on each disk that opens, until Close.
func (s *CommandServer) StartEncryptionCheck() {
	if !s.options.Config.RequireEncryption {
		return
	}
	s.startCall(func() {
		backoff := clock.Backoff{Min: minEncryptionCheckInterval, Max: maxEncryptionCheckInterval}
		for clock.Sleep(s.ctx, backoff.NextDelay()) {
			if !s.IsEncrypted() {
				s.encryptionCheck.getResult(s.ctx, s.confirmEncryption)
			}
			if !s.isEncryptionConfirmed.Load() {
				continue
			}
			for _, local := range s.options.Disks.ListDisks() {
				if local.Store != nil && local.Store.State(encryptionStateName) == nil {
					_ = local.Store.SetState(encryptionStateName, []byte{1}) // The next iteration repeats it.
				}
			}
		}
	})
}

func (s *CommandServer) listPlaintextProblems() (problems []health.Problem) {
	for _, local := range s.options.Disks.ListDisks() {
		if local.Store == nil {
			continue
		}
		for _, directory := range local.Store.Volume.ListPlaintextFlashDirectories() {
			problems = append(problems, health.Problem{
				Kind: health.ProblemUnfinishedChange, Subject: s.getLocalName() + " " + directory,
				Detail: "it holds the plaintext of a replaced disk; erase it and restart the server",
			})
		}
	}
	return problems
}
