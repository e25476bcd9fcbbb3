package event

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// The number of events in one request to a webhook.
const (
	DefaultBatchSize = 100
	MaxBatchSize     = 1000
)

const (
	maxURLBytes         = 2048
	maxTokenBytes       = 4096
	maxCertificateBytes = 16 << 10
)

var targetNamePattern = regexp.MustCompile(`^[\w-]{1,64}$`)

// FormatARN returns the value by which a bucket's rules name a target.
func FormatARN(region, targetName string) string {
	return "arn:aws:sqs:" + region + ":000000000000:" + targetName
}

// parseARN accepts any region and account, because a cluster has only one of each.
func parseARN(arn string) (targetName string, err error) {
	fields := strings.Split(arn, ":")
	if len(fields) != 6 || !strings.HasPrefix(arn, "arn:aws:sqs:") || !targetNamePattern.MatchString(fields[5]) {
		return "", fmt.Errorf("the Queue is %.128q, expected an ARN from `skerry target list`", arn)
	}
	return fields[5], nil
}

// ValidateTargetName returns an error unless name can be part of an ARN.
func ValidateTargetName(name string) error {
	if !targetNamePattern.MatchString(name) {
		return fmt.Errorf("name is %.80q, expected 1 to 64 letters, digits, hyphens or underscores", name)
	}
	return nil
}

// Webhook is an HTTP endpoint that receives events.
type Webhook struct {
	URL string `json:"url"`
	// Token, unless it is empty, is sent as a bearer token.
	Token string `json:"token,omitempty"`
	// CACertificate, unless it is empty, has the PEM certificates that replace the system's.
	CACertificate string `json:"ca_certificate,omitempty"`
	BatchSize     int    `json:"batch_size"`
}

// Validate returns an error that contains neither the URL nor the token.
func (w *Webhook) Validate() error {
	parsed, err := url.Parse(w.URL)
	switch {
	case err != nil || len(w.URL) > maxURLBytes || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "":
		return fmt.Errorf("expected an http or https URL with a host, of at most %d bytes", maxURLBytes)
	case parsed.User != nil:
		return errors.New("the URL contains a user name; use a token instead")
	case len(w.Token) > maxTokenBytes || !httpguts.ValidHeaderFieldValue(w.Token):
		return fmt.Errorf("expected a token of at most %d bytes without control characters", maxTokenBytes)
	case parsed.Scheme == "http" && w.CACertificate != "":
		return errors.New("a CA certificate needs an https URL")
	case parsed.Scheme == "http" && w.Token != "" && !isLoopback(parsed.Hostname()):
		return errors.New("a token needs an https URL, unless the host is a loopback address")
	case w.BatchSize < 1 || w.BatchSize > MaxBatchSize:
		return fmt.Errorf("the batch size is %d, expected 1 to %d", w.BatchSize, MaxBatchSize)
	}
	_, err = w.ParseRoots()
	return err
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

// ParseRoots returns nil for the system's certificates.
func (w *Webhook) ParseRoots() (*x509.CertPool, error) {
	if w.CACertificate == "" {
		return nil, nil
	}
	roots := x509.NewCertPool()
	if len(w.CACertificate) > maxCertificateBytes || !roots.AppendCertsFromPEM([]byte(w.CACertificate)) {
		return nil, fmt.Errorf("expected CA certificates in PEM format, of at most %d bytes", maxCertificateBytes)
	}
	return roots, nil
}
