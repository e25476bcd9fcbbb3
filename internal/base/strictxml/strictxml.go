// Package strictxml decodes XML documents in which nothing may be ignored.
//
// encoding/xml drops unknown elements, text between elements, and all but the last occurrence
// of an element. In a rule that selects objects for deletion, each of those widens the selection.
package strictxml

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
)

const (
	// textName is the last path segment of character data. It is no valid element name.
	textName = "text()"
	// maxPathBytes bounds the memory for the paths of a deeply nested document.
	maxPathBytes = 256
)

// Errors of Unmarshal.
var (
	ErrMalformed      = errors.New("malformed XML document")
	ErrUnknownElement = errors.New("unsupported XML element")
)

// Unmarshal is xml.Unmarshal that fails unless encoding document again reproduces every element
// and text of data. Optional fields of Document must therefore be pointers or slices. The only
// attributes that it accepts are namespace declarations.
func Unmarshal[Document any](data []byte, document *Document) error {
	received, err := countPaths(data)
	if err == nil {
		err = xml.Unmarshal(data, document)
	}
	if err != nil {
		return fmt.Errorf("%w: %.200v", ErrMalformed, err)
	}
	encoded, err := xml.Marshal(document)
	if err != nil {
		return fmt.Errorf("%w: %.200v", ErrMalformed, err)
	}
	decoded, err := countPaths(encoded)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(received)) {
		switch {
		case received[name] <= decoded[name]:
		case path.Base(name) == textName:
			return fmt.Errorf("%w: %s must not contain text", ErrMalformed, path.Dir(name))
		case decoded[name] == 0:
			return fmt.Errorf("%w %s", ErrUnknownElement, name)
		default:
			return fmt.Errorf("%w: %s is repeated", ErrMalformed, name)
		}
	}
	return nil
}

// countPaths counts the elements of data, and those with text other than white space, by path.
func countPaths(data []byte) (map[string]int, error) {
	counts := map[string]int{}
	decoder := xml.NewDecoder(bytes.NewReader(data))
	current := "/"
	isTextCounted := false // Comments and CDATA sections split a text into several tokens.
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return counts, nil
		}
		if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			current = path.Join(current, token.Name.Local)
			if len(current) > maxPathBytes {
				return nil, fmt.Errorf("the path of an element exceeds %d bytes", maxPathBytes)
			}
			if slices.ContainsFunc(token.Attr, isDataAttribute) {
				return nil, fmt.Errorf("%s has an attribute", current)
			}
			counts[current]++
			isTextCounted = false
		case xml.EndElement:
			current = path.Dir(current)
			isTextCounted = false
		case xml.CharData:
			if !isTextCounted && len(bytes.TrimSpace(token)) > 0 {
				counts[path.Join(current, textName)]++
				isTextCounted = true
			}
		}
	}
}

func isDataAttribute(attribute xml.Attr) bool {
	return attribute.Name.Local != "xmlns" && attribute.Name.Space != "xmlns"
}
