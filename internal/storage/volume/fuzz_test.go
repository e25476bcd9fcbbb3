package volume

import (
	"testing"

	"skerry/internal/format"
	"skerry/internal/testutil/testbytes"
)

func getFirstCopy(encoded []byte) []byte { return encoded[:len(encoded)/2] }

func encodeIdentityBody(content identityContent) []byte {
	decoded, _ := decodeMetafileCopy(getFirstCopy(content.encode()))
	return decoded.body
}

func FuzzDecoders(f *testing.F) {
	f.Add(getFirstCopy(encodeMetafile(format.Version1, []byte("body"))))
	f.Add(encodeIdentityBody(identityContent{versions: format.Versions{Disk: format.Newest, Cluster: format.Oldest}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		testbytes.RequireRoundTrip(t, data, decodeMetafileCopy, func(m metafile) []byte { return getFirstCopy(encodeMetafile(m.version, m.body)) })
		testbytes.RequireRoundTrip(t, data, func(b []byte) (identityContent, error) { return decodeIdentityContent(format.Newest, b) }, encodeIdentityBody)
	})
}
