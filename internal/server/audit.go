package server

import (
	"fmt"
	"io"
	"path/filepath"

	"skerry/internal/api/audit"
	"skerry/internal/config"
)

// openAuditOutput returns nil if no audit directory is configured.
func openAuditOutput(settings config.AuditSettings, serverName string) (io.WriteCloser, error) {
	if settings.Directory == "" {
		return nil, nil
	}
	output, err := audit.OpenFiles(filepath.Join(settings.Directory, serverName+".jsonl"), settings.MaxBytes)
	if err != nil {
		return nil, fmt.Errorf("open the log in audit.directory: %w", err)
	}
	return output, nil
}

func newAuditLog(options NodeOptions) *audit.Log {
	return audit.NewLog(audit.Options{
		Server:         options.Config.Servers[options.Self].Name,
		Output:         options.AuditOutput,
		TrustedProxies: options.Config.Audit.TrustedProxies,
		Logger:         options.Logger,
	})
}
