package config

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// maxExpansionCount bounds the number of names that one pattern denotes.
const maxExpansionCount = 4096

var rangePattern = regexp.MustCompile(`\{(\d{1,9})\.{2,3}(\d{1,9})\}`)

// Patterns is a list of names that may contain ranges. In YAML, a single
// pattern needs no list around it.
type Patterns []string

// UnmarshalYAML implements yaml.Unmarshaler.
func (p *Patterns) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*p = Patterns{node.Value}
		return nil
	}
	return node.Decode((*[]string)(p))
}

// Expand returns the names that the patterns denote, in order.
func (p Patterns) Expand() ([]string, error) {
	var names []string
	for _, pattern := range p {
		expanded, err := ExpandRanges(pattern)
		if err != nil {
			return nil, err
		}
		names = append(names, expanded...)
	}
	return names, nil
}

// ExpandRanges expands each inclusive range such as {1...48} in pattern. The
// last range varies fastest, and a leading zero as in {01...48} sets the width.
func ExpandRanges(pattern string) ([]string, error) {
	if strings.ContainsAny(rangePattern.ReplaceAllString(pattern, ""), "{}") {
		return nil, fmt.Errorf("%q contains a malformed range: expected the form {1...48}", pattern)
	}
	literals := rangePattern.Split(pattern, -1)
	names := literals[:1]
	for index, match := range rangePattern.FindAllStringSubmatch(pattern, -1) {
		// rangePattern admits only numbers that fit in an int.
		first, _ := strconv.Atoi(match[1])
		last, _ := strconv.Atoi(match[2])
		if last < first {
			return nil, fmt.Errorf("range %s in %q ends before it starts", match[0], pattern)
		}
		if last-first+1 > maxExpansionCount/len(names) {
			return nil, fmt.Errorf("%q expands to more than %d names", pattern, maxExpansionCount)
		}
		var expanded []string
		for _, prefix := range names {
			for number := first; number <= last; number++ {
				expanded = append(expanded, fmt.Sprintf("%s%0*d%s", prefix, len(match[1]), number, literals[index+1]))
			}
		}
		names = expanded
	}
	return names, nil
}
