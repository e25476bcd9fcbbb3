package s3header

import (
	"fmt"
	"net/http"
	"strings"

	"skerry/internal/api/apierror"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

// The headers that describe a checksum.
const (
	ChecksumHeaderPrefix    = "X-Amz-Checksum-"
	ChecksumAlgorithmHeader = ChecksumHeaderPrefix + "Algorithm"
	ChecksumTypeHeader      = ChecksumHeaderPrefix + "Type"
	ChecksumModeHeader      = ChecksumHeaderPrefix + "Mode"
	SDKAlgorithmHeader      = "X-Amz-Sdk-Checksum-Algorithm"
)

// ParseAlgorithm refuses an unknown checksum algorithm as unsupported.
func ParseAlgorithm(name string) (codec.ChecksumAlgorithm, error) {
	algorithm, err := codec.ParseChecksumAlgorithm(name)
	if err != nil {
		return algorithm, apierror.NewUnsupported("checksum algorithm %q", name)
	}
	return algorithm, nil
}

// ListChecksumHeaders returns the canonical header name of each algorithm's value.
func ListChecksumHeaders() (names []string) {
	for algorithm := codec.ChecksumNone + 1; algorithm <= codec.LastChecksumAlgorithm; algorithm++ {
		names = append(names, http.CanonicalHeaderKey(ChecksumHeaderPrefix+algorithm.String()))
	}
	return names
}

// AssignChecksum parses text into target, which must not hold a checksum yet.
func AssignChecksum(target *codec.Checksum, algorithmName, text string) error {
	if target.Algorithm != codec.ChecksumNone || algorithmName == "" {
		return fmt.Errorf("%w: expected a single checksum with an algorithm name", s3error.ErrInvalidRequest)
	}
	algorithm, err := ParseAlgorithm(algorithmName)
	if err == nil {
		*target, err = codec.ParseChecksum(algorithm, text)
	}
	return err
}

// ParseChecksumHeader returns the zero Checksum if header has none.
func ParseChecksumHeader(header http.Header) (checksum codec.Checksum, err error) {
	for name, values := range header {
		algorithmName, found := strings.CutPrefix(name, ChecksumHeaderPrefix)
		if !found || name == ChecksumAlgorithmHeader || name == ChecksumTypeHeader || name == ChecksumModeHeader {
			continue
		}
		if err := AssignChecksum(&checksum, algorithmName, values[0]); err != nil {
			return checksum, err
		}
	}
	return checksum, nil
}
