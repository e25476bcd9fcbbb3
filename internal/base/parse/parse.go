// Package parse reads the numbers that people type in flags and configuration files. It refuses
// every spelling that has two readings: library parsers take 02000 for octal and 1,5 for 15.
package parse

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

const integerSyntax = `(?:0|[1-9][0-9]*)`

var (
	integerPattern = regexp.MustCompile(`^` + integerSyntax + `$`)
	numberPattern  = regexp.MustCompile(`^(?:` + integerSyntax + `|` + integerSyntax + `?\.[0-9]+)(?:[eE][-+]?[0-9]+)?$`)
	sizePattern    = regexp.MustCompile(`^` + integerSyntax + `(\.[0-9]+)? ?([A-Za-z]*)$`)
	// groupedPattern matches 1.500MiB, which is 1.5 MiB or 1500 MiB depending on the locale.
	groupedPattern = regexp.MustCompile(`^[1-9][0-9]{0,2}\.[0-9]{3}(?:[^0-9]|$)`)
)

// Integer parses a non-negative decimal integer.
func Integer(text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || !integerPattern.MatchString(text) {
		return 0, fmt.Errorf("expected a non-negative integer without leading zeros or separators, found %q", text)
	}
	return value, nil
}

// Number parses a finite, non-negative decimal number.
func Number(text string) (float64, error) {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || !numberPattern.MatchString(text) {
		return 0, fmt.Errorf("expected a non-negative number such as 0.5, found %q", text)
	}
	return value, nil
}

// Size parses a byte count such as 4096, 512MiB or 1.5TB.
func Size(text string) (int64, error) {
	match := sizePattern.FindStringSubmatch(text)
	size, err := humanize.ParseBytes(text)
	if match == nil || err != nil || groupedPattern.MatchString(text) {
		return 0, fmt.Errorf("expected a size such as 512MiB or 1.5GiB, without separators, found %q", text)
	}
	hasFraction := match[1] != ""
	isInBytes := match[2] == "" || strings.EqualFold(match[2], "B")
	if hasFraction && isInBytes {
		return 0, fmt.Errorf("size %q is not a whole number of bytes; add a unit such as GiB", text)
	}
	if size > math.MaxInt64 {
		return 0, fmt.Errorf("size %q is too large", text)
	}
	return int64(size), nil
}
