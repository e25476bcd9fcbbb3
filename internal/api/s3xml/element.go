package s3xml

import (
	"encoding/xml"
	"strings"
	"time"
	"unicode/utf8"
)

// TimeFormat is the time layout of all documents.
const TimeFormat = "2006-01-02T15:04:05.000Z"

// TextElement is an element whose name is not fixed.
type TextElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// FormatTime has whole seconds, as in S3, so that a listing agrees with the Last-Modified header.
func FormatTime(t time.Time) string {
	return t.UTC().Truncate(time.Second).Format(TimeFormat)
}

// ETag is a quoted ETag. It has S3's &quot;, which clients without an XML
// parser expect, where encoding/xml would write &#34;.
type ETag struct {
	Escaped string `xml:",innerxml"`
}

// NewETag takes an ETag of package object, which has only hexadecimal digits and hyphens.
func NewETag(etag string) ETag { return ETag{"&quot;" + etag + "&quot;"} }

// IsRepresentable reports whether XML 1.0 can carry text. encoding/xml substitutes U+FFFD otherwise.
func IsRepresentable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		isControl := character < ' ' && character != '\t' && character != '\n' && character != '\r'
		return isControl || character == 0xFFFE || character == 0xFFFF
	})
}
