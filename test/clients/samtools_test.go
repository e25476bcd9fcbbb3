package clients_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

const (
	// alignmentCount gives a BAM file of about 13 MiB, which samtools uploads in three parts.
	alignmentCount   = 80000
	alignmentSpacing = 100
	readLength       = 150
	referenceLength  = alignmentCount*alignmentSpacing + readLength
)

func generateSAM() []byte {
	var sam bytes.Buffer
	fmt.Fprintf(&sam, "@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:%d\n", referenceLength)
	entropy := generateData(alignmentCount * readLength)
	var bases, qualities [readLength]byte
	for i := range alignmentCount {
		for j, value := range entropy[i*readLength:][:readLength] {
			bases[j], qualities[j] = "ACGT"[value%4], '!'+value/4
		}
		fmt.Fprintf(&sam, "read%d\t0\tchr1\t%d\t60\t%dM\t*\t0\t0\t%s\t%s\n", i, 1+i*alignmentSpacing, readLength, bases, qualities)
	}
	return sam.Bytes()
}

func (s *session) getBAMURL() string {
	if s.usesHTTPS() {
		return "s3://" + s.bucket + "/sample.bam"
	}
	return "s3+http://" + s.bucket + "/sample.bam"
}

// writeBAM creates local.bam and the object sample.bam, each with its index.
func (s *session) writeBAM() {
	s.requireClient("samtools", "--version")
	s.writeFile("reads.sam", generateSAM())
	writeIndexedBAM := func(target string) {
		s.runClient("samtools", "view", "--bam", "--no-PG", "-o", target, "reads.sam")
		s.runClient("samtools", "index", target)
	}
	writeIndexedBAM("local.bam")
	if !s.usesHTTPS() {
		writeIndexedBAM(s.getBAMURL())
		return
	}
	// htslib 1.16 ignores CURL_CA_BUNDLE when it writes, so it cannot trust the test certificate.
	for _, extension := range []string{".bam", ".bam.bai"} {
		data, err := os.ReadFile(filepath.Join(s.directory, "local"+extension))
		require.NoError(s.t, err)
		s.putObject("sample"+extension, data, "")
	}
}

// compareRegion queries one region of both files. It is safe for concurrent use.
func (s *session) compareRegion(queryIndex int) error {
	start := 1 + queryIndex*2654435%(referenceLength-readLength)
	region := fmt.Sprintf("chr1:%d-%d", start, start+50000)
	expected, err := s.captureOutput("samtools", "view", "local.bam", region)
	if err != nil {
		return err
	}
	actual, err := s.captureOutput("samtools", "view", s.getBAMURL(), region)
	if err == nil && (actual != expected || actual == "") {
		return fmt.Errorf("region %s: the result of %d bytes differs from the local result of %d bytes", region, len(actual), len(expected))
	}
	return err
}

func testSamtools(s *session) {
	s.writeBAM()
	for queryIndex := range 10 {
		require.NoError(s.t, s.compareRegion(queryIndex))
	}
	require.Equal(s.t, fmt.Sprintln(alignmentCount), s.runClient("samtools", "view", "--count", s.getBAMURL()))
}
