package config

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object/access/webidentity"
)

const minMemoryLimit = 8 << 20

var identifierPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{2,127}$`)

const identifierRule = "3 to 128 letters, digits, dots, hyphens or underscores"

// Config is a validated File with defaults applied, ranges expanded and paths
// made absolute.
type Config struct {
	ClusterID string
	Servers   []Server
	// Topology is the initial layout. It lacks the servers that were added later.
	Topology *topology.Topology
	S3       S3
	Memory   Memory
	Heal     Heal
	Audit    AuditSettings
	Issuers  []webidentity.Issuer

	// InitialFormatVersion is a lower bound of the cluster's active format version.
	InitialFormatVersion format.Version

	ClusterSecret        []byte
	AccessKey, SecretKey string
	// PreviousClusterSecret and PreviousRootKey are nil except during their rotation.
	PreviousClusterSecret []byte
	PreviousRootKey       *Credentials

	// EncryptionKey is nil if new disks are not encrypted.
	EncryptionKey, PreviousEncryptionKey []byte
	RequireEncryption                    bool

	placementKey  string
	source        File
	baseDirectory string
}

// Load reads and validates the file at path.
func Load(path string) (*Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	return Parse(content, path)
}

// Parse validates content as the file at path, against whose directory
// relative paths are resolved. Its errors name the line and the field.
func Parse(content []byte, path string) (*Config, error) {
	lines := lineIndex{}
	file, err := decodeFile(content, lines)
	var config *Config
	if err == nil {
		config, err = file.Resolve(filepath.Dir(path))
	}
	if invalid, ok := errors.AsType[*fieldError](err); ok {
		return nil, fmt.Errorf("%s: line %d: %w", path, lines.findLine(invalid.path), err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Resolve validates f, whose relative paths start at baseDirectory.
func (f *File) Resolve(baseDirectory string) (*Config, error) {
	baseDirectory, err := filepath.Abs(baseDirectory)
	if err != nil {
		return nil, err
	}
	if f.Version != FormatVersion {
		return nil, rejectField("version", "expected %d, found %d", FormatVersion, f.Version)
	}
	if !identifierPattern.MatchString(f.ClusterID) {
		return nil, rejectField("cluster_id", "expected %s, found %q", identifierRule, f.ClusterID)
	}
	c := &Config{ClusterID: f.ClusterID, Memory: f.Memory, source: *f, baseDirectory: baseDirectory}
	if c.InitialFormatVersion, err = f.resolveFormatVersion(); err != nil {
		return nil, err
	}
	if c.S3, err = f.S3.resolve(baseDirectory); err != nil {
		return nil, err
	}
	if c.Servers, err = f.resolveServers(baseDirectory); err != nil {
		return nil, err
	}
	if c.Topology, err = f.Layout.buildTopology(c.Servers); err != nil {
		return nil, err
	}
	if err := f.Layout.applySlots(c.Topology); err != nil {
		return nil, err
	}
	if c.Heal, err = f.Heal.resolve(); err != nil {
		return nil, err
	}
	if c.Audit, err = f.Audit.resolve(baseDirectory); err != nil {
		return nil, err
	}
	if c.Issuers, err = f.Identity.resolve(baseDirectory); err != nil {
		return nil, err
	}
	if err := f.resolveSecrets(c); err != nil {
		return nil, err
	}
	if err := f.Memory.validate(); err != nil {
		return nil, err
	}
	return c, nil
}

func (f *File) resolveFormatVersion() (format.Version, error) {
	version := cmp.Or(f.InitialFormatVersion, int(format.Version1))
	if version > int(format.Newest) {
		return 0, rejectField("initial_format_version",
			"a newer release created this cluster at format version %d; this release supports %d to %d",
			version, format.Oldest, format.Newest)
	}
	return format.Version(version), nil
}

func (s S3) resolve(baseDirectory string) (S3, error) {
	if (s.TLSCertificate == "") != (s.TLSKey == "") {
		return s, rejectField("s3.tls_certificate", "tls_certificate and tls_key must be set together")
	}
	if s.TLSCertificate != "" {
		s.TLSCertificate = resolvePath(baseDirectory, s.TLSCertificate)
		s.TLSKey = resolvePath(baseDirectory, s.TLSKey)
	}
	s.DrainTimeout = cmp.Or(s.DrainTimeout, DefaultDrainTimeout)
	s.Region = cmp.Or(s.Region, DefaultRegion)
	if !identifierPattern.MatchString(s.Region) {
		return s, rejectField("s3.region", "expected %s, found %q", identifierRule, s.Region)
	}
	for _, domain := range s.Domains {
		if !hostNamePattern.MatchString(domain) {
			return s, rejectField("s3.domains", "%q is not a domain name", domain)
		}
	}
	return s, nil
}

// Limits returns the configured bounds of the healing duty cycle.
func (h Heal) Limits() pace.Limits {
	return pace.Limits{MinDutyCycle: h.MinDutyCycle, MaxDutyCycle: h.MaxDutyCycle}
}

func (h Heal) resolve() (Heal, error) {
	defaults := pace.DefaultLimits()
	h.MaxDutyCycle = cmp.Or(h.MaxDutyCycle, defaults.MaxDutyCycle)
	h.MinDutyCycle = cmp.Or(h.MinDutyCycle, min(defaults.MinDutyCycle, h.MaxDutyCycle))
	if err := h.Limits().Validate(); err != nil {
		return h, rejectField("heal", "%w", err)
	}
	return h, nil
}

func (m Memory) validate() error {
	for _, limit := range []struct {
		name string
		size ByteSize
	}{
		{"object_cache", m.ObjectCache}, {"extent_cache", m.ExtentCache}, {"index_cache", m.IndexCache},
		{"request_buffers", m.RequestBuffers}, {"stream_buffers", m.StreamBuffers},
	} {
		if limit.size != 0 && limit.size < minMemoryLimit {
			return rejectField("memory."+limit.name, "%d bytes is below the minimum of %dMiB", limit.size, minMemoryLimit>>20)
		}
	}
	return nil
}

func decodeHex(path, text string, byteCount int) ([]byte, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != byteCount {
		return nil, rejectField(path, "expected %d hexadecimal digits", 2*byteCount)
	}
	return decoded, nil
}

func resolvePath(baseDirectory, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(baseDirectory, path)
}
