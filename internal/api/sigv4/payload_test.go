package sigv4

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Seed signatures of the chunked upload examples in the Amazon S3 API reference.
const (
	exampleSeed        = "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9"
	exampleTrailerSeed = "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e"
)

func decodePayload(payloadHash, seed, body string) (string, http.Header, error) {
	authorization := Authorization{
		payloadHash: payloadHash,
		timestamp:   "20130524T000000Z",
		key:         deriveKey(keyID{exampleSecretKey, "20130524/us-east-1" + s3ScopeSuffix}),
	}
	copy(authorization.seed[:], seed)
	trailer := http.Header{}
	reader, err := authorization.OpenPayload(iotest.DataErrReader(strings.NewReader(body)), trailer)
	if err != nil {
		return "", nil, err
	}
	decoded, err := io.ReadAll(reader)
	return string(decoded), trailer, err
}

func encodeExampleChunks(signatures ...string) string {
	return "10000;chunk-signature=" + signatures[0] + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
		"400;chunk-signature=" + signatures[1] + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
		"0;chunk-signature=" + signatures[2] + "\r\n"
}

func TestSignedChunks(t *testing.T) {
	body := encodeExampleChunks(
		"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
		"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
		"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9") + "\r\n"
	decoded, _, err := decodePayload(streamingSigned, exampleSeed, body)
	require.NoError(t, err)
	assert.Equal(t, strings.Repeat("a", 66560), decoded)

	_, _, err = decodePayload(streamingSigned, exampleSeed, strings.Replace(body, "aaaa", "aaab", 1))
	assert.ErrorIs(t, err, ErrSignatureMismatch)
	_, _, err = decodePayload(streamingSigned, exampleSeed, body[:strings.Index(body, "400;")])
	assert.ErrorIs(t, err, ErrMalformedChunk)
	_, _, err = decodePayload(streamingSigned, exampleSeed, body+"x-amz-checksum-crc32:AAAAAA==\r\n")
	assert.ErrorIs(t, err, ErrMalformedChunk)
}

func TestSignedTrailer(t *testing.T) {
	chunks := encodeExampleChunks(
		"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
		"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
		"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992")
	const signatureLine = "x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"
	for trailer, expected := range map[string]error{
		"x-amz-checksum-crc32c:sOO8/Q==\r\n" + signatureLine:   nil,
		"x-amz-checksum-crc32c:sOO8/Q==\n\r\n" + signatureLine: nil,
		"x-amz-checksum-crc32c:AAAAAA==\r\n" + signatureLine:   ErrSignatureMismatch,
		"x-amz-checksum-crc32c:sOO8/Q==\r\n\r\n":               ErrSignatureMismatch,
	} {
		_, _, err := decodePayload(streamingSignedTrailer, exampleTrailerSeed, chunks+trailer)
		assert.ErrorIs(t, err, expected, trailer)
	}
}

func TestUnsignedTrailer(t *testing.T) {
	decoded, trailer, err := decodePayload(streamingUnsignedTrailer, "", "3\r\nabc\r\n2\r\nde\r\n0\r\nx-amz-checksum-crc32:hYfYZQ==\r\n\r\n")
	require.NoError(t, err)
	assert.Equal(t, "abcde", decoded)
	assert.Equal(t, http.Header{"X-Amz-Checksum-Crc32": {"hYfYZQ=="}}, trailer)

	for _, body := range []string{
		"", "3\r\nab", "3\r\nabc", "3\r\nabc\r\n", "3\r\nabcd\r\n0\r\n\r\n", "-1\r\n", "ffffffffffffffff\r\n",
		strings.Repeat("0", 1000), "0\r\nno colon\r\n", "0\r\n" + strings.Repeat("a:b\r\n", 100),
	} {
		_, _, err := decodePayload(streamingUnsignedTrailer, "", body)
		assert.ErrorIs(t, err, ErrMalformedChunk, "body=%q", body)
	}
}

func TestPayloadHash(t *testing.T) {
	for payloadHash, expected := range map[string]error{
		HashPayload([]byte("body")):                nil,
		UnsignedPayload:                            nil,
		EmptyPayloadHash:                           ErrHashMismatch,
		"STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD": ErrInvalidHash,
	} {
		_, _, err := decodePayload(payloadHash, "", "body")
		assert.ErrorIs(t, err, expected, payloadHash)
	}
}

func FuzzChunkReader(f *testing.F) {
	f.Add("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n")
	f.Add("1;chunk-signature=" + exampleSeed + "\r\na\r\n0;chunk-signature=\r\n\r\n")
	f.Fuzz(func(t *testing.T, body string) {
		decoded, trailer, _ := decodePayload(streamingUnsignedTrailer, "", body)
		assert.LessOrEqual(t, len(decoded), len(body))
		assert.LessOrEqual(t, len(trailer), maxTrailerLines)
		for _, payloadHash := range []string{streamingSigned, streamingSignedTrailer} {
			_, _, err := decodePayload(payloadHash, exampleSeed, body)
			assert.Error(t, err, "a body without valid signatures was accepted")
		}
	})
}
