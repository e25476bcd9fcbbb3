package s3api

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/apierror"
	"skerry/internal/api/s3header"
	"skerry/internal/api/s3xml"
	"skerry/internal/api/sigv4"
)

func FuzzDecodeXML(f *testing.F) {
	f.Add([]byte(`<Delete xmlns="` + xmlNamespace + `"><Quiet>true</Quiet><Object><Key>a&amp;&#13;</Key></Object></Delete>`))
	f.Add([]byte(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>`))
	f.Add([]byte(`<Tagging><TagSet><Tag><Key>k</Key><Value><![CDATA[v]]></Value></Tag></TagSet></Tagging>`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var completion completeDocument
		for _, err := range []error{s3xml.DecodeDocument(data, &completion), s3xml.DecodeDocument(data, new(taggingDocument)), s3xml.DecodeDocument(data, new(aclDocument))} {
			if err != nil {
				assert.ErrorIs(t, err, s3xml.ErrMalformed)
			}
		}
		for _, part := range completion.Parts {
			if _, err := parseChecksumElements(part.Others); err != nil {
				assert.NotEqual(t, "InternalError", apierror.ClassifyError(err).Code)
			}
		}
		var original, decoded deleteDocument
		if s3xml.DecodeDocument(data, &original) == nil {
			encoded, err := xml.Marshal(original)
			require.NoError(t, err)
			require.NoError(t, s3xml.DecodeDocument(encoded, &decoded))
			assert.Equal(t, original.Objects, decoded.Objects)
		}
	})
}

func FuzzKeyEncodings(f *testing.F) {
	f.Add("/a b+c?versionId=%\x00é")
	f.Fuzz(func(t *testing.T, key string) {
		marker, err := decodeContinuationToken(encodeContinuationToken(key))
		require.NoError(t, err)
		assert.Equal(t, key, marker)
		source, err := s3header.ParseCopySource(string(sigv4.AppendEscaped([]byte("bucket/"), key, true)))
		assert.Equal(t, key == "", err != nil)
		assert.Equal(t, key, source.Key)
	})
}
