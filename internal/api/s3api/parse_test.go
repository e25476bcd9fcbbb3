package s3api

import (
	"encoding/xml"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
)

func TestDecodeXMLRejectsInvalidDocuments(t *testing.T) {
	for name, text := range map[string]string{
		"empty":          "",
		"truncated":      "<Delete><Object>",
		"mismatched tag": "<Delete><Object></Key></Delete>",
		"wrong root":     "<Tagging/>",
		"entity":         `<!DOCTYPE d [<!ENTITY e "text">]><Delete><Object><Key>&e;</Key></Object></Delete>`,
		"depth":          "<Delete>" + strings.Repeat("<a>", maxXMLDepth) + strings.Repeat("</a>", maxXMLDepth) + "</Delete>",
		"element count":  "<Delete>" + strings.Repeat("<a/>", maxXMLElements) + "</Delete>",
	} {
		assert.ErrorIs(t, decodeXML([]byte(text), new(deleteDocument)), errMalformedXML, name)
	}
}

func FuzzDecodeXML(f *testing.F) {
	f.Add([]byte(`<Delete xmlns="` + xmlNamespace + `"><Quiet>true</Quiet><Object><Key>a&amp;&#13;</Key></Object></Delete>`))
	f.Add([]byte(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>`))
	f.Add([]byte(`<Tagging><TagSet><Tag><Key>k</Key><Value><![CDATA[v]]></Value></Tag></TagSet></Tagging>`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var completion completeDocument
		for _, err := range []error{decodeXML(data, &completion), decodeXML(data, new(taggingDocument)), decodeXML(data, new(aclDocument))} {
			if err != nil {
				assert.ErrorIs(t, err, errMalformedXML)
			}
		}
		for _, part := range completion.Parts {
			if _, err := parseChecksumElements(part.Others); err != nil {
				assert.NotEqual(t, "InternalError", classifyError(err).code)
			}
		}
		var original, decoded deleteDocument
		if decodeXML(data, &original) == nil {
			encoded, err := xml.Marshal(original)
			require.NoError(t, err)
			require.NoError(t, decodeXML(encoded, &decoded))
			assert.Equal(t, original.Objects, decoded.Objects)
		}
	})
}

func FuzzParseRange(f *testing.F) {
	for _, seed := range []string{"bytes=0-0", "bytes=5-2", "bytes=-7", "bytes=7-", "bytes=--1", "bytes=1x1-", "bytes=0-99999999999999999999"} {
		f.Add(seed)
	}
	syntax := regexp.MustCompile(`^bytes=(\d*)-(\d*)$`)
	f.Fuzz(func(t *testing.T, text string) {
		parsed := parseRange(text)
		if parsed == nil {
			return
		}
		bounds := syntax.FindStringSubmatch(text)
		require.NotNil(t, bounds)
		assert.Equal(t, bounds[1] == "", parsed.First == -1)
		assert.Equal(t, bounds[2] == "", parsed.Last == -1)
		assert.True(t, parsed.Last == -1 || parsed.First < parsed.Last+1, "range=%v", parsed)
	})
}

func FuzzKeyEncodings(f *testing.F) {
	f.Add("/a b+c?versionId=%\x00é")
	f.Fuzz(func(t *testing.T, key string) {
		marker, err := decodeContinuationToken(encodeContinuationToken(key))
		require.NoError(t, err)
		assert.Equal(t, key, marker)
		source, err := parseCopySource(string(sigv4.AppendEscaped([]byte("bucket/"), key, true)))
		assert.Equal(t, key == "", err != nil)
		assert.Equal(t, key, source.Key)
	})
}
