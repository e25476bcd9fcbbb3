package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"skerry/internal/base/histogram"
)

// report holds the latencies of each operation.
type report map[string]*histogram.Histogram

func (r report) getHistogram(name string) *histogram.Histogram {
	if r[name] == nil {
		r[name] = &histogram.Histogram{}
	}
	return r[name]
}

// mergeReports adds the histograms of several generators, as `skerry bench merge` does.
func mergeReports(paths []string) report {
	merged := report{}
	for _, path := range paths {
		var part report
		must(0, json.Unmarshal(must(os.ReadFile(path)), &part))
		for name, latencies := range part {
			merged.getHistogram(name).Merge(*latencies)
		}
	}
	return merged
}

// String returns each operation's median and p99 in milliseconds.
func (r report) String() string {
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(r)) {
		fields = append(fields, fmt.Sprintf("%s=%.1f/%.1f", name, r[name].Quantile(0.5).Seconds()*1e3, r[name].Quantile(0.99).Seconds()*1e3))
	}
	return strings.Join(fields, " ")
}
