package server

import (
	"fmt"
	"log/slog"

	"skerry/internal/api/audit"
	"skerry/internal/config"
)

// openAuditOutputs returns nil if no audit directory is configured.
func openAuditOutputs(settings config.AuditSettings, serverName string, logger *slog.Logger) (*audit.Outputs, error) {
	if settings.Directory == "" {
		return nil, nil
	}
	outputs, err := audit.OpenFiles(settings.Directory, serverName, settings.MaxBytes, logger)
	if err != nil {
		return nil, fmt.Errorf("open the log in audit.directory: %w", err)
	}
	return outputs, nil
}

func newAuditLog(options NodeOptions) *audit.Log {
	return audit.NewLog(audit.Options{
		Server:         options.Config.Servers[options.Self].Name,
		Outputs:        options.AuditOutputs,
		TrustedProxies: options.Config.Audit.TrustedProxies,
		Logger:         options.Logger,
	})
}
