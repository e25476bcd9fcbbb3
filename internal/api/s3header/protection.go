package s3header

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"skerry/internal/kv/protocol"
	"skerry/internal/object/s3error"
)

// The headers of a version's object lock.
const (
	RetentionModeHeader = "X-Amz-Object-Lock-Mode"
	RetainUntilHeader   = "X-Amz-Object-Lock-Retain-Until-Date"
	LegalHoldHeader     = "X-Amz-Object-Lock-Legal-Hold"
	BypassHeader        = "X-Amz-Bypass-Governance-Retention"
)

// ParseProtection returns the object lock that an upload or a copy asks for.
func ParseProtection(header http.Header) (protection protocol.Protection, err error) {
	protection.Retention, err = ParseRetention(header.Get(RetentionModeHeader), header.Get(RetainUntilHeader))
	if status := header.Get(LegalHoldHeader); err == nil && status != "" {
		protection.LegalHold, err = ParseLegalHold(status)
	}
	if err != nil {
		return protection, fmt.Errorf("%w: %v", s3error.ErrInvalidArgument, err)
	}
	return protection, nil
}

// ParseRetention returns the zero value if both arguments are empty. It keeps the milliseconds of date.
func ParseRetention(mode, date string) (retention protocol.Retention, err error) {
	if mode == "" && date == "" {
		return retention, nil
	}
	if retention.Mode, err = ParseRetentionMode(mode); err != nil {
		return retention, err
	}
	until, err := time.Parse(time.RFC3339, date)
	if err != nil || until.UTC().Year() > 9999 {
		return retention, fmt.Errorf("the retain-until date is %.40q, expected one such as 2030-01-31T00:00:00Z", date)
	}
	return protocol.NewRetention(retention.Mode, until.Truncate(time.Millisecond)), nil
}

// ParseRetentionMode is the inverse of FormatRetentionMode, and refuses the empty text.
func ParseRetentionMode(text string) (protocol.RetentionMode, error) {
	for _, mode := range [...]protocol.RetentionMode{protocol.Governance, protocol.Compliance} {
		if text == FormatRetentionMode(mode) {
			return mode, nil
		}
	}
	return protocol.NoRetention, fmt.Errorf("the retention mode is %.40q, expected GOVERNANCE or COMPLIANCE", text)
}

// FormatRetentionMode returns "" for protocol.NoRetention.
func FormatRetentionMode(mode protocol.RetentionMode) string {
	return [...]string{protocol.Governance: "GOVERNANCE", protocol.Compliance: "COMPLIANCE"}[mode]
}

// ParseLegalHold is the inverse of FormatLegalHold, and refuses the empty text.
func ParseLegalHold(status string) (protocol.LegalHold, error) {
	for _, hold := range [...]protocol.LegalHold{protocol.LegalHoldOn, protocol.LegalHoldOff} {
		if status == FormatLegalHold(hold) {
			return hold, nil
		}
	}
	return protocol.NoLegalHold, fmt.Errorf("the legal hold status is %.40q, expected ON or OFF", status)
}

// FormatLegalHold returns "" for protocol.NoLegalHold.
func FormatLegalHold(hold protocol.LegalHold) string {
	return [...]string{protocol.LegalHoldOn: "ON", protocol.LegalHoldOff: "OFF"}[hold]
}

// ParseBoolean parses the header name, which is false by default.
func ParseBoolean(header http.Header, name string) (bool, error) {
	switch text := header.Get(name); strings.ToLower(text) {
	case "true":
		return true, nil
	case "", "false":
		return false, nil
	default:
		return false, fmt.Errorf("%w: %s is %.40q, expected true or false", s3error.ErrInvalidArgument, strings.ToLower(name), text)
	}
}
