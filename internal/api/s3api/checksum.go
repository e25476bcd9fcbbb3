package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"

	"skerry/internal/object"
)

const (
	checksumHeaderPrefix    = "X-Amz-Checksum-"
	checksumAlgorithmHeader = checksumHeaderPrefix + "Algorithm"
	checksumTypeHeader      = checksumHeaderPrefix + "Type"
	checksumModeHeader      = checksumHeaderPrefix + "Mode"
	sdkAlgorithmHeader      = "X-Amz-Sdk-Checksum-Algorithm"
	checksumElementPrefix   = "Checksum"
)

func parseAlgorithm(name string) (object.ChecksumAlgorithm, error) {
	algorithm, err := object.ParseChecksumAlgorithm(name)
	if err != nil {
		return algorithm, newUnsupportedError("checksum algorithm %q", name)
	}
	return algorithm, nil
}

// listChecksumHeaders returns the canonical header name of each algorithm's value.
func listChecksumHeaders() (names []string) {
	for algorithm := object.ChecksumNone + 1; algorithm <= object.LastChecksumAlgorithm; algorithm++ {
		names = append(names, http.CanonicalHeaderKey(checksumHeaderPrefix+algorithm.String()))
	}
	return names
}

// parseDeclaredAlgorithm reads the two headers that can name the checksum algorithm.
func (r *request) parseDeclaredAlgorithm() (object.ChecksumAlgorithm, error) {
	name := r.header.Get(checksumAlgorithmHeader)
	sdkName := r.header.Get(sdkAlgorithmHeader)
	if name != "" && sdkName != "" && !strings.EqualFold(name, sdkName) {
		return object.ChecksumNone, fmt.Errorf("%w: declared both checksum algorithms %q and %q", object.ErrInvalidRequest, name, sdkName)
	}
	return parseAlgorithm(cmp.Or(name, sdkName))
}

// assignChecksum parses text into target, which must not hold a checksum yet.
func assignChecksum(target *object.Checksum, algorithmName, text string) error {
	if target.Algorithm != object.ChecksumNone || algorithmName == "" {
		return fmt.Errorf("%w: expected a single checksum with an algorithm name", object.ErrInvalidRequest)
	}
	algorithm, err := parseAlgorithm(algorithmName)
	if err == nil {
		*target, err = object.ParseChecksum(algorithm, text)
	}
	return err
}

// parseChecksumHeader returns the zero Checksum if header has none.
func parseChecksumHeader(header http.Header) (checksum object.Checksum, err error) {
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

func (r *request) parseChecksumType() (object.ChecksumType, error) {
	switch checksumType := object.ChecksumType(strings.ToUpper(r.header.Get(checksumTypeHeader))); checksumType {
	case "", object.ChecksumComposite, object.ChecksumFullObject:
		return checksumType, nil
	default:
		return "", fmt.Errorf("%w: x-amz-checksum-type %q", object.ErrInvalidRequest, checksumType)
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
	case trailerName == "" && expected.Algorithm == object.ChecksumNone:
		body.Algorithm = declared
	case trailerName == "":
		body.Algorithm = expected.Algorithm
		body.GetExpectedChecksum = func() ([]byte, error) { return expected.Value, nil }
	case trailer == nil || expected.Algorithm != object.ChecksumNone:
		return fmt.Errorf("%w: x-amz-trailer requires a payload encoding with a trailer and no checksum header", object.ErrInvalidRequest)
	case !checksumInputs.headers[trailerName]:
		return newUnsupportedError("x-amz-trailer %q", trailerName)
	default:
		algorithmName := strings.TrimPrefix(trailerName, checksumHeaderPrefix)
		if body.Algorithm, err = parseAlgorithm(algorithmName); err != nil {
			return err
		}
		body.GetExpectedChecksum = func() ([]byte, error) { return parseTrailerChecksum(trailer, trailerName) }
	}
	if declared != object.ChecksumNone && declared != body.Algorithm {
		return fmt.Errorf("%w: declared checksum algorithm %s, but sent %s", object.ErrInvalidRequest, declared, body.Algorithm)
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

func (r *request) setChecksumHeaders(checksum object.Checksum, checksumType object.ChecksumType) {
	if checksum.Algorithm != object.ChecksumNone {
		r.setHeader(strings.ToLower(checksumHeaderPrefix+checksum.Algorithm.String()), checksum.String())
		r.setHeader(checksumTypeHeader, string(checksumType))
	}
}

// newChecksumElement returns an element such as ChecksumCRC32, or nil for the zero Checksum.
func newChecksumElement(checksum object.Checksum) *textElement {
	if checksum.Algorithm == object.ChecksumNone {
		return nil
	}
	return &textElement{xml.Name{Local: checksumElementPrefix + checksum.Algorithm.String()}, checksum.String()}
}

// parseChecksumElements ignores the elements that are not checksums.
func parseChecksumElements(elements []textElement) (checksum object.Checksum, err error) {
	for _, element := range elements {
		algorithmName, found := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix)
		if found && element.Text != "" && err == nil {
			err = assignChecksum(&checksum, algorithmName, element.Text)
		}
	}
	return checksum, err
}
