// Package bench generates load against S3 endpoints, verifies every answer for
// content and staleness, and reports latency percentiles.
package bench

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"skerry/internal/base/parse"
	"skerry/internal/cli/bench/seeded"
)

// Phase selects whether Run writes the data set, runs the workload, or both.
type Phase string

// The values of Options.Phase.
const (
	PhaseAll  Phase = "all"
	PhaseLoad Phase = "load"
	PhaseRun  Phase = "run"
)

const (
	maxKeyCount   = 100_000_000 // Key names have eight digits.
	maxObjectSize = 1 << 40
	maxPartCount  = 10_000
)

// namePattern admits only names that need no escaping in a URL or in XML.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// seededWorkloads accept Options.Seeded.
var seededWorkloads = []string{"pipeline", "get", "get-popular", "head", "list"}

// Options configures Run. KeyCount, Sizes and ClientCount take the workload's
// default when they are zero.
type Options struct {
	Endpoints    []string
	TLS          *tls.Config
	AccessKey    string
	SecretKey    string
	SessionToken string
	Region       string
	Bucket       string
	Prefix       string
	SignPayload  bool
	// EnablesVersioning makes PhaseLoad enable the bucket's versioning.
	EnablesVersioning bool

	Workload string
	Phase    Phase
	Seed     uint64
	KeyCount int
	Sizes    SizeRange
	// Seeded, unless its Count is 0, replaces the objects and files that PhaseLoad would write. The cluster must already hold it.
	Seeded seeded.Set
	// ZipfExponent, unless it is 0, replaces that of the popularity of the indexes.
	ZipfExponent float64
	// ManifestCount, FileCount and FileSize apply to the pipeline workload.
	ManifestCount int
	FileCount     int
	FileSize      Size
	PartSize      Size
	// PartConcurrency is the number of parts that an upload sends at once. 0 means 1.
	PartConcurrency int
	RangeSize       Size
	// AuditKeyCount limits the created keys that are read back after the run.
	AuditKeyCount int

	// Rate is the operations per second of all processes together, in an open
	// loop. Zero selects a closed loop of ClientCount clients.
	Rate          float64
	ClientCount   int
	MaxInFlight   int
	MaxOperations int64
	WarmUp        time.Duration
	Duration      time.Duration
	AttemptCount  int
	Timeout       time.Duration

	ProcessIndex int
	ProcessCount int
	// StartTime is when the warm-up begins; the zero value means at once.
	StartTime time.Time

	Windows []Interval
	// LocateSet, if not nil, enables statistics per erasure set.
	LocateSet func(bucket, key string) int
	// OnlySet, if not nil, makes PhaseLoad skip the keys of other sets. It requires LocateSet.
	OnlySet *int
	// Trace, if not nil, receives a line for each operation. It needs no lock, and its errors are ignored.
	Trace io.Writer
	// ServerPIDs lists local processes whose CPU time is reported.
	ServerPIDs []int

	// dial replaces TCP in tests that run in virtual time.
	dial dialFunc
}

// Interval is a named range of offsets from the end of the warm-up.
type Interval struct {
	Name         string
	StartSeconds float64
	EndSeconds   float64
}

// UnmarshalText parses NAME=START-END, such as fault=30s-60s.
func (i *Interval) UnmarshalText(text []byte) error {
	name, bounds, _ := strings.Cut(string(text), "=")
	startText, endText, _ := strings.Cut(bounds, "-")
	start, startErr := time.ParseDuration(startText)
	end, endErr := time.ParseDuration(endText)
	if !namePattern.MatchString(name) || startErr != nil || endErr != nil || start >= end {
		return fmt.Errorf("window %q: expected NAME=START-END with START < END, such as fault=30s-60s", text)
	}
	*i = Interval{Name: name, StartSeconds: start.Seconds(), EndSeconds: end.Seconds()}
	return nil
}

// Size is a number of bytes.
type Size int64

// UnmarshalText parses a size such as 512, 4KiB or 1GB.
func (s *Size) UnmarshalText(text []byte) error {
	size, err := parse.Size(string(text))
	if err != nil {
		return err
	}
	if size > maxObjectSize {
		return fmt.Errorf("size %q: expected a byte count up to 1TiB, such as 4KiB", text)
	}
	*s = Size(size)
	return nil
}

// SizeRange is an inclusive range of log-uniformly distributed sizes.
type SizeRange struct {
	min, max Size
	isSet    bool
}

// NewSizeRange returns the range from minSize to maxSize.
func NewSizeRange(minSize, maxSize Size) SizeRange {
	return SizeRange{min: minSize, max: maxSize, isSet: true}
}

// UnmarshalText parses SIZE or MIN-MAX, such as 1KiB-64KiB.
func (r *SizeRange) UnmarshalText(text []byte) error {
	minText, maxText, isRange := strings.Cut(string(text), "-")
	if err := r.min.UnmarshalText([]byte(minText)); err != nil {
		return err
	}
	r.max, r.isSet = r.min, true
	if isRange {
		return r.max.UnmarshalText([]byte(maxText))
	}
	return nil
}

func (o *Options) applyDefaults(w *workload) {
	o.KeyCount = cmp.Or(o.KeyCount, w.keyCount)
	o.Sizes = cmp.Or(o.Sizes, w.sizes)
	o.ClientCount = cmp.Or(o.ClientCount, w.clientCount)
	if w.isFinite || o.MaxOperations > 0 {
		o.WarmUp = 0 // A warm-up could consume all the operations.
	}
}

// limitConnections lowers MaxInFlight so that the connections in use, and as
// many idle ones, fit RLIMIT_NOFILE.
func (o *Options) limitConnections(progress io.Writer) error {
	const reservedDescriptorCount = 64
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	maxCount := max(1, (int(min(limit.Cur, math.MaxInt32))-len(o.Endpoints)-reservedDescriptorCount)/2)
	if o.Rate == 0 && o.ClientCount > maxCount {
		return fmt.Errorf("clients=%d exceeds the %d that RLIMIT_NOFILE=%d allows", o.ClientCount, maxCount, limit.Cur)
	}
	if o.MaxInFlight > maxCount {
		fmt.Fprintf(progress, "lowered max-in-flight to %d for RLIMIT_NOFILE=%d\n", maxCount, limit.Cur)
		o.MaxInFlight = maxCount
	}
	return nil
}

func (o *Options) validate(w *workload) error {
	var problems []error
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(len(o.Endpoints) > 0, "no endpoint: pass --endpoint or --config")
	require(o.AccessKey != "" && o.SecretKey != "", "no credentials: set SKERRY_ACCESS_KEY and SKERRY_SECRET_KEY, or pass --config")
	require(namePattern.MatchString(o.Bucket), "bucket=%q must match %s", o.Bucket, namePattern)
	require(namePattern.MatchString(o.Prefix), "prefix=%q must match %s", o.Prefix, namePattern)
	require(namePattern.MatchString(o.Region), "region=%q must match %s", o.Region, namePattern)
	for name, count := range map[string]int{
		"keys": o.KeyCount, "manifests": o.ManifestCount, "files": o.FileCount,
		"clients": o.ClientCount, "max-in-flight": o.MaxInFlight, "attempts": o.AttemptCount,
	} {
		require(count >= 1 && count <= maxKeyCount, "%s=%d must be from 1 to %d", name, count, maxKeyCount)
	}
	require(o.Sizes.min <= o.Sizes.max, "size minimum=%d exceeds maximum=%d", o.Sizes.min, o.Sizes.max)
	require(w.dataSet != manifestsOnly || o.Sizes.min >= stampSize,
		"size=%d is below the %d bytes that identify a version in workload %s", o.Sizes.min, stampSize, w.name)
	require(o.OnlySet == nil || o.Phase == PhaseLoad, "only-disk needs phase=load, because a run needs all keys")
	require(w.dataSet != filesOnly || o.Sizes.min > 0, "size must be positive in workload %s", w.name)
	require(o.FileSize > 0 && o.RangeSize > 0, "file-size=%d and range-size=%d must be positive", o.FileSize, o.RangeSize)
	require(o.PartSize*maxPartCount >= max(o.Sizes.max, o.FileSize, 1), "part-size=%d needs more than %d parts", o.PartSize, maxPartCount)
	require(o.Rate == 0 || o.Rate >= 0.001 && o.Rate <= 1e8, "rate=%v must be 0, or from 0.001 to 1e8", o.Rate)
	require(o.MaxOperations >= 0 && o.AuditKeyCount >= 0 && o.WarmUp >= 0,
		"max-operations=%d, audit-keys=%d and warm-up=%v must not be negative", o.MaxOperations, o.AuditKeyCount, o.WarmUp)
	require(o.Duration > 0 && o.Timeout > 0, "duration=%v and timeout=%v must be positive", o.Duration, o.Timeout)
	require(o.ProcessIndex >= 0 && o.ProcessIndex < o.ProcessCount,
		"process-index=%d must be at least 0 and below process-count=%d", o.ProcessIndex, o.ProcessCount)
	require(o.ProcessCount <= 1 || o.Phase == PhaseLoad || o.Phase == PhaseRun && !o.StartTime.IsZero(),
		"process-count=%d needs --phase load, or --phase run with --start-at", o.ProcessCount)
	require(o.ZipfExponent >= 0 && o.ZipfExponent <= 4 && o.ZipfExponent != 1, "zipf-exponent=%v must be between 0 and 4, and not 1", o.ZipfExponent)
	if o.Seeded.Count != 0 {
		problems = append(problems, o.Seeded.Validate())
		require(slices.Contains(seededWorkloads, w.name), "workload %s cannot use seeded objects: expected one of %s", w.name, strings.Join(seededWorkloads, ", "))
	}
	for _, window := range o.Windows {
		require(window.EndSeconds <= o.Duration.Seconds(), "window %s ends after duration=%v", window.Name, o.Duration)
	}
	return errors.Join(problems...)
}
