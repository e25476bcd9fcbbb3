package config

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"skerry/internal/storage/encryption"
)

const clusterSecretBytes = 32

var secretKeyPattern = regexp.MustCompile(`^[ -~]{8,128}$`)

// Secrets holds the peer secret, the root access key and the master key of the disks.
type Secrets struct {
	ClusterSecret string          `yaml:"cluster_secret"`
	AccessKey     string          `yaml:"access_key"`
	SecretKey     string          `yaml:"secret_key"`
	EncryptionKey string          `yaml:"encryption_key,omitempty"`
	Previous      PreviousSecrets `yaml:"previous,omitempty"`
}

// PreviousSecrets are the values that a rotation is replacing. Servers still accept them.
type PreviousSecrets struct {
	ClusterSecret string `yaml:"cluster_secret,omitempty"`
	AccessKey     string `yaml:"access_key,omitempty"`
	SecretKey     string `yaml:"secret_key,omitempty"`
	EncryptionKey string `yaml:"encryption_key,omitempty"`
}

// Credentials are an access key and its secret key.
type Credentials struct {
	AccessKey, SecretKey string
}

func generateCredentials() Credentials {
	return Credentials{AccessKey: "SK" + rand.Text()[:18], SecretKey: generateHex(20)}
}

// ListRootKeys returns the root key, followed during a rotation by the previous one.
func (c *Config) ListRootKeys() []Credentials {
	keys := []Credentials{{AccessKey: c.AccessKey, SecretKey: c.SecretKey}}
	if c.PreviousRootKey != nil {
		keys = append(keys, *c.PreviousRootKey)
	}
	return keys
}

// ListClusterSecrets returns the cluster secret, followed during a rotation by the previous one.
func (c *Config) ListClusterSecrets() [][]byte {
	return omitAbsentKeys(c.ClusterSecret, c.PreviousClusterSecret)
}

// ListEncryptionKeys returns any encryption key, followed during a rotation by the previous one.
func (c *Config) ListEncryptionKeys() [][]byte {
	return omitAbsentKeys(c.EncryptionKey, c.PreviousEncryptionKey)
}

func omitAbsentKeys(keys ...[]byte) [][]byte {
	return slices.DeleteFunc(keys, func(key []byte) bool { return key == nil })
}

// IsRotatingSecrets reports whether any previous secret is still accepted.
func (c *Config) IsRotatingSecrets() bool {
	return c.PreviousRootKey != nil || c.PreviousClusterSecret != nil || c.PreviousEncryptionKey != nil
}

// DeriveStableKey returns a key for purpose that is equal on all servers and is never rotated.
// Knowing it must therefore grant no access by itself.
func (c *Config) DeriveStableKey(purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(c.placementKey))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// FingerprintSecrets identifies the current secrets without revealing them.
func (c *Config) FingerprintSecrets() string {
	return computeFingerprint(c.ClusterSecret, c.ListRootKeys()[0], c.EncryptionKey)
}

func computeFingerprint(clusterSecret []byte, root Credentials, encryptionKey []byte) string {
	mac := hmac.New(sha256.New, clusterSecret)
	fmt.Fprintf(mac, "skerry secrets fingerprint %q %q %x", root.AccessKey, root.SecretKey, encryptionKey)
	return hex.EncodeToString(mac.Sum(nil))
}

// FingerprintPreviousSecrets identifies the secrets that a rotation is replacing, without revealing them.
func (c *Config) FingerprintPreviousSecrets() string {
	mac := hmac.New(sha256.New, c.ClusterSecret)
	fmt.Fprintf(mac, "skerry previous secrets fingerprint %q %x %x", c.ListRootKeys()[1:], c.PreviousClusterSecret, c.PreviousEncryptionKey)
	return hex.EncodeToString(mac.Sum(nil))
}

// FingerprintOldestSecrets identifies the secrets from which c is rotating. ListCoveredFingerprints
// of another configuration contains it only if that configuration has all previous secrets of c.
func (c *Config) FingerprintOldestSecrets() string {
	clusterSecrets, roots := c.ListClusterSecrets(), c.ListRootKeys()
	return computeFingerprint(clusterSecrets[len(clusterSecrets)-1], roots[len(roots)-1], c.PreviousEncryptionKey)
}

// ListCoveredFingerprints returns FingerprintSecrets of every configuration whose current secrets are all in c.
func (c *Config) ListCoveredFingerprints() (fingerprints []string) {
	for _, clusterSecret := range c.ListClusterSecrets() {
		for _, root := range c.ListRootKeys() {
			for _, encryptionKey := range append(c.ListEncryptionKeys(), nil) {
				fingerprints = append(fingerprints, computeFingerprint(clusterSecret, root, encryptionKey))
			}
		}
	}
	return fingerprints
}

// resolveSecrets sets the secrets of c. Its errors never contain a secret.
func (f *File) resolveSecrets(c *Config) error {
	c.placementKey = strings.ToLower(f.Layout.PlacementKey)
	root := Credentials{AccessKey: f.Secrets.AccessKey, SecretKey: f.Secrets.SecretKey}
	if err := root.validate("secrets"); err != nil {
		return err
	}
	c.AccessKey = root.AccessKey
	c.SecretKey = root.SecretKey
	var err error
	if c.ClusterSecret, err = decodeHex("secrets.cluster_secret", f.Secrets.ClusterSecret, clusterSecretBytes); err != nil {
		return err
	}
	if err := f.resolveEncryption(c); err != nil {
		return err
	}
	return f.Secrets.Previous.resolve(c)
}

func (f *File) resolveEncryption(c *Config) (err error) {
	c.RequireEncryption = f.RequireEncryption
	previous := f.Secrets.Previous.EncryptionKey
	if f.Secrets.EncryptionKey != "" || previous != "" || f.RequireEncryption {
		c.EncryptionKey, err = decodeHex("secrets.encryption_key", f.Secrets.EncryptionKey, encryption.KeySize)
	}
	if err == nil && previous != "" {
		c.PreviousEncryptionKey, err = decodeHex("secrets.previous.encryption_key", previous, encryption.KeySize)
	}
	return err
}

func (p PreviousSecrets) resolve(c *Config) (err error) {
	if p.ClusterSecret != "" {
		c.PreviousClusterSecret, err = decodeHex("secrets.previous.cluster_secret", p.ClusterSecret, clusterSecretBytes)
		if err != nil {
			return err
		}
	}
	if p.AccessKey == "" && p.SecretKey == "" {
		return nil
	}
	if p.AccessKey == c.AccessKey {
		return rejectField("secrets.previous.access_key", "must differ from secrets.access_key, which selects the secret key")
	}
	c.PreviousRootKey = &Credentials{AccessKey: p.AccessKey, SecretKey: p.SecretKey}
	return c.PreviousRootKey.validate("secrets.previous")
}

func (c Credentials) validate(section string) error {
	if !identifierPattern.MatchString(c.AccessKey) {
		return rejectField(section+".access_key", "expected %s", identifierRule)
	}
	if !secretKeyPattern.MatchString(c.SecretKey) {
		return rejectField(section+".secret_key", "expected 8 to 128 printable ASCII characters")
	}
	return nil
}
