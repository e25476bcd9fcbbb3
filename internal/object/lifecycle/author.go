package lifecycle

import (
	"bytes"
	"slices"
)

// A processing instruction after the root element names the author. XML parsers, and so all releases, skip it.
const authorPrefix, authorSuffix = "<?access-key ", "?>"

// AppendAuthor records in document that the access key with authorID has sent it.
func AppendAuthor(document []byte, authorID string) []byte {
	return slices.Concat(document, []byte(authorPrefix+authorID+authorSuffix))
}

// FindAuthor returns the ID of the last AppendAuthor, or "" for a document of an earlier format version.
func FindAuthor(document []byte) (authorID string) {
	index := bytes.LastIndex(document, []byte(authorPrefix))
	if index < 0 {
		return ""
	}
	author, _, _ := bytes.Cut(document[index+len(authorPrefix):], []byte(authorSuffix))
	return string(author)
}
