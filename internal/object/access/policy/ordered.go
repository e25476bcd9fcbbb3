package policy

import (
	"cmp"
	"errors"
	"math"
	"strconv"
	"time"
)

// orderSet has a bit for each result of cmp.Compare.
type orderSet uint8

const (
	less orderSet = 1 << iota
	equal
	greater
)

func (s orderSet) matches(value, limit float64) bool {
	return s&(1<<(cmp.Compare(value, limit)+1)) != 0
}

// parseOrderedValue parses the value of a condition. A date becomes Unix milliseconds.
func parseOrderedValue(kind comparison, text string) (float64, error) {
	if kind == compareNumber {
		number, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
			return 0, errors.New("expected a number")
		}
		return number, nil
	}
	for _, layout := range [...]string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly, "2006-01", "2006"} {
		if date, err := time.Parse(layout, text); err == nil {
			return float64(date.UnixMilli()), nil
		}
	}
	seconds, err := strconv.ParseUint(text, 10, 40)
	if err != nil {
		return 0, errors.New("expected a date such as 2030-01-31T00:00:00Z, or Unix seconds")
	}
	return float64(seconds) * 1000, nil
}
