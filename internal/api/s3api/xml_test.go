package s3api

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestXMLAttributesAreRefusedInBoundedMemory(t *testing.T) {
	for name, text := range map[string]string{
		"one element":   "<Delete" + strings.Repeat(` a=""`, 1_600_000) + "/>",
		"namespaces":    "<Delete" + strings.Repeat(` xmlns:a="b"`, 600_000) + "/>",
		"many elements": "<Delete>" + strings.Repeat("<Object"+strings.Repeat(` a=""`, 1600)+"/>", 1000) + "</Delete>",
	} {
		data := []byte(text)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := decodeXML(data, new(deleteDocument))
		runtime.ReadMemStats(&after)
		assert.ErrorIs(t, err, errMalformedXML, name)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(data)), name)
	}
}
