package lifecycle

import (
	"bytes"
	"slices"
)

// A processing instruction after the root element names the author. XML parsers, and so all releases, skip it.
const authorPrefix, authorSuffix = "<?access-key ", "?>"

// AppendAuthor records in document that the stored access key accessKeyID has sent it.
func AppendAuthor(document []byte, accessKeyID string) []byte {
	return slices.Concat(document, []byte(authorPrefix+accessKeyID+authorSuffix))
}

// FindAuthor returns the key of the last AppendAuthor, or "" for a document of the root key or of an earlier release.
func FindAuthor(document []byte) (accessKeyID string) {
	index := bytes.LastIndex(document, []byte(authorPrefix))
	if index < 0 {
		return ""
	}
	author, _, _ := bytes.Cut(document[index+len(authorPrefix):], []byte(authorSuffix))
	return string(author)
}
