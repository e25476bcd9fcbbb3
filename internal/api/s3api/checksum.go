package s3api

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/object/s3error"
)

const checksumElementPrefix = "Checksum"

// parseDeclaredAlgorithm reads the two headers that can name the checksum algorithm.
func (a *arguments) parseDeclaredAlgorithm() (codec.ChecksumAlgorithm, error) {
	name := a.header.Get(s3header.ChecksumAlgorithmHeader)
	sdkName := a.header.Get(s3header.SDKAlgorithmHeader)
	if name != "" && sdkName != "" && !strings.EqualFold(name, sdkName) {
		return codec.ChecksumNone, fmt.Errorf("%w: declared both checksum algorithms %q and %q", s3error.ErrInvalidRequest, name, sdkName)
	}
	return s3header.ParseAlgorithm(cmp.Or(name, sdkName))
}

func (a *arguments) parseChecksumType() (codec.ChecksumType, error) {
	switch checksumType := codec.ChecksumType(strings.ToUpper(a.header.Get(s3header.ChecksumTypeHeader))); checksumType {
	case "", codec.ChecksumComposite, codec.ChecksumFullObject:
		return checksumType, nil
	default:
		return "", fmt.Errorf("%w: x-amz-checksum-type %q", s3error.ErrInvalidRequest, checksumType)
	}
}

// attachChecksum sets the checksum algorithm of body and the source of its expected value.
func (a *arguments) attachChecksum(body *object.Body, trailer http.Header) error {
	declared, err := a.parseDeclaredAlgorithm()
	if err != nil {
		return err
	}
	expected, err := s3header.ParseChecksumHeader(a.header)
	if err != nil {
		return err
	}
	trailerName := http.CanonicalHeaderKey(a.header.Get(trailerHeader))
	switch {
	case trailerName == "" && expected.Algorithm == codec.ChecksumNone:
		body.Algorithm = declared
	case trailerName == "":
		body.Algorithm = expected.Algorithm
		body.GetExpectedChecksum = func() ([]byte, error) { return expected.Value, nil }
	case trailer == nil || expected.Algorithm != codec.ChecksumNone:
		return fmt.Errorf("%w: x-amz-trailer requires a payload encoding with a trailer and no checksum header", s3error.ErrInvalidRequest)
	case !checksumInputs.headers[trailerName]:
		return apierror.NewUnsupported("x-amz-trailer %q", trailerName)
	default:
		algorithmName := strings.TrimPrefix(trailerName, s3header.ChecksumHeaderPrefix)
		if body.Algorithm, err = s3header.ParseAlgorithm(algorithmName); err != nil {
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
		return nil, apierror.New(http.StatusBadRequest, "MalformedTrailerError", "the declared trailer %q is missing", name)
	}
	checksum, err := s3header.ParseChecksumHeader(trailer)
	return checksum.Value, err
}

func (w *response) setChecksumHeaders(checksum codec.Checksum, checksumType codec.ChecksumType) {
	if checksum.Algorithm != codec.ChecksumNone {
		w.setHeader(strings.ToLower(s3header.ChecksumHeaderPrefix+checksum.Algorithm.String()), checksum.String())
		w.setHeader(s3header.ChecksumTypeHeader, string(checksumType))
	}
}

// newChecksumElement returns an element such as ChecksumCRC32, or nil for the zero Checksum.
func newChecksumElement(checksum codec.Checksum) *s3xml.TextElement {
	if checksum.Algorithm == codec.ChecksumNone {
		return nil
	}
	return &s3xml.TextElement{XMLName: xml.Name{Local: checksumElementPrefix + checksum.Algorithm.String()}, Text: checksum.String()}
}

// parseChecksumElements ignores the elements that are not checksums.
func parseChecksumElements(elements []s3xml.TextElement) (checksum codec.Checksum, err error) {
	for _, element := range elements {
		algorithmName, found := strings.CutPrefix(element.XMLName.Local, checksumElementPrefix)
		if found && element.Text != "" && err == nil {
			err = s3header.AssignChecksum(&checksum, algorithmName, element.Text)
		}
	}
	return checksum, err
}
