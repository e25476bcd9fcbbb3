package config

import (
	"cmp"
	"net/netip"
)

const (
	defaultAuditSize = 10 << 30
	minAuditSize     = 128 << 20
)

// Audit configures the audit log.
type Audit struct {
	// Directory receives a line for every request. Without it, only admin actions and failed
	// logins are recorded, in the server's log.
	Directory string   `yaml:"directory,omitempty"`
	MaxSize   ByteSize `yaml:"max_size,omitempty"`
	// TrustedProxies are IP addresses or networks.
	TrustedProxies []string `yaml:"trusted_proxies,omitempty,flow"`
}

// AuditSettings is a validated Audit.
type AuditSettings struct {
	Directory      string
	MaxBytes       int64
	TrustedProxies []netip.Prefix
}

func (a Audit) resolve(baseDirectory string) (AuditSettings, error) {
	settings := AuditSettings{MaxBytes: int64(cmp.Or(a.MaxSize, defaultAuditSize))}
	if a.Directory != "" {
		settings.Directory = resolvePath(baseDirectory, a.Directory)
	} else if a.MaxSize != 0 {
		return settings, rejectField("audit.max_size", "has no effect without audit.directory")
	}
	if settings.MaxBytes < minAuditSize {
		return settings, rejectField("audit.max_size", "%d bytes is below the minimum of %dMiB", a.MaxSize, minAuditSize>>20)
	}
	for _, text := range a.TrustedProxies {
		network, err := parseNetwork(text)
		// 10.0.0.5/8 could mean the host or its network.
		if err != nil || network != network.Masked() {
			return settings, rejectField("audit.trusted_proxies", "expected an IP address or a network such as 10.0.0.0/24, found %q", text)
		}
		settings.TrustedProxies = append(settings.TrustedProxies, network)
	}
	return settings, nil
}

func parseNetwork(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address.Prefix(address.BitLen())
	}
	return netip.ParsePrefix(text)
}
