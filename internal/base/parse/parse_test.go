package parse

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func checkParser[Value comparable](t *testing.T, parseText func(string) (Value, error), valid map[string]Value, invalid []string) {
	t.Helper()
	for text, expected := range valid {
		actual, err := parseText(text)
		assert.NoError(t, err)
		assert.Equal(t, expected, actual, "text=%q", text)
	}
	for _, text := range append(invalid, "", " ", "-1", "02000", "0x10", "1_000", "1,5", "1 000") {
		_, err := parseText(text)
		assert.Error(t, err, "text=%q", text)
	}
}

func TestInteger(t *testing.T) {
	checkParser(t, Integer, map[string]uint64{"0": 0, "2000": 2000}, []string{"0o17", "1.0", "1e3", "18446744073709551616"})
}

func TestNumber(t *testing.T) {
	checkParser(t, Number, map[string]float64{"0": 0, "0.5": 0.5, ".5": 0.5, "4e4": 40000}, []string{"NaN", "inf", "1e999", "50%"})
}

func TestSize(t *testing.T) {
	checkParser(t, Size, map[string]int64{"0": 0, "4096": 4096, "1.5GiB": 3 << 29, "2 GB": 2e9, "0.125GiB": 1 << 27},
		[]string{"1,5GiB", "1,500MiB", "1.500MiB", "1.5", "1.5B", "GiB", "1 apple", "9EiB"})
}
