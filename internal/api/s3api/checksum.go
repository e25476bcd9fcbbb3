package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"

	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

const (
	checksumHeaderPrefix    = "X-Amz-Checksum-"
	checksumAlgorithmHeader = checksumHeaderPrefix + "Algorithm"
	checksumTypeHeader      = checksumHeaderPrefix + "Type"
	checksumModeHeader      = checksumHeaderPrefix + "Mode"
	sdkAlgorithmHeader      = "X-Amz-Sdk-Checksum-Algorithm"
	checksumElementPrefix   = "Checksum"
)

func parseAlgorithm(name string) (codec.ChecksumAlgorithm, error) {
	algorithm, err := codec.ParseChecksumAlgorithm(name)
	if err != nil {
		return algorithm, newUnsupportedError("checksum algorithm %q", name)
	}
	return algorithm, nil
}

// listChecksumHeaders returns the canonical header name of each algorithm's value.
func listChecksumHeaders() (names []string) {
	for algorithm := codec.ChecksumNone + 1; algorithm <= codec.LastChecksumAlgorithm; algorithm++ {
		names = append(names, http.CanonicalHeaderKey(checksumHeaderPrefix+algorithm.String()))
	}
	return names
}

// parseDeclaredAlgorithm reads the two headers that can name the checksum algorithm.
func (r *request) parseDeclaredAlgorithm() (codec.ChecksumAlgorithm, error) {
	name := r.header.Get(checksumAlgorithmHeader)
	sdkName := r.header.Get(sdkAlgorithmHeader)
	if name != "" && sdkName != "" && !strings.EqualFold(name, sdkName) {
		return codec.ChecksumNone, fmt.Errorf("%w: declared both checksum algorithms %q and %q", s3error.ErrInvalidRequest, name, sdkName)
	}
	return parseAlgorithm(cmp.Or(name, sdkName))
}

// assignChecksum parses text into target, which must not hold a checksum yet.
func assignChecksum(target *codec.Checksum, algorithmName, text string) error {
	if target.Algorithm != codec.ChecksumNone || algorithmName == "" {
		return fmt.Errorf("%w: expected a single checksum with an algorithm name", s3error.ErrInvalidRequest)
	}
	algorithm, err := parseAlgorithm(algorithmName)
	if err == nil {
		*target, err = codec.ParseChecksum(algorithm, text)
	}
	return err
}

// parseChecksumHeader returns the zero Checksum if header has none.
func parseChecksumHeader(header http.Header) (checksum codec.Checksum, err error) {
	for name, values := range header {
		algorithmName, found := strings.CutPrefix(name, checksumHeaderPrefix)
		if !found || name == checksumAlgorithmHeader || name == checksumTypeHeader || name == checksumModeHeader {
			continue
		}
		if err := assignChecksum(&checksum, algorithmName, values[0]); err != nil {
			return checksum, err
		}
	}
	return checksum, nil
}

func (r *request) parseChecksumType() (codec.ChecksumType, error) {
	switch checksumType := codec.ChecksumType(strings.ToUpper(r.header.Get(checksumTypeHeader))); checksumType {
	case "", codec.ChecksumComposite, codec.ChecksumFullObject:
		return checksumType, nil
	default:
		return "", fmt.Errorf("%w: x-amz-checksum-type %q", s3error.ErrInvalidRequest, checksumType)
	}
}

// attachChecksum sets the checksum algorithm of body and the source of its expected value.
func (r *request) attachChecksum(body *object.Body, trailer http.Header) error {
	declared, err := r.parseDeclaredAlgorithm()
	if err != nil {
		return err
	}
	expected, err := parseChecksumHeader(r.header)
	if err != nil {
		return err
	}
	trailerName := http.CanonicalHeaderKey(r.header.Get(trailerHeader))
	switch {
	case trailerName == "" && expected.Algorithm == codec.ChecksumNone:
		body.Algorithm = declared
	case trailerName == "":
		body.Algorithm = expected.Algorithm
		body.GetExpectedChecksum = func() ([]byte, error) { return expected.Value, nil }
	case trailer == nil || expected.Algorithm != codec.ChecksumNone:
		return fmt.Errorf("%w: x-amz-trailer requires a payload encoding with a trailer and no checksum header", s3error.ErrInvalidRequest)
	case !checksumInputs.headers[trailerName]:
		return newUnsupportedError("x-amz-trailer %q", trailerName)
	default:
		algorithmName := strings.TrimPrefix(trailerName, checksumHeaderPrefix)
		if body.Algorithm, err = parseAlgorithm(algorithmName); err != nil {
			return err
		}
		body.GetExpectedChecksum = func() ([]byte, error) { return parseTrailerChecksum(trailer, trailerName) }
	}
	if declared != codec.ChecksumNone && declared != body.Algorithm {
		return fmt.Errorf("%w: declared checksum algorithm %s, but sent %s", s3error.ErrInvalidRequest, declared, body.Algorithm)
	}
	return nil
}

func parseTrailerChecksum(trailer http.Header, name string) ([]byte, error) {
	if trailer[name] == nil {
		return nil, newError(http.StatusBadRequest, "MalformedTrailerError", "the declared trailer %q is missing", name)
	}
	checksum, err := parseChecksumHeader(trailer)
	return checksum.Value, err
}

func (r *request) setChecksumHeaders(checksum codec.Checksum, checksumType codec.ChecksumType) {
	if checksum.Algorithm != codec.ChecksumNone {
		r.setHeader(strings.ToLower(checksumHeaderPrefix+checksum.Algorithm.String()), checksum.String())
		r.setHeader(checksumTypeHeader, string(checksumType))
	}
}

// newChecksumElement returns an element such as ChecksumCRC32, or nil for the zero Checksum.
func newChecksumElement(checksum codec.Checksum) *textElement {
	if checksum.Algorithm == codec.ChecksumNone {
		return nil
	}
	return &textElement{xml.Name{Local: checksumElementPrefix + checksum.Algorithm.String()}, checksum.String()}
}

// parseChecksumElements ignores the elements that are not checksums.
func parseChecksumElements(elements []textElement) (checksum codec.Checksum, err error) {
	for _, element := range elements {
		algorithmName, found := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix)
		if found && element.Text != "" && err == nil {
			err = assignChecksum(&checksum, algorithmName, element.Text)
		}
	}
	return checksum, err
}
