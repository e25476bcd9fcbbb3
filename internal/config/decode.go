package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"skerry/internal/base/parse"
)

// fieldError attributes a cause to a field path such as "servers[0].disks".
type fieldError struct {
	path  string
	cause error
}

func (e *fieldError) Error() string {
	if e.path == "" {
		return e.cause.Error()
	}
	return e.path + ": " + e.cause.Error()
}

func (e *fieldError) Unwrap() error { return e.cause }

func rejectField(path, format string, arguments ...any) error {
	return &fieldError{path: path, cause: fmt.Errorf(format, arguments...)}
}

// lineIndex maps the path of each field in a document to its line.
type lineIndex map[string]int

// findLine returns the line of path or, if the field is absent, of its nearest ancestor.
func (lines lineIndex) findLine(path string) int {
	for path != "" {
		if line, found := lines[path]; found {
			return line
		}
		path = path[:max(0, strings.LastIndexAny(path, ".["))]
	}
	return 1
}

// decodeFile decodes one YAML document and records its fields in lines.
func decodeFile(content []byte, lines lineIndex) (File, error) {
	var file File
	var document, extraDocument yaml.Node
	if err := refuseNoBreakSpace(content); err != nil {
		return file, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return file, errors.New("the file is empty; create one with `skerry init`")
	} else if err != nil {
		return file, fmt.Errorf("%w (indent with spaces, and quote values that contain a range)", err)
	}
	if err := decoder.Decode(&extraDocument); err == nil {
		return file, fmt.Errorf("line %d: expected one YAML document, found a second", extraDocument.Line)
	} else if !errors.Is(err, io.EOF) {
		return file, err
	}
	if err := lines.checkNode(document.Content[0], reflect.TypeFor[File](), ""); err != nil {
		return file, err
	}
	err := document.Decode(&file)
	return file, err
}

// refuseNoBreakSpace finds a character that text copied from a web page often has. YAML takes it for part of a name or a value.
func refuseNoBreakSpace(content []byte) error {
	for index, line := range strings.Split(string(content), "\n") {
		if setting, _, _ := strings.Cut(line, "#"); strings.Contains(setting, "\u00a0") {
			return fmt.Errorf("line %d: found a no-break space (U+00A0); replace it with a plain space", index+1)
		}
	}
	return nil
}

// checkNode verifies that node fits the type target. Unlike the YAML
// library's errors, its errors name the field and the accepted values.
func (lines lineIndex) checkNode(node *yaml.Node, target reflect.Type, path string) error {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	switch {
	case node.Kind == yaml.MappingNode && target.Kind() == reflect.Struct:
		return lines.checkMapping(node, target, path)
	case node.Kind == yaml.SequenceNode && target.Kind() == reflect.Slice:
		for index, item := range node.Content {
			itemPath := fmt.Sprintf("%s[%d]", path, index)
			lines[itemPath] = item.Line
			if err := lines.checkNode(item, target.Elem(), itemPath); err != nil {
				return err
			}
		}
		return nil
	}
	if node.Kind == yaml.ScalarNode {
		if err := checkSpelling(node, target); err != nil {
			return rejectField(path, "%w", err)
		}
	}
	value := reflect.New(target).Elem()
	err := node.Decode(value.Addr().Interface())
	isNegative := value.CanInt() && value.Int() < 0
	if err == nil && !isNegative {
		return nil
	}
	switch {
	case node.Kind != yaml.ScalarNode || target.Kind() == reflect.Struct:
		return rejectField(path, "expected %s", describeType(target))
	case node.ShortTag() == "!!str":
		return rejectField(path, "expected %s, found the string %q", describeType(target), node.Value)
	default:
		return rejectField(path, "expected %s, found %q", describeType(target), node.Value)
	}
}

// checkSpelling refuses the scalars for which the YAML library would guess a value: it reads
// 02000 as octal, truncates a fraction, and takes an empty value for the default.
func checkSpelling(node *yaml.Node, target reflect.Type) error {
	isEmpty := node.ShortTag() == "!!null" || strings.TrimSpace(node.Value) == ""
	isNumber := node.ShortTag() == "!!int" || node.ShortTag() == "!!float"
	var err error
	switch {
	case target.Kind() == reflect.Struct:
		// A section may be empty, for example when its fields are commented out.
	case isEmpty:
		err = fmt.Errorf("the value is empty; expected %s, or omit an optional field", describeType(target))
	case target == reflect.TypeFor[ByteSize]():
		_, err = parse.Size(node.Value)
	case isNumber && target.Kind() == reflect.Int:
		_, err = parse.Integer(node.Value)
	case isNumber && target.Kind() == reflect.Float64:
		_, err = parse.Number(node.Value)
	}
	return err
}

func (lines lineIndex) checkMapping(node *yaml.Node, target reflect.Type, path string) error {
	var names []string
	for field := range target.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		names = append(names, name)
	}
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		fieldPath := strings.TrimPrefix(path+"."+key.Value, ".")
		previousLine, isDuplicate := lines[fieldPath]
		lines[fieldPath] = key.Line
		index := slices.Index(names, key.Value)
		if index < 0 {
			return rejectField(fieldPath, "unknown field; expected one of %s", strings.Join(names, ", "))
		}
		if isDuplicate {
			return rejectField(fieldPath, "duplicate field, already set on line %d", previousLine)
		}
		if err := lines.checkNode(value, target.Field(index).Type, fieldPath); err != nil {
			return err
		}
	}
	return nil
}

func describeType(target reflect.Type) string {
	switch target {
	case reflect.TypeFor[time.Duration]():
		return "a duration such as 30s, 15m or 24h"
	case reflect.TypeFor[ByteSize]():
		return "a size such as 512MiB"
	case reflect.TypeFor[Patterns]():
		return "a string or a list of strings"
	}
	switch target.Kind() {
	case reflect.Struct:
		return "a mapping of fields"
	case reflect.Slice:
		return "a list"
	case reflect.Int:
		return "a non-negative integer"
	case reflect.Float64:
		return "a number"
	case reflect.Bool:
		return "true or false"
	default:
		return "a string"
	}
}
