package s3xml

import (
	"encoding/xml"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

type deleteDocument struct {
	XMLName xml.Name `xml:"Delete"`
	Object  []struct{ Key string }
}

func TestXMLAttributesAreRefusedInBoundedMemory(t *testing.T) {
	for name, text := range map[string]string{
		"one element":   "<Delete" + strings.Repeat(` a=""`, 1_600_000) + "/>",
		"namespaces":    "<Delete" + strings.Repeat(` xmlns:a="b"`, 600_000) + "/>",
		"many elements": "<Delete>" + strings.Repeat("<Object"+strings.Repeat(` a=""`, 1600)+"/>", 1000) + "</Delete>",
	} {
		data := []byte(text)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := DecodeDocument(data, new(deleteDocument))
		runtime.ReadMemStats(&after)
		assert.ErrorIs(t, err, ErrMalformed, name)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(data)), name)
	}
}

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
		assert.ErrorIs(t, DecodeDocument([]byte(text), new(deleteDocument)), ErrMalformed, name)
	}
}
